package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Label;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import org.harbinger.api.ValueEstimate;
import org.harbinger.api.WatchEvent;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Streams a JSON answer into {@link Rows}. It skips members that it does not know, so that servers can add some. */
final class JsonAnswerReader {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final ObjectReader PART_READER =
            Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final int TYPICAL_ROW_BYTES = 100;
    private static final Map<String, Label> LABELS = byWireName(Label.values());
    private static final Map<String, Reason> REASONS = byWireName(Reason.values());

    private final JsonParser in;
    private final Rows rows;
    private final long sentNanos;

    // The reading of the row being read, whose members may come before the row's id.
    private double value;
    private long seq;
    private long takenAtMillis;

    /** Of a watch's status. */
    private boolean skipped;

    private JsonAnswerReader(JsonParser in, Rows rows, long sentNanos) {
        this.in = in;
        this.rows = rows;
        this.sentNanos = sentNanos;
    }

    static Answer read(byte[] bytes, int length, long sentNanos) throws MalformedAnswerException {
        return read(bytes, length, sentNanos, reader -> reader.answer(true));
    }

    /** A watch's status has an answer's members, but no rows. */
    static WatchEvent.Status readStatus(byte[] bytes, int length) throws MalformedAnswerException {
        return read(bytes, length, 0, JsonAnswerReader::status);
    }

    static WatchEvent.Change readChange(byte[] bytes, int length) throws MalformedAnswerException {
        return read(bytes, length, 0, JsonAnswerReader::change);
    }

    /** Reads what {@link ExtrasJson#object} wrote, as an answer that has only its extras and its groups' best rows. */
    static Answer readExtras(byte[] bytes) throws MalformedAnswerException {
        return read(bytes, bytes.length, 0, JsonAnswerReader::extras);
    }

    private interface Document<T> {
        T read(JsonAnswerReader reader) throws MalformedAnswerException;
    }

    private static <T> T read(byte[] bytes, int length, long sentNanos, Document<T> document)
            throws MalformedAnswerException {
        try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), bytes, 0, length)) {
            return document.read(new JsonAnswerReader(in, new Rows(length / TYPICAL_ROW_BYTES), sentNanos));
        } catch (JacksonException | Refusal | DateTimeException | NumberFormatException e) {
            throw new MalformedAnswerException("its JSON is cut short or damaged", e);
        }
    }

    private WatchEvent.Status status() throws MalformedAnswerException {
        Answer answer = answer(false);
        require(answer.complete() == answer.missing().isEmpty(), "'complete' and 'missing' disagree");
        return new WatchEvent.Status(answer.counts(), answer.missing(), answer.sentAtMillis(), skipped);
    }

    private WatchEvent.Change change() throws MalformedAnswerException {
        List<String> left = null;
        in.nextToken();
        for (String name = nextMember(); name != null; name = nextMember()) {
            switch (name) {
                case "rejected", "candidates" -> rows(name);
                case "left" -> {
                    left = new ArrayList<>();
                    while (in.nextToken() == JsonToken.VALUE_STRING) {
                        left.add(in.getString());
                    }
                }
                default -> in.skipChildren();
            }
        }
        requireEnd();
        return new WatchEvent.Change(rows, required(left, "left"));
    }

    private Answer extras() throws MalformedAnswerException {
        Extras extras = Extras.NONE;
        in.nextToken();
        for (String name = nextMember(); name != null; name = nextMember()) {
            extras = name.equals("groups") ? extras.withGroups(groups()) : ExtrasJson.with(extras, name, tree());
        }
        requireEnd();
        return new Answer(Counts.NONE, 0, rows, true, List.of(), null, 0).withExtras(extras);
    }

    private Answer answer(boolean listsRows) throws MalformedAnswerException {
        Counts counts = null;
        double expectedMatches = 0;
        boolean complete = false;
        List<Area.Box> missing = new ArrayList<>();
        String cursor = null;
        long sentAtMillis = 0;
        OptionalLong forecastFor = OptionalLong.empty();
        boolean hasCandidates = false;
        boolean hasNext = false;
        Extras extras = Extras.NONE;
        int pageRows = -1;
        int countedForMillis = -1;
        in.nextToken();
        for (String name = nextMember(); name != null; name = nextMember()) {
            switch (name) {
                case "rejected", "candidates" -> {
                    hasCandidates |= name.equals("candidates");
                    rows(name);
                }
                case "counts" -> counts = counts();
                case "expected_matches" -> expectedMatches = in.getDoubleValue();
                case "complete" -> complete = in.getBooleanValue();
                case "skipped" -> skipped = in.getBooleanValue();
                case "missing" -> {
                    while (in.nextToken() == JsonToken.START_ARRAY) {
                        missing.add(new Area.Box(nextNumber(), nextNumber(), nextNumber(), nextNumber()));
                        in.nextToken();
                    }
                }
                case "next" -> {
                    hasNext = true;
                    cursor = isNull()
                            ? null
                            : required(Url.parse(in.getString()).parameters().optional("cursor"), "cursor");
                }
                case "page_rows" -> pageRows = in.getIntValue();
                case "counted_for_ms" -> countedForMillis = in.getIntValue();
                case "forecast_for" -> forecastFor = OptionalLong.of(time());
                case "sent_at" -> sentAtMillis = time();
                case "warnings", "probability", "unknown" -> extras = ExtrasJson.with(extras, name, tree());
                case "groups" -> {
                    hasCandidates = true;
                    extras = extras.withGroups(groups());
                }
                default -> in.skipChildren();
            }
        }
        requireEnd();
        Counts stated = required(counts, "counts");
        require(!listsRows || hasCandidates || stated.inScope() == 0, "'candidates' is missing");
        require(pageRows < 0 || (pageRows == rows.size() && hasNext), "a page has lost rows, or its link to the next");
        Answer answer = new Answer(stated, expectedMatches, rows, complete, missing, cursor, sentAtMillis)
                .withForecastFor(forecastFor)
                .withExtras(extras);
        return countedForMillis < 0
                ? answer
                : answer.countedUntil(AnswerDecoder.verifiedUntilNanos(sentNanos, countedForMillis));
    }

    /** Each group's best becomes a row. */
    private List<SensorGroup> groups() throws MalformedAnswerException {
        List<SensorGroup> groups = new ArrayList<>();
        while (in.nextToken() == JsonToken.START_OBJECT) {
            ObjectNode members = Json.MAPPER.createObjectNode();
            for (String name = nextMember(); name != null; name = nextMember()) {
                if (name.equals("best")) {
                    row(Label.UNCHECKED);
                } else {
                    members.set(name, tree());
                }
            }
            require(rows.size() == groups.size() + 1, "a group has lost its best row");
            groups.add(ExtrasJson.group(members, groups.size()));
        }
        return groups;
    }

    private JsonNode tree() {
        return PART_READER.readTree(in);
    }

    private void requireEnd() throws MalformedAnswerException {
        require(in.currentToken() == JsonToken.END_OBJECT && in.nextToken() == null, "it goes on after its end");
    }

    private void rows(String list) throws MalformedAnswerException {
        while (in.nextToken() == JsonToken.START_OBJECT) {
            row(list.equals("rejected") ? Label.REJECTED : Label.UNCHECKED);
        }
        require(in.currentToken() == JsonToken.END_ARRAY, "a list holds something other than rows");
    }

    /** {@code listLabel} stands for a row that has none. */
    private void row(Label listLabel) throws MalformedAnswerException {
        String id = null;
        Label label = listLabel;
        Reason reason = Reason.NOT_WAITED;
        float probability = Float.NaN;
        double lat = Double.NaN;
        double lon = Double.NaN;
        double distanceMeters = Double.NaN;
        double expected = Double.NaN;
        double low = Double.NaN;
        double high = Double.NaN;
        int verifiedForMillis = 0;
        int ageSeconds = Rows.NO_AGE;
        String sensorName = "";
        Attributes attributes = Attributes.NONE;
        value = 0;
        seq = 0;
        takenAtMillis = 0;
        for (String name = nextMember(); name != null; name = nextMember()) {
            switch (name) {
                case "id" -> {
                    require(id == null, "two rows have run together");
                    id = in.getString();
                }
                case "label" -> label = LABELS.get(in.getString());
                case "reason" -> reason = REASONS.getOrDefault(in.getString(), reason);
                case "probability" -> probability = isNull() ? Float.NaN : in.getFloatValue();
                case "lat" -> lat = in.getDoubleValue();
                case "lon" -> lon = in.getDoubleValue();
                case "distance_m", "along_m" -> distanceMeters = in.getDoubleValue();
                case "expected" -> expected = isNull() ? Double.NaN : in.getDoubleValue();
                case "low" -> low = isNull() ? Double.NaN : in.getDoubleValue();
                case "high" -> high = isNull() ? Double.NaN : in.getDoubleValue();
                case "verified_for_ms" -> verifiedForMillis = in.getIntValue();
                case "age_s" -> ageSeconds = in.getIntValue();
                case "name" -> sensorName = in.getString();
                case "attributes" -> attributes = attributes();
                case "reading" -> reading();
                default -> in.skipChildren();
            }
        }
        int row = rows.add(required(id, "id").getBytes(StandardCharsets.UTF_8), required(label, "label"), probability);
        rows.setReason(row, reason);
        if (!sensorName.isEmpty() || !attributes.isEmpty()) {
            rows.setTexts(row, sensorName.getBytes(StandardCharsets.UTF_8), attributes);
        }
        if (!Double.isNaN(expected) || !Double.isNaN(low) || !Double.isNaN(high)) {
            rows.setEstimate(row, new ValueEstimate(expected, low, high));
        }
        rows.setAgeSeconds(row, ageSeconds);
        rows.setPlace(row, lat, lon, distanceMeters);
        rows.setReading(row, value, seq, takenAtMillis);
        rows.setVerifiedUntilNanos(row, AnswerDecoder.verifiedUntilNanos(sentNanos, verifiedForMillis));
    }

    private Attributes attributes() {
        Map<String, String> texts = new HashMap<>();
        for (String key = nextMember(); key != null; key = nextMember()) {
            texts.put(key, in.getValueAsString(""));
        }
        return Attributes.of(texts);
    }

    private void reading() throws MalformedAnswerException {
        for (String name = nextMember(); name != null; name = nextMember()) {
            switch (name) {
                case "value" -> value = in.getDoubleValue();
                case "seq" -> seq = in.getLongValue();
                case "taken_at" -> takenAtMillis = time();
                default -> in.skipChildren();
            }
        }
    }

    private Counts counts() {
        Counts counts = Counts.NONE;
        for (String name = nextMember(); name != null; name = nextMember()) {
            Label label = LABELS.get(name.replace('_', '-'));
            if (label != null) {
                counts = counts.plus(label, in.getIntValue());
            }
            in.skipChildren();
        }
        return counts;
    }

    /** Reads the one layout that {@link JsonText#time} writes. {@code Instant.parse} would cost more than the row. */
    private long time() throws MalformedAnswerException {
        String text = in.getString();
        if (text.length() != "2027-01-04T08:01:10.250Z".length()) {
            throw new MalformedAnswerException("'" + text + "' is no time");
        }
        long days = LocalDate.of(part(text, 0, 4), part(text, 5, 7), part(text, 8, 10))
                .toEpochDay();
        long seconds = ((days * 24 + part(text, 11, 13)) * 60 + part(text, 14, 16)) * 60 + part(text, 17, 19);
        return seconds * 1000 + part(text, 20, 23);
    }

    private static int part(String text, int from, int to) {
        return Integer.parseInt(text, from, to, 10);
    }

    /** Steps to the value of the object's next member and returns its name, or null at the object's end. */
    private @Nullable String nextMember() {
        String name = in.nextName();
        if (name != null) {
            in.nextToken();
        }
        return name;
    }

    private double nextNumber() {
        in.nextToken();
        return in.getDoubleValue();
    }

    private boolean isNull() {
        return in.currentToken() == JsonToken.VALUE_NULL;
    }

    private static void require(boolean sound, String otherwise) throws MalformedAnswerException {
        if (!sound) {
            throw new MalformedAnswerException(otherwise);
        }
    }

    private static <T> T required(@Nullable T member, String name) throws MalformedAnswerException {
        if (member == null) {
            throw new MalformedAnswerException("'" + name + "' is missing");
        }
        return member;
    }

    private static <E extends Enum<E>> Map<String, E> byWireName(E[] constants) {
        return Arrays.stream(constants).collect(Collectors.toMap(WireNames::of, Function.identity()));
    }
}
