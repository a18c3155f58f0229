package org.harbinger.wire;

import static org.harbinger.wire.JsonText.ascii;
import static org.harbinger.wire.JsonText.character;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.WireNames;

/** Spells an answer as JSON, or as a GeoJSON collection whose features are the candidates. */
final class JsonSyntax implements AnswerSyntax {
    private static final int MAX_ROW_BYTES = 512 + 2 * Names.MAX_ID_BYTES * JsonText.MAX_ESCAPE_BYTES;
    private static final int MAX_TEXTS_BYTES =
            512 + (Names.MAX_TEXT_BYTES + Attributes.MAX_BYTES) * JsonText.MAX_ESCAPE_BYTES;

    private static final byte[] OPEN = ascii("{");
    private static final byte[] REJECTED = ascii("\"rejected\":[");
    private static final byte[] END_LIST = ascii("],");
    private static final byte[] OPEN_COLLECTION = ascii("{\"type\":\"FeatureCollection\",");
    private static final byte[] CANDIDATES = ascii("\"candidates\":[");
    private static final byte[] FEATURES = ascii("\"features\":[");
    private static final Literal FEATURE = Literal.of("{\"type\":\"Feature\",\"id\":\"");
    private static final byte[] GEOMETRY = ascii("\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
    private static final Literal PROPERTIES = Literal.of("]},\"properties\":");
    private static final Literal ID = Literal.of("{\"id\":\"");
    private static final Literal NOTHING = Literal.of("");
    private static final Literal COMMA = Literal.of(",");
    private static final Literal NULL = Literal.of("null");
    private static final Literal[] LABELS = members("label", Label.values());
    private static final Literal[] REASONS = members("reason", Reason.values());
    private static final Literal VERIFIED_FOR = Literal.of(",\"verified_for_ms\":");
    private static final Literal PROBABILITY = Literal.of(",\"probability\":");
    private static final Literal AGE = Literal.of(",\"age_s\":");
    private static final Literal LAT = Literal.of(",\"lat\":");
    private static final Literal LON = Literal.of(",\"lon\":");
    private static final Literal DISTANCE = Literal.of(",\"distance_m\":");
    private static final Literal VALUE = Literal.of(",\"reading\":{\"value\":");
    private static final Literal SEQ = Literal.of(",\"seq\":");
    private static final Literal TAKEN_AT = Literal.of(",\"taken_at\":");
    private static final Literal NAME = Literal.of(",\"name\":");
    private static final Literal ATTRIBUTES = Literal.of(",\"attributes\":{");
    private static final Literal SENT_AT = Literal.of(",\"sent_at\":");

    private static final int LABEL_BIT = Field.LABEL.bit();
    private static final int REASON_BIT = Field.REASON.bit();
    private static final int PROBABILITY_BIT = Field.PROBABILITY.bit();
    private static final int AGE_S_BIT = Field.AGE_S.bit();
    private static final int LAT_BIT = Field.LAT.bit();
    private static final int LON_BIT = Field.LON.bit();
    private static final int DISTANCE_M_BIT = Field.DISTANCE_M.bit();
    private static final int READING_BIT = Field.READING.bit();
    private static final int NAME_BIT = Field.NAME.bit();
    private static final int ATTRIBUTES_BIT = Field.ATTRIBUTES.bit();

    private final Degrees lats;
    private final Degrees lons;
    private final boolean geo;
    private final Query query;
    private final Projection shown;
    private final int fieldBits;
    private final String linkPrefix;
    private int rowCount;

    JsonSyntax(Format format, Query query, String linkPrefix) {
        this.linkPrefix = linkPrefix;
        this.geo = format == Format.GEOJSON;
        this.lats = new Degrees(geo ? COMMA : LAT);
        this.lons = new Degrees(geo ? NOTHING : LON);
        this.query = query;
        this.shown = query.projection();
        this.fieldBits = shown.fieldBits();
    }

    private boolean shows(int fieldBit) {
        return (fieldBits & fieldBit) != 0;
    }

    private static Literal[] members(String name, Enum<?>[] values) {
        return Arrays.stream(values)
                .map(value -> Literal.of(",\"" + name + "\":\"" + WireNames.of(value) + "\""))
                .toArray(Literal[]::new);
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
    public void rejected(Bytes out, Rows rows, int row, boolean first) {
        int at = startRow(out, first);
        byte[] text = out.array();
        at = id(text, at, rows, row);
        at = probability(text, at, rows.probability(row));
        out.resize(character(text, at, '}'));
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
    public void candidate(Bytes out, Rows rows, int row, long verifiedForMillis, boolean first) {
        int at = startRow(out, first);
        byte[] text = out.array();
        at = geo ? feature(text, at, rows, row) : at;
        at = id(text, at, rows, row);
        at = label(text, at, rows, row, verifiedForMillis);
        at = probability(text, at, rows.probability(row));
        if (shows(AGE_S_BIT) && rows.ageSeconds(row) != Rows.NO_AGE) {
            at = JsonText.integer(text, AGE.write(text, at), rows.ageSeconds(row));
        }
        at = !geo && shows(LAT_BIT) ? lats.write(text, at, rows.lat(row)) : at;
        at = !geo && shows(LON_BIT) ? lons.write(text, at, rows.lon(row)) : at;
        double distanceMeters = rows.distanceMeters(row);
        if (shows(DISTANCE_M_BIT) && !Double.isNaN(distanceMeters)) {
            at = JsonText.twoPlaces(text, DISTANCE.write(text, at), (long) (distanceMeters * 100));
        }
        at = shows(READING_BIT) && rows.hasReading(row) ? reading(text, at, rows, row) : at;
        if (shows(NAME_BIT | ATTRIBUTES_BIT)) {
            at = texts(out, at, rows, row);
            text = out.array();
        }
        at = character(text, at, '}');
        out.resize(geo ? character(text, at, '}') : at);
    }

    private int texts(Bytes out, int start, Rows rows, int row) {
        out.resize(start);
        out.reserve(MAX_TEXTS_BYTES);
        byte[] text = out.array();
        int at = start;
        if (shows(NAME_BIT)) {
            at = quoted(text, NAME.write(text, at), rows.nameUtf8(row), 0, rows.nameUtf8(row).length);
        }
        if (shows(ATTRIBUTES_BIT)) {
            at = ATTRIBUTES.write(text, at);
            byte[] packed = rows.attributes(row).packed();
            for (int from = 0, texts = 0; from < packed.length; texts++) {
                int to = from + 1 + Byte.toUnsignedInt(packed[from]);
                at = texts == 0 ? at : character(text, at, texts % 2 == 0 ? ',' : ':');
                at = quoted(text, at, packed, from + 1, to);
                from = to;
            }
            at = character(text, at, '}');
        }
        return at;
    }

    private static int quoted(byte[] text, int at, byte[] utf8, int from, int to) {
        return character(text, JsonText.escaped(text, character(text, at, '"'), utf8, from, to), '"');
    }

    private static int startRow(Bytes out, boolean first) {
        out.reserve(MAX_ROW_BYTES);
        return first ? out.size() : character(out.array(), out.size(), ',');
    }

    /** A feature, up to its properties. */
    private int feature(byte[] text, int start, Rows rows, int row) {
        int at = JsonText.escaped(text, FEATURE.write(text, start), rows.idText(), rows.idStart(row), rows.idEnd(row));
        at = lons.write(text, JsonText.raw(text, at, GEOMETRY), rows.lon(row));
        at = lats.write(text, at, rows.lat(row));
        return PROPERTIES.write(text, at);
    }

    private static int id(byte[] text, int at, Rows rows, int row) {
        return character(
                text,
                JsonText.escaped(text, ID.write(text, at), rows.idText(), rows.idStart(row), rows.idEnd(row)),
                '"');
    }

    private int label(byte[] text, int start, Rows rows, int row, long verifiedForMillis) {
        Label label = rows.label(row);
        boolean labelled = shows(LABEL_BIT);
        int at = labelled ? LABELS[label.ordinal()].write(text, start) : start;
        if (label == Label.UNCHECKED && shows(REASON_BIT)) {
            return REASONS[rows.reason(row).ordinal()].write(text, at);
        }
        return label == Label.VERIFIED_MATCH && labelled
                ? JsonText.integer(text, VERIFIED_FOR.write(text, at), verifiedForMillis)
                : at;
    }

    private static int reading(byte[] text, int start, Rows rows, int row) {
        int at = JsonText.exact(text, VALUE.write(text, start), rows.value(row));
        at = JsonText.integer(text, SEQ.write(text, at), rows.seq(row));
        at = JsonText.time(text, TAKEN_AT.write(text, at), rows.takenAtMillis(row));
        return character(text, at, '}');
    }

    private int probability(byte[] text, int start, float probability) {
        if (!shows(PROBABILITY_BIT)) {
            return start;
        }
        int at = PROBABILITY.write(text, start);
        return Float.isNaN(probability)
                ? NULL.write(text, at)
                : JsonText.chance(text, at, AnswerSyntax.tenThousandths(probability));
    }

    @Override
    public void close(Bytes out, Answer answer, OptionalLong countedForMillis) {
        Counts counts = answer.counts();
        String missing = answer.missing().isEmpty()
                ? ""
                : answer.missing().stream()
                        .map(box -> "[" + box.west() + "," + box.south() + "," + box.east() + "," + box.north() + "]")
                        .collect(Collectors.joining(","));
        byte[] summary = ascii("],\"counts\":{\"in_scope\":" + counts.inScope()
                + ",\"verified_match\":" + counts.verifiedMatch()
                + ",\"predicted_match\":" + counts.predictedMatch()
                + ",\"unchecked\":" + counts.unchecked()
                + ",\"rejected\":" + counts.rejected()
                + "}" + pageRows(answer)
                + (countedForMillis.isPresent() ? ",\"counted_for_ms\":" + countedForMillis.getAsLong() : "")
                + ",\"complete\":" + answer.complete()
                + ",\"missing\":[" + missing
                + "],\"next\":" + next(answer)
                + ",\"expected_matches\":");
        out.reserve(summary.length + 128);
        byte[] text = out.array();
        int at = JsonText.raw(text, out.size(), summary);
        at = JsonText.fourPlaces(text, at, Math.round(answer.expectedMatches() * 1e3) * 10);
        at = JsonText.time(text, SENT_AT.write(text, at), answer.sentAtMillis());
        out.resize(character(text, character(text, at, '}'), '\n'));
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
