package org.harbinger.wire;

import static org.harbinger.wire.JsonText.ascii;

import java.util.Arrays;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.WireNames;

/** Spells an answer as JSON, or as a GeoJSON collection whose features are the candidates. */
final class JsonSyntax implements AnswerSyntax {
    private static final int MAX_ROW_BYTES = 512 + 2 * Names.MAX_ID_BYTES * JsonText.MAX_ESCAPE_BYTES;

    private static final byte[] OPEN = ascii("{\"rejected\":[");
    private static final byte[] OPEN_COLLECTION = ascii("{\"type\":\"FeatureCollection\",\"rejected\":[");
    private static final byte[] CANDIDATES = ascii("],\"candidates\":[");
    private static final byte[] FEATURES = ascii("],\"features\":[");
    private static final Literal FEATURE = Literal.of("{\"type\":\"Feature\",\"id\":");
    private static final byte[] GEOMETRY = ascii(",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
    private static final Literal PROPERTIES = Literal.of("]},\"properties\":");
    private static final Literal ID = Literal.of("{\"id\":");
    private static final Literal[] LABELS = members("label", Label.values());
    private static final Literal[] REASONS = members("reason", Reason.values());
    private static final Literal VERIFIED_FOR = Literal.of(",\"verified_for_ms\":");
    private static final Literal PROBABILITY = Literal.of(",\"probability\":");
    private static final Literal LAT = Literal.of(",\"lat\":");
    private static final Literal LON = Literal.of(",\"lon\":");
    private static final Literal DISTANCE = Literal.of(",\"distance_m\":");
    private static final Literal VALUE = Literal.of(",\"reading\":{\"value\":");
    private static final Literal SEQ = Literal.of(",\"seq\":");
    private static final Literal TAKEN_AT = Literal.of(",\"taken_at\":");

    private final boolean geo;
    private final Query query;

    JsonSyntax(Format format, Query query) {
        this.geo = format == Format.GEOJSON;
        this.query = query;
    }

    private static Literal[] members(String name, Enum<?>[] values) {
        return Arrays.stream(values)
                .map(value -> Literal.of(",\"" + name + "\":\"" + WireNames.of(value) + "\""))
                .toArray(Literal[]::new);
    }

    @Override
    public void open(Bytes out, Rows rows) {
        out.reserve(OPEN_COLLECTION.length);
        out.put(geo ? OPEN_COLLECTION : OPEN);
    }

    @Override
    public void rejected(Bytes out, Rows rows, int row, boolean first) {
        startRow(out, first);
        ID.writeTo(out);
        JsonText.string(out, rows.idUtf8(row));
        probability(out, rows.probability(row));
        out.putByte('}');
    }

    @Override
    public void openCandidates(Bytes out) {
        out.reserve(CANDIDATES.length);
        out.put(geo ? FEATURES : CANDIDATES);
    }

    @Override
    public void candidate(Bytes out, Rows rows, int row, long verifiedForMillis, boolean first) {
        startRow(out, first);
        if (geo) {
            FEATURE.writeTo(out);
            JsonText.string(out, rows.idUtf8(row));
            out.put(GEOMETRY);
            degrees(out, rows.lon(row));
            out.putByte(',');
            degrees(out, rows.lat(row));
            PROPERTIES.writeTo(out);
        }
        properties(out, rows, row, verifiedForMillis);
        if (geo) {
            out.putByte('}');
        }
    }

    private void properties(Bytes out, Rows rows, int row, long verifiedForMillis) {
        Label label = rows.label(row);
        ID.writeTo(out);
        JsonText.string(out, rows.idUtf8(row));
        LABELS[label.ordinal()].writeTo(out);
        if (label == Label.UNCHECKED) {
            REASONS[rows.reason(row).ordinal()].writeTo(out);
        } else if (label == Label.VERIFIED_MATCH) {
            VERIFIED_FOR.writeTo(out);
            JsonText.integer(out, verifiedForMillis);
        }
        probability(out, rows.probability(row));
        if (!geo) {
            LAT.writeTo(out);
            degrees(out, rows.lat(row));
            LON.writeTo(out);
            degrees(out, rows.lon(row));
        }
        if (!Double.isNaN(rows.distanceMeters(row))) {
            DISTANCE.writeTo(out);
            JsonText.decimal(out, (long) (rows.distanceMeters(row) * 100), 100);
        }
        if (rows.hasReading(row)) {
            VALUE.writeTo(out);
            JsonText.exact(out, rows.value(row));
            SEQ.writeTo(out);
            JsonText.integer(out, rows.seq(row));
            TAKEN_AT.writeTo(out);
            JsonText.time(out, rows.takenAtMillis(row));
            out.putByte('}');
        }
        out.putByte('}');
    }

    private static void startRow(Bytes out, boolean first) {
        out.reserve(MAX_ROW_BYTES);
        if (!first) {
            out.putByte(',');
        }
    }

    private static void degrees(Bytes out, double degrees) {
        JsonText.decimal(out, (long) Math.rint(degrees * 1e9), 1_000_000_000);
    }

    /**
     * Rounds down to four places, so that a printed probability lies on the same side of a threshold as its label says.
     * The small addition undoes the float's own error: 0.9f is a little under 0.9.
     */
    private static void probability(Bytes out, float probability) {
        PROBABILITY.writeTo(out);
        if (Float.isNaN(probability)) {
            out.put(JsonText.NULL);
        } else {
            JsonText.decimal(out, (long) (probability * 1e4 + 3e-4), 10_000);
        }
    }

    @Override
    public void close(Bytes out, Answer answer) {
        Counts counts = answer.counts();
        StringBuilder text = new StringBuilder(256)
                .append("],\"counts\":{\"in_scope\":" + counts.inScope())
                .append(",\"verified_match\":" + counts.verifiedMatch())
                .append(",\"predicted_match\":" + counts.predictedMatch())
                .append(",\"unchecked\":" + counts.unchecked())
                .append(",\"rejected\":" + counts.rejected())
                .append("},\"complete\":" + answer.complete() + ",\"missing\":[");
        String separator = "";
        for (Area.Box box : answer.missing()) {
            text.append(separator + "[" + box.west() + "," + box.south() + "," + box.east() + "," + box.north() + "]");
            separator = ",";
        }
        text.append("],\"next\":" + next(answer) + ",\"expected_matches\":");
        out.reserve(text.length() + 128);
        out.put(ascii(text.toString()));
        JsonText.decimal(out, Math.round(answer.expectedMatches() * 1e3), 1000);
        out.put(ascii(",\"sent_at\":"));
        JsonText.time(out, answer.sentAtMillis());
        out.putByte('}');
        out.putByte('\n');
    }

    /** A percent-encoded address holds nothing that JSON would escape. */
    private String next(Answer answer) {
        if (answer.nextCursor() == null) {
            return "null";
        }
        return '"' + SearchUrl.of(query.withCursor(answer.nextCursor())) + (geo ? "&format=geojson" : "") + '"';
    }
}
