package org.harbinger.gateway.mqtt;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.harbinger.api.PushedReading;

/**
 * Puts a sensor in doubt when it has sent a message that nothing dates. The message cannot be used, but the value before it is over. It
 * follows the sensor's message before it, so the doubt gets a span of time from then on. For one thread at a time.
 */
final class MissedMessages {
    /** About 30 MB. A sensor that is forgotten stays in doubt until a value follows the span. */
    private static final int MOST_SENSORS = 200_000;

    /** As long as a session is kept. */
    private static final long OLDEST_MILLIS = 7 * 86_400_000L;

    /** A device that reconnects at once may give a time this long before its last will arrived, by its clock and in whole seconds. */
    private static final long CLOCK_ERROR_MILLIS = 2_000;

    /**
     * @param valueMillis the time of the last value that was marked, or 0
     * @param untilMillis the end of the last doubt's span, or 0
     */
    private record Known(long valueMillis, long untilMillis) {}

    private static final Known NOTHING = new Known(0, 0);

    private final SequencedMap<String, Known> sensors = new LinkedHashMap<>();

    /** The message followed one that was dated {@code afterMillis}, which may be 0, and was measured by {@code untilMillis}. */
    PushedReading doubt(String sensor, long afterMillis, long untilMillis) {
        Known known = sensors.getOrDefault(sensor, NOTHING);
        long fromMillis = Math.max(Math.max(known.valueMillis, afterMillis) + 1, untilMillis - OLDEST_MILLIS);
        remember(sensor, new Known(known.valueMillis, Math.max(known.untilMillis, untilMillis)));
        return PushedReading.unknown(sensor, Math.min(fromMillis, untilMillis)).takenUntil(untilMillis);
    }

    /**
     * Call it for each reading with a time of its own. One from the very end of a doubt's span gets a span of no length, which tells the
     * cluster that it follows that doubt. An older one may have been held up on its way, so its place in the stream shows nothing.
     */
    PushedReading afterDoubts(PushedReading dated) {
        Known known = sensors.getOrDefault(dated.id(), NOTHING);
        long earlierMillis = known.untilMillis - dated.takenAtMillis();
        if (earlierMillis < 0 || earlierMillis > CLOCK_ERROR_MILLIS) {
            return dated;
        }
        remember(dated.id(), new Known(Math.max(known.valueMillis, dated.takenAtMillis()), known.untilMillis));
        return dated.takenUntil(dated.takenAtMillis());
    }

    private void remember(String sensor, Known known) {
        sensors.putLast(sensor, known);
        if (sensors.size() > MOST_SENSORS) {
            sensors.pollFirstEntry();
        }
    }
}
