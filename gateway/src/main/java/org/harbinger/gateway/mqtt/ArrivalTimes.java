package org.harbinger.gateway.mqtt;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.harbinger.runtime.Clock;

/** Dates the messages that have no time of their own. Thread-safe. */
final class ArrivalTimes {
    /** A date that is further ahead shows a wrong clock, or one that has been set back. The cluster allows 5 s. */
    private static final long MOST_AHEAD_MILLIS = 4_000;

    /** About 30 MB. */
    private static final int MOST_SENSORS = 200_000;

    /** A message that comes this soon after another is taken to have been sent after it too. */
    private static final long PROMPT_MILLIS = 1_500;

    /** {@code datedHash} is of the sensor's last message with a time. */
    private record Last(long millis, long arrivedMillis, boolean hadTime, int datedHash) {}

    private static final Last NONE = new Last(0, 0, true, 0);

    private final Clock clock;

    /** The last date of each sensor, in the order of their messages. */
    private final SequencedMap<String, Last> recent = new LinkedHashMap<>();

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
        remember(sensor, new Last(dateMillis, nowMillis, false, recent.getOrDefault(sensor, NONE).datedHash));
        return dateMillis;
    }

    /**
     * If a time in whole seconds is that of a second in which the sensor's last message may have come with no time, a moment just after that
     * one's date. It is empty for a repeat, and for a message that was held up.
     */
    synchronized OptionalLong afterUndated(String sensor, long takenMillis, Message message) {
        Last last = recent.getOrDefault(sensor, NONE);
        return !last.hadTime
                        && takenMillis % 1000 == 0
                        && last.millis / 1000 * 1000 <= takenMillis
                        && takenMillis <= Math.max(last.millis, last.arrivedMillis)
                        && message.earliestMillis() < last.millis + PROMPT_MILLIS
                        && last.datedHash != Arrays.hashCode(message.body())
                ? OptionalLong.of(Math.max(takenMillis, last.millis + 1))
                : OptionalLong.empty();
    }

    /** Keeps the sensor's next dates after that of a message which has a time of its own. */
    synchronized void noteDated(String sensor, long takenMillis, Message message) {
        long nowMillis = clock.wallMillis();
        // A whole second stands for any moment of it. The next date is then its last, which leaves the next second
        // free.
        long untilMillis = takenMillis % 1000 == 0 ? takenMillis + 998 : takenMillis;
        if (untilMillis <= nowMillis + MOST_AHEAD_MILLIS && untilMillis > lastMillis(sensor, nowMillis)) {
            remember(sensor, new Last(untilMillis, nowMillis, true, Arrays.hashCode(message.body())));
        }
    }

    /** The date of the sensor's last message, or 0. */
    synchronized long lastMillis(String sensor) {
        return lastMillis(sensor, clock.wallMillis());
    }

    /** Zero if there is none. A clock that has been set back must not leave the dates in the future. */
    private long lastMillis(String sensor, long nowMillis) {
        long millis = recent.getOrDefault(sensor, NONE).millis;
        return millis > nowMillis + MOST_AHEAD_MILLIS ? 0 : millis;
    }

    private void remember(String sensor, Last last) {
        recent.putLast(sensor, last);
        if (recent.size() > MOST_SENSORS) {
            recent.pollFirstEntry();
        }
    }
}
