package org.harbinger.wire;

import static org.harbinger.wire.JsonText.ascii;
import static org.harbinger.wire.JsonText.character;

import java.util.Arrays;
import java.util.Objects;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Probabilities;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.RowTile;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;

/**
 * Writes one answer's rows as JSON objects or GeoJSON features, each with a comma after it. It copies runs of {@link TileText}, and
 * writes what depends on the query between them.
 */
final class JsonRows {
    private static final int MAX_ROW_BYTES = 896 + 2 * TileText.MOST_ID_BYTES;
    private static final int MAX_TEXTS_BYTES =
            512 + (Names.MAX_TEXT_BYTES + Attributes.MAX_BYTES) * JsonText.MAX_ESCAPE_BYTES;

    private static final Literal FEATURE = Literal.of("{\"type\":\"Feature\",\"id\":\"");
    private static final byte[] GEOMETRY = ascii(",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
    private static final Literal PROPERTIES = Literal.of("]},\"properties\":");
    private static final Literal ID = Literal.of("{\"id\":\"");
    private static final Literal NULL = Literal.of("null");
    private static final Literal END = Literal.of("},");
    private static final Literal[] LABELS = members("label", Label.values());
    private static final Literal PREDICTED = LABELS[Label.PREDICTED_MATCH.ordinal()];
    private static final Literal[] REASONS = members("reason", Reason.values());
    private static final Literal VERIFIED_FOR = Literal.of(",\"verified_for_ms\":");
    private static final Literal PROBABILITY = Literal.of(",\"probability\":");
    private static final Literal AGE = Literal.of(",\"age_s\":");
    private static final Literal DISTANCE = Literal.of(",\"distance_m\":");
    private static final Literal ALONG = Literal.of(",\"along_m\":");
    private static final Literal EXPECTED = Literal.of(",\"expected\":");
    private static final Literal LOW = Literal.of(",\"low\":");
    private static final Literal HIGH = Literal.of(",\"high\":");
    private static final Literal NAME = Literal.of(",\"name\":");
    private static final Literal ATTRIBUTES = Literal.of(",\"attributes\":{");

    private static final int PREDICTED_ORDINAL = Label.PREDICTED_MATCH.ordinal();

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
    private static final int ESTIMATE_BITS = Field.EXPECTED.bit() | Field.LOW.bit() | Field.HIGH.bit();

    private final boolean geo;
    private final int fieldBits;
    private final Literal distance;
    private final int mostRowBytes;
    private final TileText speller = new TileText();

    JsonRows(boolean geo, Query query) {
        Projection shown = query.projection();
        this.distance = query.area().measuresAlong() ? ALONG : DISTANCE;
        this.geo = geo;
        this.fieldBits = shown.fieldBits();
        this.mostRowBytes = MAX_ROW_BYTES + (shown.hasTexts() ? MAX_TEXTS_BYTES : 0);
    }

    private boolean shows(int fieldBit) {
        return (fieldBits & fieldBit) != 0;
    }

    private static Literal[] members(String name, Enum<?>[] values) {
        return Arrays.stream(values)
                .map(value -> Literal.of(",\"" + name + "\":\"" + WireNames.of(value) + "\""))
                .toArray(Literal[]::new);
    }

    /** See {@link AnswerSyntax#rejected}. */
    int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes) {
        out.reserve(mostRowBytes);
        byte[] json = out.array();
        int lastStart = Math.min(untilBytes - 1, json.length - mostRowBytes);
        int at = out.size();
        int next = from;
        for (; next < to && at <= lastStart; next++) {
            int row = order[next];
            RowTile tile = rows.tile(row);
            at = id(json, ID.write(json, at), tile, rows.indexInTile(row), speller.of(tile));
            at = probability(json, at, rows.probability(row));
            at = END.write(
                    json,
                    shows(ESTIMATE_BITS | Projection.REJECTED_PLACES) ? placeAndEstimate(json, at, rows, row) : at);
        }
        out.resize(at);
        return next;
    }

    /** The members that a rejected row has only when they are named. */
    private int placeAndEstimate(byte[] json, int start, Rows rows, int row) {
        RowTile tile = rows.tile(row);
        int at = shows(Projection.REJECTED_PLACES)
                ? place(json, start, tile, rows.indexInTile(row), speller.of(tile))
                : start;
        return estimate(json, at, rows, row);
    }

    /** See {@link AnswerSyntax#candidates}. */
    int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos) {
        out.reserve(mostRowBytes);
        byte[] json = out.array();
        int lastStart = Math.min(untilBytes - 1, json.length - mostRowBytes);
        int at = out.size();
        int next = from;
        for (; next < to && at <= lastStart; next++) {
            at = candidate(json, at, rows, order[next], arrivedNanos);
        }
        out.resize(at);
        return next;
    }

    private int candidate(byte[] json, int start, Rows rows, int row, long arrivedNanos) {
        RowTile tile = rows.tile(row);
        int index = rows.indexInTile(row);
        byte[] text = speller.of(tile);
        int at = geo ? feature(json, start, tile, index, text) : start;
        at = id(json, ID.write(json, at), tile, index, text);
        at = label(json, at, rows, row, arrivedNanos);
        at = probability(json, at, rows.probability(row));
        if (shows(AGE_S_BIT) && rows.ageSeconds(row) != Rows.NO_AGE) {
            at = JsonText.integer(json, AGE.write(json, at), rows.ageSeconds(row));
        }
        at = geo ? at : place(json, at, tile, index, text);
        double distanceMeters = rows.distanceMeters(row);
        if (shows(DISTANCE_M_BIT) && !Double.isNaN(distanceMeters)) {
            at = JsonText.twoPlaces(json, distance.write(json, at), (long) (distanceMeters * 100));
        }
        at = shows(READING_BIT) ? reading(json, at, tile, index, text) : at;
        at = shows(ESTIMATE_BITS) ? estimate(json, at, rows, row) : at;
        at = shows(NAME_BIT | ATTRIBUTES_BIT) ? nameAndAttributes(json, at, rows, row) : at;
        return END.write(json, geo ? character(json, at, '}') : at);
    }

    private static int id(byte[] json, int at, RowTile tile, int index, byte @Nullable [] text) {
        return text == null
                ? TileText.spellId(tile, index, json, at)
                : TileText.copyId(text, TileText.layout(text, index), json, at);
    }

    private int place(byte[] json, int at, RowTile tile, int index, byte @Nullable [] text) {
        return text == null
                ? speller.spellPlace(tile, index, shows(LAT_BIT), shows(LON_BIT), json, at)
                : TileText.copyPlace(text, TileText.layout(text, index), shows(LAT_BIT), shows(LON_BIT), json, at);
    }

    private static int reading(byte[] json, int at, RowTile tile, int index, byte @Nullable [] text) {
        return text == null
                ? TileText.spellReading(tile, index, json, at)
                : TileText.copyReading(text, TileText.layout(text, index), json, at);
    }

    /** A feature, up to its properties. */
    private int feature(byte[] json, int start, RowTile tile, int index, byte @Nullable [] text) {
        int at = id(json, FEATURE.write(json, start), tile, index, text);
        at = speller.coordinates(tile, index, text, json, JsonText.raw(json, at, GEOMETRY));
        return PROPERTIES.write(json, at);
    }

    private int label(byte[] json, int start, Rows rows, int row, long arrivedNanos) {
        boolean labelled = shows(LABEL_BIT);
        if (rows.labelOrdinal(row) == PREDICTED_ORDINAL) {
            return labelled ? PREDICTED.write(json, start) : start;
        }
        Label label = rows.label(row);
        int at = labelled ? LABELS[label.ordinal()].write(json, start) : start;
        if (label == Label.UNCHECKED && shows(REASON_BIT)) {
            return REASONS[rows.reason(row).ordinal()].write(json, at);
        }
        if (label == Label.VERIFIED_MATCH && labelled) {
            long verifiedForMillis = (rows.verifiedUntilNanos(row) - arrivedNanos) / 1_000_000;
            return JsonText.integer(json, VERIFIED_FOR.write(json, at), verifiedForMillis);
        }
        return at;
    }

    private int probability(byte[] json, int start, float probability) {
        if (!shows(PROBABILITY_BIT)) {
            return start;
        }
        int at = PROBABILITY.write(json, start);
        return Float.isNaN(probability)
                ? NULL.write(json, at)
                : JsonText.chance(json, at, Probabilities.tenThousandths(probability));
    }

    private int estimate(byte[] json, int start, Rows rows, int row) {
        ValueEstimate estimate = Objects.requireNonNullElse(rows.estimate(row), FramedSyntax.NO_ESTIMATE);
        int at = number(json, start, Field.EXPECTED, EXPECTED, estimate.expected());
        at = number(json, at, Field.LOW, LOW, estimate.low());
        return number(json, at, Field.HIGH, HIGH, estimate.high());
    }

    private int number(byte[] json, int start, Field field, Literal name, double number) {
        if (!shows(field.bit())) {
            return start;
        }
        int at = name.write(json, start);
        return Double.isFinite(number) ? JsonText.exact(json, at, number) : NULL.write(json, at);
    }

    private int nameAndAttributes(byte[] json, int start, Rows rows, int row) {
        int at = start;
        if (shows(NAME_BIT)) {
            at = quoted(json, NAME.write(json, at), rows.nameUtf8(row), 0, rows.nameUtf8(row).length);
        }
        if (shows(ATTRIBUTES_BIT)) {
            at = ATTRIBUTES.write(json, at);
            byte[] packed = rows.attributes(row).packed();
            for (int from = 0, written = 0; from < packed.length; written++) {
                int to = from + 1 + Byte.toUnsignedInt(packed[from]);
                at = written == 0 ? at : character(json, at, written % 2 == 0 ? ',' : ':');
                at = quoted(json, at, packed, from + 1, to);
                from = to;
            }
            at = character(json, at, '}');
        }
        return at;
    }

    private static int quoted(byte[] json, int at, byte[] utf8, int from, int to) {
        return character(json, JsonText.escaped(json, character(json, at, '"'), utf8, from, to), '"');
    }
}
