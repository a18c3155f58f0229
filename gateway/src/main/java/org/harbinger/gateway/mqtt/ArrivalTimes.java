package org.harbinger.gateway.mqtt;

import java.util.HashMap;
import java.util.Map;
import org.harbinger.runtime.Clock;

/** Dates the messages that have no time of their own. Thread-safe. */
final class ArrivalTimes {
    /** A date that is further ahead shows that the clock has been set back. */
    private static final long MOST_AHEAD_MILLIS = 2_000;

    private final Clock clock;

    /** The last date of each sensor, until the clock has passed them all. */
    private final Map<String, Long> recentMillis = new HashMap<>();

    private long latestMillis;

    ArrivalTimes(Clock clock) {
        this.clock = clock;
    }

    /**
     * The earliest time at which the message can have been published. A sensor's dates always rise, since the cluster would keep the
     * first of two values with one time.
     */
    synchronized long dateMillis(String sensor, Message message) {
        long nowMillis = clock.wallMillis();
        long earliestMillis = Math.min(nowMillis, message.earliestMillis());
        // A clock that has been set back must not leave the dates in the future.
        if (earliestMillis > latestMillis || latestMillis > nowMillis + MOST_AHEAD_MILLIS) {
            recentMillis.clear();
            latestMillis = earliestMillis;
        }
        long dateMillis = recentMillis.merge(sensor, earliestMillis, (last, next) -> Math.max(last + 1, next));
        latestMillis = Math.max(latestMillis, dateMillis);
        return dateMillis;
    }
}
