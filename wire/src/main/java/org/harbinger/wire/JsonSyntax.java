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
        byte[] summary = ("],\"counts\":" + counts(answer.counts()) + pageRows(answer)
                        + (countedForMillis.isPresent() ? ",\"counted_for_ms\":" + countedForMillis.getAsLong() : "")
                        + ",\"complete\":" + answer.complete()
                        + ",\"missing\":" + boxes(answer.missing())
                        + ",\"next\":" + next(answer)
                        + ExtrasJson.members(answer.extras())
                        + ",\"expected_matches\":")
                .getBytes(StandardCharsets.UTF_8);
        out.reserve(summary.length + 192);
        byte[] text = out.array();
        int at = JsonText.raw(text, out.size(), summary);
        at = JsonText.fourPlaces(text, at, Math.round(answer.expectedMatches() * 1e3) * 10);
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
        return "{\"in_scope\":" + counts.inScope()
                + ",\"verified_match\":" + counts.verifiedMatch()
                + ",\"predicted_match\":" + counts.predictedMatch()
                + ",\"unchecked\":" + counts.unchecked()
                + ",\"rejected\":" + counts.rejected() + "}";
    }

    static String boxes(List<Area.Box> boxes) {
        return boxes.isEmpty()
                ? "[]"
                : boxes.stream()
                        .map(box -> "[" + box.west() + "," + box.south() + "," + box.east() + "," + box.north() + "]")
                        .collect(Collectors.joining(",", "[", "]"));
    }

    /** The counts are those of all pages, so a reader could not tell from them that a page had lost rows. */
    private String pageRows(Answer answer) {
        return query.cursor() == null && answer.nextCursor() == null ? "" : ",\"page_rows\":" + rowCount;
    }

    /** A percent-encoded address holds nothing that JSON would escape. */
    private String next(Answer answer) {
        if (answer.nextCursor() == null) {
            return "null";
        }
        return '"'
                + linkPrefix
                + SearchUrl.of(query.withCursor(answer.nextCursor()))
                + (geo ? "&format=geojson" : "")
                + '"';
    }
}
