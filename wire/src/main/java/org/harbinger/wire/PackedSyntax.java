package org.harbinger.wire;

import java.nio.ByteBuffer;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Probabilities;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of an answer, in both directions. It has only the fields asked for, as exactly as JSON does. Places
 * and times are 32-bit offsets from those in the head, unless a row is <em>wide</em>. wire/README.md gives the layout.
 */
final class PackedSyntax extends FramedSyntax {
    /** "HBP" and the version, 1. */
    private static final int MAGIC = 'H' | 'B' << 8 | 'P' << 16 | 1 << 24;

    private static final int REASON_MASK = 0b111;
    private static final int ASLEEP = 0x20;
    private static final int WIDE = 0x40;
    private static final int NO_PROBABILITY = 0xFFFF;
    private static final int MIN_ROW_BYTES = 3;
    private static final int MAX_ROW_BYTES = 96 + Names.MAX_ID_BYTES + MAX_TEXTS_BYTES;

    private final Projection shown;
    private final long baseLat;
    private final long baseLon;
    private final long baseMillis;

    PackedSyntax(Query query, Answer answer) {
        this(
                query,
                query.projection(),
                answer.rows().size() == 0 ? 0 : billionths(answer.rows().lat(0)),
                answer.rows().size() == 0 ? 0 : billionths(answer.rows().lon(0)),
                answer.sentAtMillis());
    }

    private PackedSyntax(@Nullable Query query, Projection shown, long baseLat, long baseLon, long baseMillis) {
        super(query);
        this.shown = shown;
        this.baseLat = baseLat;
        this.baseLon = baseLon;
        this.baseMillis = baseMillis;
    }

    private static long billionths(double degrees) {
        return (long) Math.rint(degrees * 1e9);
    }

    @Override
    public void open(Bytes out, int rowCount) {
        out.reserve(64);
        out.putInt(MAGIC);
        out.putInt(shown.fieldBits());
        out.putLong(baseLat);
        out.putLong(baseLon);
        out.putLong(baseMillis);
        out.putInt(rowCount);
    }

    @Override
    void rejected(Bytes out, Rows rows, int row) {
        startRow(out, rows, row, Label.REJECTED.ordinal());
        putExtras(out, shown, rows, row);
    }

    @Override
    void candidate(Bytes out, Rows rows, int row, long verifiedForMillis) {
        boolean hasReading = shown.has(Field.READING) && rows.seq(row) != 0;
        long lat = billionths(rows.lat(row)) - baseLat;
        long lon = billionths(rows.lon(row)) - baseLon;
        long millis = rows.takenAtMillis(row) - baseMillis;
        double value = rows.value(row);
        long tenThousandths = (long) Math.rint(value * 1e4);
        boolean wide = !fits(lat)
                || !fits(lon)
                || (hasReading
                        && !(fits(millis)
                                && fits(rows.seq(row))
                                && fits(tenThousandths)
                                && tenThousandths / 1e4 == value));
        int reason = reasonBits(rows.reason(row)) | (rows.reason(row) == Reason.ASLEEP ? ASLEEP : 0);
        startRow(
                out,
                rows,
                row,
                rows.label(row).ordinal() | reason | (hasReading ? HAS_READING : 0) | (wide ? WIDE : 0));
        if (shown.has(Field.AGE_S)) {
            out.putInt(rows.ageSeconds(row));
        }
        if (shown.has(Field.LAT)) {
            put(out, lat, wide);
        }
        if (shown.has(Field.LON)) {
            put(out, lon, wide);
        }
        if (shown.has(Field.DISTANCE_M)) {
            out.putInt(Float.floatToRawIntBits((float) rows.distanceMeters(row)));
        }
        if (hasReading) {
            put(out, wide ? Double.doubleToRawLongBits(value) : tenThousandths, wide);
            put(out, rows.seq(row), wide);
            put(out, millis, wide);
        }
        if (rows.label(row) == Label.VERIFIED_MATCH) {
            out.putInt((int) verifiedForMillis);
        }
        if (shown.has(Field.NAME)) {
            putText(out, rows.nameUtf8(row));
        }
        if (shown.has(Field.ATTRIBUTES)) {
            putText(out, rows.attributes(row).packed());
        }
        putExtras(out, shown, rows, row);
    }

    private void startRow(Bytes out, Rows rows, int row, int flags) {
        out.reserve(MAX_ROW_BYTES);
        out.putByte(flags);
        int idEnd = rows.copyId(row, out.array(), out.size() + 1);
        out.putByte(idEnd - (out.size() + 1));
        out.resize(idEnd);
        if (shown.has(Field.PROBABILITY)) {
            float probability = rows.probability(row);
            out.putShort(Float.isNaN(probability) ? NO_PROBABILITY : Probabilities.tenThousandths(probability));
        }
    }

    private static boolean fits(long number) {
        return number == (int) number;
    }

    private static void put(Bytes out, long number, boolean wide) {
        if (wide) {
            out.putLong(number);
        } else {
            out.putInt((int) number);
        }
    }

    static Answer decode(byte[] bytes, int length, long sentNanos) throws MalformedAnswerException {
        return decode(bytes, length, MAGIC, sentNanos, in -> {
            PackedSyntax syntax =
                    new PackedSyntax(null, new Projection(in.getInt(), true), in.getLong(), in.getLong(), in.getLong());
            int rowCount = readCount(in, MIN_ROW_BYTES);
            Rows rows = new Rows(rowCount);
            for (int i = 0; i < rowCount; i++) {
                syntax.readRow(bytes, in, rows, sentNanos);
                getExtras(in, syntax.shown, rows, i);
            }
            return readSummary(in, rows);
        });
    }

    private void readRow(byte[] bytes, ByteBuffer in, Rows rows, long sentNanos) {
        int flags = in.get();
        int idStart = in.position() + 1;
        int idEnd = idStart + Byte.toUnsignedInt(in.get());
        in.position(idEnd);
        int probability = shown.has(Field.PROBABILITY) ? in.getChar() : NO_PROBABILITY;
        Label label = LABELS[flags & LABEL_MASK];
        int row =
                rows.add(bytes, idStart, idEnd, label, probability == NO_PROBABILITY ? Float.NaN : probability / 1e4f);
        if (label == Label.REJECTED) {
            return;
        }
        boolean wide = (flags & WIDE) != 0;
        Reason reason = (flags & ASLEEP) != 0 ? Reason.ASLEEP : REASONS[(flags >> REASON_SHIFT) & REASON_MASK];
        rows.setReason(row, reason);
        rows.setAgeSeconds(row, shown.has(Field.AGE_S) ? in.getInt() : Rows.NO_AGE);
        rows.setPlace(
                row,
                shown.has(Field.LAT) ? (baseLat + get(in, wide)) / 1e9 : Double.NaN,
                shown.has(Field.LON) ? (baseLon + get(in, wide)) / 1e9 : Double.NaN,
                shown.has(Field.DISTANCE_M) ? in.getFloat() : Double.NaN);
        if ((flags & HAS_READING) != 0) {
            rows.setReading(row, wide ? in.getDouble() : in.getInt() / 1e4, get(in, wide), baseMillis + get(in, wide));
        }
        if (label == Label.VERIFIED_MATCH) {
            rows.setVerifiedUntilNanos(row, AnswerDecoder.verifiedUntilNanos(sentNanos, in.getInt()));
        }
        if (shown.hasTexts()) {
            rows.setTexts(row, getText(in, Field.NAME), Attributes.ofPacked(getText(in, Field.ATTRIBUTES)));
        }
    }

    private static long get(ByteBuffer in, boolean wide) {
        return wide ? in.getLong() : in.getInt();
    }

    private byte[] getText(ByteBuffer in, Field field) {
        return shown.has(field) ? getText(in) : new byte[0];
    }
}
