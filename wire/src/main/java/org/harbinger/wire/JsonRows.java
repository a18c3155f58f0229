package org.harbinger.wire;

import static org.harbinger.wire.JsonText.ascii;
import static org.harbinger.wire.JsonText.character;
import static org.harbinger.wire.RowDigits.TOO_WIDE;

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
import org.harbinger.api.RowCells;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;

/**
 * Writes one answer's rows as JSON objects or GeoJSON features, each with a comma after it. A candidate's numbers come from
 * {@link RowDigits}, and the few that are too wide for that are written one by one.
 */
final class JsonRows {
    private static final int MAX_ROW_BYTES = 896 + 2 * Names.MAX_ID_BYTES * JsonText.MAX_ESCAPE_BYTES;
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
    private static final Literal LAT = Literal.of(",\"lat\":");
    private static final Literal LON = Literal.of(",\"lon\":");
    private static final Literal VALUE = Literal.of(",\"reading\":{\"value\":");
    private static final Literal SEQ = Literal.of(",\"seq\":");
    private static final Literal TAKEN_AT = Literal.of(",\"taken_at\":");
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

    private static final ThreadLocal<RowDigits> DIGITS = ThreadLocal.withInitial(RowDigits::new);

    private final boolean geo;
    private final int fieldBits;
    private final boolean along;
    private final int mostRowBytes;

    /** How much of {@link #checked}'s id text is known to need no escapes. One test of it all costs less than one for each id. */
    private int plainIdBytes;

    private @Nullable Rows checked;

    JsonRows(boolean geo, Query query) {
        Projection shown = query.projection();
        this.along = query.area().measuresAlong();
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
        long[] cells = rows.cells();
        byte[] ids = checkedIds(rows);
        int lastStart = Math.min(untilBytes - 1, json.length - mostRowBytes);
        int at = out.size();
        int next = from;
        for (; next < to && at <= lastStart; next++) {
            int row = order[next];
            at = id(json, ID.write(json, at), ids, cells, row);
            at = probability(json, at, RowCells.probability(cells, row));
            at = END.write(
                    json,
                    shows(ESTIMATE_BITS | Projection.REJECTED_PLACES) ? placeAndEstimate(json, at, rows, row) : at);
        }
        out.resize(at);
        return next;
    }

    /** The members that a rejected row has only when they are named. */
    private int placeAndEstimate(byte[] json, int start, Rows rows, int row) {
        int at = start;
        if (shows(Projection.REJECTED_PLACES)) {
            at = shows(LAT_BIT) ? degrees(json, LAT.write(json, at), rows.lat(row)) : at;
            at = shows(LON_BIT) ? degrees(json, LON.write(json, at), rows.lon(row)) : at;
        }
        return estimate(json, at, rows, row);
    }

    /** See {@link AnswerSyntax#candidates}. */
    int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos) {
        out.reserve(mostRowBytes);
        byte[] json = out.array();
        long[] cells = rows.cells();
        byte[] ids = checkedIds(rows);
        int lastStart = Math.min(untilBytes - 1, json.length - mostRowBytes);
        int at = out.size();
        int next = from;
        RowDigits digits = DIGITS.get();
        while (next < to && at <= lastStart) {
            int count = Math.min(RowDigits.MOST_ROWS, to - next);
            digits.convert(cells, order, next, count, fieldBits | (geo ? RowDigits.PLACE_BITS : 0));
            for (int n = 0; n < count && at <= lastStart; n++) {
                int row = order[next++];
                at = geo ? feature(json, at, rows, row, digits, n) : at;
                at = label(json, id(json, ID.write(json, at), ids, cells, row), rows, row, arrivedNanos);
                at = numbers(json, at, rows, row, digits, n);
                at = shows(ESTIMATE_BITS) ? estimate(json, at, rows, row) : at;
                at = shows(NAME_BIT | ATTRIBUTES_BIT) ? nameAndAttributes(json, at, rows, row) : at;
                at = END.write(json, geo ? character(json, at, '}') : at);
            }
        }
        out.resize(at);
        return next;
    }

    /** The members from the probability to the reading, for the row that is {@code n}th in its batch. */
    private int numbers(byte[] json, int start, Rows rows, int row, RowDigits digits, int n) {
        long[] words = digits.words;
        int first = n * RowDigits.WORDS;
        int at = forecast(json, start, rows, row, words, first);
        if (!geo && shows(LAT_BIT)) {
            at = lat(json, LAT.write(json, at), rows, row, digits.lats, words[first + RowDigits.LAT]);
        }
        if (!geo && shows(LON_BIT)) {
            at = lon(json, LON.write(json, at), rows, row, digits.lons, words[first + RowDigits.LON]);
        }
        at = shows(DISTANCE_M_BIT) ? distance(json, at, rows, row, words[first + RowDigits.DISTANCE]) : at;
        return shows(READING_BIT) ? reading(json, at, rows, row, words, first, digits.day) : at;
    }

    private int forecast(byte[] json, int start, Rows rows, int row, long[] words, int first) {
        long probability = words[first + RowDigits.PROBABILITY];
        int at = shows(PROBABILITY_BIT) && isFraction(probability)
                ? JsonText.fraction(json, PROBABILITY.write(json, start), probability, JsonText.CHANCE)
                : probability(json, start, rows.probability(row));
        if (!shows(AGE_S_BIT)) {
            return at;
        }
        long age = words[first + RowDigits.AGE];
        if (age != TOO_WIDE) {
            return JsonText.whole(json, AGE.write(json, at), age);
        }
        return rows.ageSeconds(row) == Rows.NO_AGE
                ? at
                : JsonText.integer(json, AGE.write(json, at), rows.ageSeconds(row));
    }

    private static boolean isFraction(long word) {
        return word != 0 && word != TOO_WIDE;
    }

    private static int lat(byte[] json, int at, Rows rows, int row, Degrees stem, long word) {
        return isFraction(word) ? stem.write(json, at, word) : degrees(json, at, rows.lat(row));
    }

    private static int lon(byte[] json, int at, Rows rows, int row, Degrees stem, long word) {
        return isFraction(word) ? stem.write(json, at, word) : degrees(json, at, rows.lon(row));
    }

    private static int degrees(byte[] json, int at, double degrees) {
        return JsonText.ninePlaces(json, at, (long) Math.rint(degrees * 1e9));
    }

    private int distance(byte[] json, int start, Rows rows, int row, long word) {
        if (word == TOO_WIDE && Double.isNaN(rows.distanceMeters(row))) {
            return start;
        }
        int at = along ? ALONG.write(json, start) : DISTANCE.write(json, start);
        return word == TOO_WIDE
                ? JsonText.fourPlaces(json, at, 100 * (long) (rows.distanceMeters(row) * 100))
                : JsonText.decimal(json, at, word, JsonText.TWO_PLACES);
    }

    @SuppressWarnings("ReferenceEquality")
    private byte[] checkedIds(Rows rows) {
        if (rows != checked && rows.size() > 0) {
            checked = rows;
            int bytes = rows.idEnd(rows.size() - 1);
            plainIdBytes = JsonText.isPlain(rows.idText(), 0, bytes) ? bytes : 0;
        }
        return rows.idText();
    }

    /** With its closing quote. */
    private int id(byte[] json, int at, byte[] ids, long[] cells, int row) {
        int from = RowCells.idStart(cells, row);
        int to = RowCells.idEnd(cells, row);
        return character(
                json,
                to <= plainIdBytes
                        ? JsonText.plain(json, at, ids, from, to)
                        : JsonText.escaped(json, at, ids, from, to),
                '"');
    }

    private static int reading(byte[] json, int start, Rows rows, int row, long[] words, int first, JsonText.Day day) {
        long seq = words[first + RowDigits.SEQ];
        if (seq == 0) {
            return start;
        }
        int at = VALUE.write(json, start);
        long value = words[first + RowDigits.VALUE];
        at = value == TOO_WIDE
                ? JsonText.exact(json, at, rows.value(row))
                : JsonText.decimal(json, at, value, JsonText.FOUR_PLACES);
        at = SEQ.write(json, at);
        at = seq == TOO_WIDE ? JsonText.integer(json, at, rows.seq(row)) : JsonText.whole(json, at, seq);
        at = TAKEN_AT.write(json, at);
        long clock = words[first + RowDigits.CLOCK];
        at = clock == TOO_WIDE
                ? JsonText.time(json, at, rows.takenAtMillis(row))
                : day.write(json, at, clock, words[first + RowDigits.MILLIS]);
        return character(json, at, '}');
    }

    /** A feature, up to its properties. */
    private int feature(byte[] json, int start, Rows rows, int row, RowDigits digits, int n) {
        int at = JsonText.raw(json, id(json, FEATURE.write(json, start), rows.idText(), rows.cells(), row), GEOMETRY);
        at = lon(json, at, rows, row, digits.lons, digits.words[n * RowDigits.WORDS + RowDigits.LON]);
        at = character(json, at, ',');
        at = lat(json, at, rows, row, digits.lats, digits.words[n * RowDigits.WORDS + RowDigits.LAT]);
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
