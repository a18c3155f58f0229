package org.harbinger.gateway.mqtt;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.harbinger.api.PushedReading;

/**
 * Puts a sensor in doubt when the durable subscription brings a message with no time that no live one has surely dated. It cannot be used,
 * but the value before it is over. All that is known of it is its place in the stream: it follows the sensor's message before it, and comes
 * before the one behind it. So the doubt gets a span of time, and a later value in that span is marked as following it. Thread-safe.
 */
final class MissedMessages {
    /** About 30 MB. A sensor that is forgotten costs one more line, or stays in doubt until a value follows the span. */
    private static final int MOST_SENSORS = 200_000;

    /** As long as a session is kept. */
    private static final long OLDEST_MILLIS = 7 * 86_400_000L;

    /**
     * @param valueMillis the time of the last value that was marked, or 0
     * @param untilMillis the end of the last doubt's span, or 0
     * @param isSettled whether the cluster needs no further word of what came before the live connection
     */
    private record Known(long valueMillis, long untilMillis, boolean isSettled) {}

    private static final Known NOTHING = new Known(0, 0, false);

    private final SequencedMap<String, Known> sensors = new LinkedHashMap<>();
    private OptionalLong liveSinceMillis = OptionalLong.empty();

    synchronized void liveBegan(long millis) {
        liveSinceMillis = OptionalLong.of(millis);
        sensors.replaceAll((_, known) -> new Known(known.valueMillis, known.untilMillis, false));
    }

    synchronized void liveEnded() {
        liveSinceMillis = OptionalLong.empty();
    }

    /** Call it for each such message that the live subscription gets. */
    synchronized void settle(String sensor) {
        Known known = sensors.getOrDefault(sensor, NOTHING);
        remember(sensor, new Known(known.valueMillis, known.untilMillis, true));
    }

    /**
     * The doubt ends just before the live connection began, since that has dated anything later. Empty if the cluster need not be told.
     *
     * @param ageMillis how long before its sending the message says that it was measured
     */
    synchronized Optional<PushedReading> doubt(String sensor, long ageMillis, long nowMillis) {
        Known known = sensors.getOrDefault(sensor, NOTHING);
        if (liveSinceMillis.isPresent() && known.isSettled) {
            return Optional.empty();
        }
        long untilMillis = (liveSinceMillis.isPresent() ? liveSinceMillis.getAsLong() - 1 : nowMillis) - ageMillis;
        long fromMillis = Math.min(untilMillis, Math.max(known.valueMillis + 1, nowMillis - OLDEST_MILLIS));
        remember(sensor, new Known(known.valueMillis, Math.max(known.untilMillis, untilMillis), true));
        return Optional.of(PushedReading.unknown(sensor, fromMillis).takenUntil(untilMillis));
    }

    /** Call it for each reading with a time of its own that the durable subscription brings. */
    synchronized PushedReading afterDoubts(PushedReading dated) {
        Known known = sensors.getOrDefault(dated.id(), NOTHING);
        if (dated.takenAtMillis() > known.untilMillis) {
            return dated;
        }
        remember(dated.id(), new Known(Math.max(known.valueMillis, dated.takenAtMillis()), known.untilMillis, false));
        return dated.takenUntil(dated.takenAtMillis());
    }

    private void remember(String sensor, Known known) {
        sensors.putLast(sensor, known);
        if (sensors.size() > MOST_SENSORS) {
            sensors.pollFirstEntry();
        }
    }
}
