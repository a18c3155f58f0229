package org.harbinger.gateway.mqtt;

import java.util.HashMap;
import java.util.Map;
import org.harbinger.protocol.Stalls;
import org.harbinger.runtime.Clock;

/** Dates the messages that have no time of their own. Thread-safe. */
final class ArrivalTimes {
    private final Clock clock;
    private final Stalls stalls;

    /** The last date of each sensor, until the clock has passed them all. */
    private final Map<String, Long> recentMillis = new HashMap<>();

    private long latestMillis;

    /** Call {@link #tick} every {@link Stalls#PERIOD_MILLIS}. */
    ArrivalTimes(Clock clock) {
        this.clock = clock;
        this.stalls = new Stalls(clock.wallMillis());
    }

    /** It goes by the wall clock, since the monotonic one stands still while a machine is suspended. */
    synchronized void tick() {
        stalls.awake(clock.wallMillis());
    }

    /**
     * Now, or the start of a pause of this process, during which the message may have come. A sensor's dates rise even within a
     * millisecond, since the cluster would keep the first of two values with one time.
     */
    synchronized long dateMillis(String sensor) {
        long nowMillis = clock.wallMillis();
        long earliestMillis = nowMillis - Math.max(0, stalls.longestWaitMillis(nowMillis));
        // A clock that has been set back must not leave the dates in the future.
        if (earliestMillis > latestMillis || latestMillis > nowMillis + Stalls.PERIOD_MILLIS) {
            recentMillis.clear();
            latestMillis = earliestMillis;
        }
        long dateMillis = recentMillis.merge(sensor, earliestMillis, (last, next) -> Math.max(last + 1, next));
        latestMillis = Math.max(latestMillis, dateMillis);
        return dateMillis;
    }
}
