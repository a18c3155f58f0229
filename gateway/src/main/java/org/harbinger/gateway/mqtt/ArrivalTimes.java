package org.harbinger.gateway.mqtt;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.harbinger.runtime.Clock;

/** Dates the messages that have no time of their own. Thread-safe. */
final class ArrivalTimes {
    /** A date that is further ahead shows a wrong clock, or one that has been set back. The cluster allows 5 s. */
    private static final long MOST_AHEAD_MILLIS = 4_000;

    private final Clock clock;

    /** The last date of each sensor, in the order of their messages, until no later message can be dated before it. */
    private final SequencedMap<String, Long> recentMillis = new LinkedHashMap<>();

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
        long dateMillis = Math.max(earliestMillis, lastMillis(sensor, nowMillis) + 1);
        remember(sensor, dateMillis, earliestMillis, nowMillis);
        return dateMillis;
    }

    /** Keeps the sensor's next dates after that of a message which has a time of its own. */
    synchronized void noteDated(String sensor, long takenMillis, Message message) {
        long nowMillis = clock.wallMillis();
        // A whole second stands for any moment of it. The next date is then its last, which leaves the next second
        // free.
        long untilMillis = takenMillis % 1000 == 0 ? takenMillis + 998 : takenMillis;
        if (untilMillis <= nowMillis + MOST_AHEAD_MILLIS && untilMillis > lastMillis(sensor, nowMillis)) {
            remember(sensor, untilMillis, Math.min(nowMillis, message.earliestMillis()), nowMillis);
        }
    }

    /** Zero if there is none. A clock that has been set back must not leave the dates in the future. */
    private long lastMillis(String sensor, long nowMillis) {
        long millis = recentMillis.getOrDefault(sensor, 0L);
        return millis > nowMillis + MOST_AHEAD_MILLIS ? 0 : millis;
    }

    private void remember(String sensor, long dateMillis, long earliestMillis, long nowMillis) {
        recentMillis.putLast(sensor, dateMillis);
        while (!recentMillis.isEmpty()
                && lastMillis(recentMillis.sequencedKeySet().getFirst(), nowMillis) < earliestMillis) {
            recentMillis.pollFirstEntry();
        }
    }
}
