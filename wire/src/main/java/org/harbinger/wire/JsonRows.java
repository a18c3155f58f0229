package org.harbinger.wire;

import static org.harbinger.wire.JsonMembers.AGE;
import static org.harbinger.wire.JsonMembers.ALONG;
import static org.harbinger.wire.JsonMembers.ATTRIBUTES;
import static org.harbinger.wire.JsonMembers.COORDINATES;
import static org.harbinger.wire.JsonMembers.DISTANCE;
import static org.harbinger.wire.JsonMembers.END;
import static org.harbinger.wire.JsonMembers.EXPECTED;
import static org.harbinger.wire.JsonMembers.FEATURE;
import static org.harbinger.wire.JsonMembers.GEOMETRY;
import static org.harbinger.wire.JsonMembers.HIGH;
import static org.harbinger.wire.JsonMembers.ID;
import static org.harbinger.wire.JsonMembers.LAT;
import static org.harbinger.wire.JsonMembers.LON;
import static org.harbinger.wire.JsonMembers.LOW;
import static org.harbinger.wire.JsonMembers.NAME;
import static org.harbinger.wire.JsonMembers.NULL;
import static org.harbinger.wire.JsonMembers.PROBABILITY;
import static org.harbinger.wire.JsonMembers.PROPERTIES;
import static org.harbinger.wire.JsonMembers.SEQ;
import static org.harbinger.wire.JsonMembers.TAKEN_AT;
import static org.harbinger.wire.JsonMembers.VALUE;
import static org.harbinger.wire.JsonMembers.VERIFIED_FOR;
import static org.harbinger.wire.JsonText.character;

import java.util.Objects;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Probabilities;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.jspecify.annotations.Nullable;

/**
 * Writes one answer's rows as JSON objects or GeoJSON features, each with a comma after it. It leaves most to {@link UsualRows}, and writes
 * the others a number at a time.
 */
final class JsonRows {
    private static final int MAX_ROW_BYTES = 896 + 2 * Names.MAX_ID_BYTES * JsonText.MAX_ESCAPE_BYTES;
    private static final int MAX_TEXTS_BYTES =
            512 + (Names.MAX_TEXT_BYTES + Attributes.MAX_BYTES) * JsonText.MAX_ESCAPE_BYTES;

    private static final int ESTIMATE_BITS = Field.EXPECTED.bit() | Field.LOW.bit() | Field.HIGH.bit();
    private static final int TEXT_BITS = Field.NAME.bit() | Field.ATTRIBUTES.bit();

    private static final ThreadLocal<RowDigits> DIGITS = ThreadLocal.withInitial(RowDigits::new);

    private final boolean geo;
    private final int fieldBits;
    private final boolean along;
    private final int mostRowBytes;
    private final UsualRows usual;

    private @Nullable Rows checked;
    private boolean plain;
    private @Nullable RowDeflater deflater;

    JsonRows(boolean geo, Query query) {
        Projection shown = query.projection();
        this.along = query.area().measuresAlong();
        this.geo = geo;
        this.fieldBits = shown.fieldBits();
        this.mostRowBytes = MAX_ROW_BYTES + (shown.hasTexts() ? MAX_TEXTS_BYTES : 0);
        this.usual = new UsualRows(geo, along, fieldBits);
    }

    private boolean shows(int bits) {
        return (fieldBits & bits) != 0;
    }

    private boolean shows(Field field) {
        return shows(field.bit());
    }

    /** From now on, and until it is given null, it also compresses the rows that it writes into a block of the same text. */
    void compressInto(@Nullable DeflateBlock block) {
        deflater = block == null ? null : new RowDeflater(block, usual);
    }

    /** Writes one row with all that a candidate has, whatever its label, and with no comma after it. */
    void whole(Bytes out, Rows rows, int row, long arrivedNanos) {
        candidates(out, rows, new int[] {row}, 0, 1, Integer.MAX_VALUE, arrivedNanos);
        out.resize(out.size() - 1);
    }

    /** See {@link AnswerSyntax#rejected}. */
    int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes) {
        if (shows(Field.PROBABILITY) && !shows(ESTIMATE_BITS | Projection.REJECTED_PLACES) && arePlain(rows)) {
            int[] starts = DIGITS.get().starts;
            int next = UsualRows.rejected(out, rows, order, from, from + reserve(out, to - from, untilBytes), starts);
            if (deflater != null) {
                deflater.rejected(out, starts, rows.cells(), order, from, next - from);
            }
            if (next > from) {
                return next;
            }
        }
        rejected(out, rows, order[from]);
        return from + 1;
    }

    /** See {@link AnswerSyntax#candidates}. */
    int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos) {
        if (!arePlain(rows)) {
            candidate(out, rows, order[from], arrivedNanos);
            return from + 1;
        }
        int count = reserve(out, to - from, untilBytes);
        RowDigits digits = DIGITS.get();
        digits.convert(rows, order, from, count, fieldBits);
        long unfinished = shows(ESTIMATE_BITS | TEXT_BITS) ? ~digits.unusual : digits.wideReadings;
        int n = 0;
        do {
            if ((digits.unusual >>> n & 1) != 0) {
                candidate(out, rows, order[from + n++], arrivedNanos);
                continue;
            }
            // A run stops before an unusual row, and after an unfinished one.
            int run = Math.min(
                    Long.numberOfTrailingZeros(digits.unusual >>> n), Long.numberOfTrailingZeros(unfinished >>> n) + 1);
            int end = Math.min(count, n + run);
            out.reserve((end - n) * UsualRows.MOST_ROW_BYTES);
            out.resize(usual.candidates(out.array(), out.size(), digits, rows.idText(), n, end));
            n = end;
            if ((unfinished >>> (n - 1) & 1) != 0) {
                out.resize(out.size() - END.length() - (geo ? 1 : 0));
                finish(out, rows, order[from + n - 1], (digits.wideReadings >>> (n - 1) & 1) != 0);
            }
        } while (n < count && out.size() < untilBytes);
        if (deflater != null && !geo) {
            deflater.candidates(out, digits, n);
        }
        return from + n;
    }

    /** Makes room for a batch of usual rows, which passes {@code untilBytes} by one row at most, and gives its size. */
    private static int reserve(Bytes out, int rowsLeft, int untilBytes) {
        int fitting = 1 + Math.max(0, untilBytes - out.size()) / UsualRows.MOST_ROW_BYTES;
        int count = Math.min(Math.min(rowsLeft, RowDigits.MOST_ROWS), fitting);
        out.reserve(count * UsualRows.MOST_ROW_BYTES);
        return count;
    }

    /** Whether no id needs an escape. One test of all their text costs less than one for each. */
    @SuppressWarnings("ReferenceEquality")
    private boolean arePlain(Rows rows) {
        if (rows != checked) {
            checked = rows;
            plain = JsonText.isPlain(rows.idText(), 0, rows.idEnd(rows.size() - 1));
        }
        return plain;
    }

    /** Writes any rejected row. */
    void rejected(Bytes out, Rows rows, int row) {
        out.reserve(mostRowBytes);
        byte[] json = out.array();
        int at = probability(json, id(json, ID.write(json, out.size()), rows, row), rows.probability(row));
        at = shows(Projection.REJECTED_PLACES) ? place(json, at, rows, row) : at;
        out.resize(END.write(json, estimate(json, at, rows, row)));
    }

    /** Writes any candidate. */
    void candidate(Bytes out, Rows rows, int row, long arrivedNanos) {
        out.reserve(mostRowBytes);
        byte[] json = out.array();
        int at = geo ? feature(json, out.size(), rows, row) : out.size();
        at = usual.label(json, id(json, ID.write(json, at), rows, row), rows.verdict(row));
        if (shows(Field.LABEL) && rows.label(row) == Label.VERIFIED_MATCH) {
            long verifiedForMillis = (rows.verifiedUntilNanos(row) - arrivedNanos) / 1_000_000;
            at = JsonText.integer(json, VERIFIED_FOR.write(json, at), verifiedForMillis);
        }
        at = probability(json, at, rows.probability(row));
        if (shows(Field.AGE_S) && rows.ageSeconds(row) != Rows.NO_AGE) {
            at = JsonText.integer(json, AGE.write(json, at), rows.ageSeconds(row));
        }
        at = geo ? at : place(json, at, rows, row);
        if (shows(Field.DISTANCE_M) && !Double.isNaN(rows.distanceMeters(row))) {
            at = along ? ALONG.write(json, at) : DISTANCE.write(json, at);
            at = JsonText.fourPlaces(json, at, 100 * (long) (rows.distanceMeters(row) * 100));
        }
        out.resize(at);
        finish(out, rows, row, shows(Field.READING) && rows.hasReading(row));
    }

    /** Writes what follows a candidate's distance, or its reading if that has been written. */
    private void finish(Bytes out, Rows rows, int row, boolean withReading) {
        out.reserve(mostRowBytes);
        byte[] json = out.array();
        int at = out.size();
        if (withReading) {
            at = JsonText.exact(json, VALUE.write(json, at), rows.value(row));
            at = JsonText.integer(json, SEQ.write(json, at), rows.seq(row));
            at = character(json, JsonText.time(json, TAKEN_AT.write(json, at), rows.takenAtMillis(row)), '}');
        }
        at = shows(ESTIMATE_BITS) ? estimate(json, at, rows, row) : at;
        at = shows(TEXT_BITS) ? nameAndAttributes(json, at, rows, row) : at;
        out.resize(END.write(json, geo ? character(json, at, '}') : at));
    }

    private int place(byte[] json, int start, Rows rows, int row) {
        int at = shows(Field.LAT) ? degrees(json, LAT.write(json, start), rows.lat(row)) : start;
        return shows(Field.LON) ? degrees(json, LON.write(json, at), rows.lon(row)) : at;
    }

    private static int degrees(byte[] json, int at, double degrees) {
        return JsonText.ninePlaces(json, at, (long) Math.rint(degrees * 1e9));
    }

    /** With its closing quote. */
    private static int id(byte[] json, int at, Rows rows, int row) {
        return character(json, JsonText.escaped(json, at, rows.idText(), rows.idStart(row), rows.idEnd(row)), '"');
    }

    /** A feature, up to its properties. */
    private static int feature(byte[] json, int start, Rows rows, int row) {
        int at = COORDINATES.write(json, GEOMETRY.write(json, id(json, FEATURE.write(json, start), rows, row)));
        at = character(json, degrees(json, at, rows.lon(row)), ',');
        return PROPERTIES.write(json, degrees(json, at, rows.lat(row)));
    }

    private int probability(byte[] json, int start, float probability) {
        if (!shows(Field.PROBABILITY)) {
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
        if (!shows(field)) {
            return start;
        }
        int at = name.write(json, start);
        return Double.isFinite(number) ? JsonText.exact(json, at, number) : NULL.write(json, at);
    }

    private int nameAndAttributes(byte[] json, int start, Rows rows, int row) {
        int at = start;
        if (shows(Field.NAME)) {
            at = quoted(json, NAME.write(json, at), rows.nameUtf8(row), 0, rows.nameUtf8(row).length);
        }
        if (shows(Field.ATTRIBUTES)) {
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
