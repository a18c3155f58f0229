package org.harbinger.wire;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import tools.jackson.core.JsonGenerator;

/** Pushed readings as JSON Lines. */
public final class PushLines {
    public static final String PATH = "/v1/readings";

    /** In a reply, the servers' Unix time in whole seconds. A proxy may put its own time in {@code Date}. */
    public static final String TIME_HEADER = "harbinger-time";

    /** Where a source states its {@link org.harbinger.api.Coverage}. */
    public static final String COVERAGE_PATH = PATH + "/coverage";

    /** Where a source finds the ids of its gateway's sensors. */
    public static final String SENSORS_PATH = PATH + "/sensors";

    /** Names the program that sends a push or a coverage. A coverage vouches only for the pushes that came under its name. */
    public static final String SOURCE_HEADER = "harbinger-source";

    private static final List<String> FIELDS =
            List.of("id", "value", "state", "out_of_service", "unknown", "taken_at", "taken_until", "as_of");

    private PushLines() {}

    public static PushedReading read(Fields fields) {
        PushedReading reading = readingIn(fields.allowOnly(FIELDS));
        if (fields.has("taken_until")) {
            reading = reading.takenUntil(fields.timeMillis("taken_until"));
        }
        if (!fields.has("as_of")) {
            return reading;
        }
        PushedReading stated = reading.asOf(fields.timeMillis("as_of"));
        return fields.has("out_of_service") ? stated.reopening() : stated;
    }

    /** What is left of a line that {@link #read} refuses. Throws a {@link Refusal} if it has no usable id or time either. */
    public static PushedReading readAsUnknown(Fields fields) {
        PushedReading unknown = PushedReading.unknown(fields.id("id"), fields.timeMillis("taken_at"));
        PushedReading spanned = withIfUsable(unknown, fields, "taken_until", PushedReading::takenUntil);
        return withIfUsable(spanned, fields, "as_of", PushedReading::asOf);
    }

    private static PushedReading withIfUsable(
            PushedReading reading, Fields fields, String time, BiFunction<PushedReading, Long, PushedReading> with) {
        try {
            return fields.has(time) ? with.apply(reading, fields.timeMillis(time)) : reading;
        } catch (Refusal ignored) {
            return reading;
        }
    }

    /** A sensor that is out of service matches nothing, so a value beside that is left out. */
    private static PushedReading readingIn(Fields fields) {
        Refusal.require(
                fields.has("taken_at"),
                "taken_at",
                "is required: the time shows a repeat, and which reading is the newest");
        long takenAtMillis = fields.timeMillis("taken_at");
        if (fields.flag("out_of_service", false)) {
            return PushedReading.outOfService(fields.id("id"), takenAtMillis);
        }
        if (fields.flag("unknown", false)) {
            Refusal.require(!fields.has("state") && !fields.has("value"), "unknown", "cannot go with a value");
            return PushedReading.unknown(fields.id("id"), takenAtMillis);
        }
        if (fields.has("out_of_service") && fields.has("as_of") && !fields.has("state") && !fields.has("value")) {
            return PushedReading.reopened(fields.id("id"), takenAtMillis);
        }
        Refusal.require(!fields.has("state") || !fields.has("value"), "state", "cannot go with value");
        return fields.has("state")
                ? new PushedReading(fields.id("id"), fields.flag("state", false) ? 1 : 0, takenAtMillis, true)
                : PushedReading.of(fields.id("id"), fields.number("value"), takenAtMillis);
    }

    /** A line for a measurement that gave NaN or an infinity. It is refused, and leaves its sensor in doubt. */
    public static byte[] writeFailed(String id, double value, long takenAtMillis) {
        return Json.MAPPER.writeValueAsBytes(Json.MAPPER
                .createObjectNode()
                .put("id", id)
                .put("value", Double.toString(value))
                .put("taken_at", Instant.ofEpochMilli(takenAtMillis).toString()));
    }

    public static byte[] write(List<PushedReading> readings) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(80 * readings.size());
        try (JsonGenerator json =
                Json.MAPPER.writer().withRootValueSeparator("").createGenerator(out)) {
            for (PushedReading reading : readings) {
                json.writeStartObject().writeStringProperty("id", reading.id());
                if (reading.isOutOfService() || reading.reopens()) {
                    json.writeBooleanProperty("out_of_service", reading.isOutOfService());
                }
                if (reading.isUnknown()) {
                    json.writeBooleanProperty("unknown", true);
                } else if (reading.isBoolean()) {
                    json.writeBooleanProperty("state", reading.value() == 1);
                } else if (!Double.isNaN(reading.value())) {
                    json.writeNumberProperty("value", reading.value());
                }
                json.writeStringProperty(
                        "taken_at",
                        Instant.ofEpochMilli(reading.takenAtMillis()).toString());
                if (reading.takenUntilMillis() != 0) {
                    json.writeStringProperty(
                            "taken_until",
                            Instant.ofEpochMilli(reading.takenUntilMillis()).toString());
                }
                if (reading.asOfMillis() != 0) {
                    json.writeStringProperty(
                            "as_of", Instant.ofEpochMilli(reading.asOfMillis()).toString());
                }
                json.writeEndObject().writeRaw('\n');
            }
        }
        return out.toByteArray();
    }
}
