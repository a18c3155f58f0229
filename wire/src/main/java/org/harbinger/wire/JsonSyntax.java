package org.harbinger.wire;

import static org.harbinger.wire.JsonText.ascii;
import static org.harbinger.wire.JsonText.character;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.jspecify.annotations.Nullable;

/** Spells an answer as JSON, or as a GeoJSON collection whose features are the candidates. */
final class JsonSyntax implements AnswerSyntax {
    private static final byte[] OPEN = ascii("{");
    private static final byte[] REJECTED = ascii("\"rejected\":[");
    private static final byte[] END_LIST = ascii("],");
    private static final byte[] OPEN_COLLECTION = ascii("{\"type\":\"FeatureCollection\",");
    private static final byte[] CANDIDATES = ascii("\"candidates\":[");
    private static final byte[] FEATURES = ascii("\"features\":[");
    private static final byte[] NO_BOXES = ascii("[]");
    private static final byte[] NO_LINK = ascii("null");
    /** Without the parts that have no fixed length. */
    private static final int MOST_SUMMARY_BYTES = 512;

    private static final Literal COUNTS = Literal.of("],\"counts\":");
    private static final Literal IN_SCOPE = Literal.of("{\"in_scope\":");
    private static final Literal VERIFIED_COUNT = Literal.of(",\"verified_match\":");
    private static final Literal PREDICTED_COUNT = Literal.of(",\"predicted_match\":");
    private static final Literal UNCHECKED_COUNT = Literal.of(",\"unchecked\":");
    private static final Literal REJECTED_COUNT = Literal.of(",\"rejected\":");
    private static final Literal PAGE_ROWS = Literal.of(",\"page_rows\":");
    private static final Literal COUNTED_FOR = Literal.of(",\"counted_for_ms\":");
    private static final Literal COMPLETE = Literal.of(",\"complete\":true,\"missing\":");
    private static final Literal INCOMPLETE = Literal.of(",\"complete\":false,\"missing\":");
    private static final Literal NEXT = Literal.of(",\"next\":");
    private static final Literal EXPECTED_MATCHES = Literal.of(",\"expected_matches\":");
    private static final Literal FORECAST_FOR = Literal.of(",\"forecast_for\":");
    private static final Literal SENT_AT = Literal.of(",\"sent_at\":");

    private final JsonRows writer;
    private final boolean geo;
    private final Query query;
    private final Projection shown;
    private final String linkPrefix;
    private int rowCount;

    JsonSyntax(Format format, Query query, String linkPrefix) {
        this.linkPrefix = linkPrefix;
        this.geo = format == Format.GEOJSON;
        this.query = query;
        this.shown = query.projection();
        this.writer = new JsonRows(geo, query);
    }

    @Override
    public void open(Bytes out, int rowCount) {
        this.rowCount = rowCount;
        out.reserve(OPEN_COLLECTION.length + REJECTED.length);
        out.put(geo ? OPEN_COLLECTION : OPEN);
        if (shown.listsRejected()) {
            out.put(REJECTED);
        }
    }

    @Override
    public void compressInto(@Nullable DeflateBlock block) {
        writer.compressInto(block);
    }

    @Override
    public int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes) {
        int next = writer.rejected(out, rows, order, from, to, untilBytes);
        dropCommaIf(next == to, out);
        return next;
    }

    private static void dropCommaIf(boolean listEnds, Bytes out) {
        out.resize(out.size() - (listEnds ? 1 : 0));
    }

    @Override
    public void openCandidates(Bytes out) {
        out.reserve(END_LIST.length + CANDIDATES.length);
        if (shown.listsRejected()) {
            out.put(END_LIST);
        }
        out.put(geo ? FEATURES : CANDIDATES);
    }

    @Override
    public int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos) {
        int next = writer.candidates(out, rows, order, from, to, untilBytes, arrivedNanos);
        dropCommaIf(next == rows.size(), out);
        return next;
    }

    @Override
    public void close(Bytes out, Answer answer, OptionalLong countedForMillis) {
        byte[] missing = answer.missing().isEmpty() ? NO_BOXES : ascii(boxes(answer.missing()));
        byte[] next = answer.nextCursor() == null
                ? NO_LINK
                : link(answer.nextCursor()).getBytes(StandardCharsets.UTF_8);
        byte[] extras = ExtrasJson.members(answer.extras()).getBytes(StandardCharsets.UTF_8);
        out.reserve(MOST_SUMMARY_BYTES + missing.length + next.length + extras.length);
        byte[] text = out.array();
        int at = counts(text, COUNTS.write(text, out.size()), answer.counts());
        // The counts are those of all pages, so a reader could not tell from them that a page had lost rows.
        if (query.cursor() != null || answer.nextCursor() != null) {
            at = JsonText.integer(text, PAGE_ROWS.write(text, at), rowCount);
        }
        if (countedForMillis.isPresent()) {
            at = JsonText.integer(text, COUNTED_FOR.write(text, at), countedForMillis.getAsLong());
        }
        at = JsonText.raw(text, (answer.complete() ? COMPLETE : INCOMPLETE).write(text, at), missing);
        at = JsonText.raw(text, JsonText.raw(text, NEXT.write(text, at), next), extras);
        at = JsonText.fourPlaces(
                text, EXPECTED_MATCHES.write(text, at), Math.round(answer.expectedMatches() * 1e3) * 10);
        if (answer.forecastForMillis().isPresent()) {
            at = JsonText.time(
                    text,
                    FORECAST_FOR.write(text, at),
                    answer.forecastForMillis().getAsLong());
        }
        at = JsonText.time(text, SENT_AT.write(text, at), answer.sentAtMillis());
        out.resize(character(text, character(text, at, '}'), '\n'));
    }

    static String counts(Counts counts) {
        byte[] text = new byte[MOST_SUMMARY_BYTES];
        return new String(text, 0, counts(text, 0, counts), StandardCharsets.US_ASCII);
    }

    private static int counts(byte[] text, int start, Counts counts) {
        int at = JsonText.integer(text, IN_SCOPE.write(text, start), counts.inScope());
        at = JsonText.integer(text, VERIFIED_COUNT.write(text, at), counts.verifiedMatch());
        at = JsonText.integer(text, PREDICTED_COUNT.write(text, at), counts.predictedMatch());
        at = JsonText.integer(text, UNCHECKED_COUNT.write(text, at), counts.unchecked());
        return character(text, JsonText.integer(text, REJECTED_COUNT.write(text, at), counts.rejected()), '}');
    }

    static String boxes(List<Area.Box> boxes) {
        return boxes.isEmpty()
                ? "[]"
                : boxes.stream()
                        .map(box -> "[" + box.west() + "," + box.south() + "," + box.east() + "," + box.north() + "]")
                        .collect(Collectors.joining(",", "[", "]"));
    }

    /** A percent-encoded address holds nothing that JSON would escape. */
    private String link(String cursor) {
        return '"' + linkPrefix + SearchUrl.of(query.withCursor(cursor)) + (geo ? "&format=geojson" : "") + '"';
    }
}
