package org.harbinger.wire;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.WireNames;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** The feed of readings in HTTP: its readings as JSON Lines, and a gap as a problem. */
public final class FeedLines {
    public static final String PATH = PushLines.PATH;
    public static final String MEDIA_TYPE = "application/jsonl";
    public static final String CURSOR_HEADER = "harbinger-cursor";
    public static final String MORE_HEADER = "harbinger-more";
    public static final int GAP_STATUS = 410;

    private static final String GAP_TYPE = "urn:harbinger:feed-gap";
    private static final int MOST_TIME_BYTES = 40;

    private FeedLines() {}

    public static byte[] write(List<FeedReading> readings) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(140 * readings.size());
        byte[] time = new byte[MOST_TIME_BYTES];
        try (JsonGenerator json =
                Json.MAPPER.writer().withRootValueSeparator("").createGenerator(out)) {
            for (FeedReading reading : readings) {
                json.writeStartObject().writeStringProperty("id", reading.id());
                json.writeStringProperty("kind", reading.kind()).writeName("seq");
                reading.seq().ifPresentOrElse(json::writeNumber, json::writeNull);
                int quotedBytes = JsonText.time(time, 0, reading.takenAtMillis());
                json.writeName("taken_at").writeRawUTF8String(time, 1, quotedBytes - 2);
                json.writeName("value");
                reading.value().ifPresentOrElse(value -> writeValue(json, value), json::writeNull);
                json.writeStringProperty("source", WireNames.of(reading.source()));
                json.writeStringProperty("status", WireNames.of(reading.status()));
                if (reading.late()) {
                    json.writeBooleanProperty("late", true);
                }
                if (reading.corrects()) {
                    json.writeBooleanProperty("corrects", true);
                }
                json.writeEndObject().writeRaw('\n');
            }
        }
        return out.toByteArray();
    }

    /** A page as a server sent it. */
    public static FeedPage read(byte[] body, int length, String cursor, boolean more) {
        List<FeedReading> readings = new ArrayList<>();
        for (int start = 0, end = 0; end < length; end++) {
            if (body[end] == '\n') {
                readings.add(readingIn(Fields.parse(body, start, end)));
                start = end + 1;
            }
        }
        return new FeedPage(readings, cursor, more, null);
    }

    private static FeedReading readingIn(Fields line) {
        return new FeedReading(
                line.text("id"),
                line.text("kind"),
                line.has("seq") ? OptionalLong.of(line.wholeNumber("seq")) : OptionalLong.empty(),
                line.timeMillis("taken_at"),
                line.has("value") ? OptionalDouble.of(line.number("value")) : OptionalDouble.empty(),
                WireNames.parse(FeedReading.Source.class, "source", line.text("source")),
                WireNames.parse(FeedReading.Status.class, "status", line.text("status")),
                line.flag("late", false),
                line.flag("corrects", false));
    }

    /** A gap's members, as in its problem. */
    public static Map<String, Object> membersOf(FeedGap gap) {
        Map<String, Object> members = new LinkedHashMap<>(Map.of("cause", WireNames.of(gap.cause())));
        if (gap.fromMillis() != 0) {
            members.put("from", Instant.ofEpochMilli(gap.fromMillis()).toString());
        }
        members.put("until", Instant.ofEpochMilli(gap.untilMillis()).toString());
        return members;
    }

    public static byte[] writeProblem(FeedGap gap, String cursor) {
        String detail = gap.describe() + "; to go on without them, use the cursor in 'resume'";
        ObjectNode problem = Json.MAPPER.valueToTree(new Problem(GAP_TYPE, "Gone", GAP_STATUS, detail, "after"));
        return Json.lines(List.of(problem.putPOJO("gap", membersOf(gap)).put("resume", cursor)));
    }

    /** Throws a {@link org.harbinger.api.Refusal} unless it is what {@link #writeProblem} wrote. */
    public static FeedPage readProblem(byte[] body, int length) {
        Fields problem = Fields.parse(body, 0, length);
        Fields gap = problem.object("gap");
        return new FeedPage(
                List.of(),
                problem.text("resume"),
                true,
                new FeedGap(
                        WireNames.parse(FeedGap.Cause.class, "cause", gap.text("cause")),
                        gap.has("from") ? gap.timeMillis("from") : 0,
                        gap.timeMillis("until")));
    }

    private static void writeValue(JsonGenerator json, double value) {
        if (value == (int) value) {
            json.writeNumber((int) value);
        } else {
            json.writeNumber(value);
        }
    }
}
