package org.harbinger.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Rows;

/** The binary form of an answer, in both directions. wire/README.md gives the layout. */
final class BinarySyntax extends FramedSyntax {
    /** "HBA" and the version, 1. */
    private static final int MAGIC = 'H' | 'B' << 8 | 'A' << 16 | 1 << 24;

    private static final int REASON_MASK = 0b1_1111;
    private static final int MIN_ROW_BYTES = 7;
    private static final int MAX_ROW_BYTES = 64 + Names.MAX_ID_BYTES;

    /** The age of each candidate, in the order written. They follow the summary, where older readers do not look. */
    private final Bytes ages = new Bytes();
    /** The tail's rows may be written twice. */
    private final BitSet aged = new BitSet();

    @Override
    public void open(Bytes out, int rowCount) {
        out.reserve(2 * Integer.BYTES);
        out.putInt(MAGIC);
        out.putInt(rowCount);
    }

    @Override
    public void rejected(Bytes out, Rows rows, int row, boolean first) {
        out.resize(startRow(out, rows, row, Label.REJECTED.ordinal()));
    }

    @Override
    public void candidate(Bytes out, Rows rows, int row, long verifiedForMillis, boolean first) {
        if (!aged.get(row)) {
            aged.set(row);
            ages.reserve(Integer.BYTES);
            ages.putInt(rows.ageSeconds(row));
        }
        Label label = rows.label(row);
        boolean hasReading = rows.hasReading(row);
        int reason = rows.reason(row).ordinal() << REASON_SHIFT;
        int at = startRow(out, rows, row, label.ordinal() | reason | (hasReading ? HAS_READING : 0));
        byte[] bytes = out.array();
        at = putLong(bytes, at, Double.doubleToRawLongBits(rows.lat(row)));
        at = putLong(bytes, at, Double.doubleToRawLongBits(rows.lon(row)));
        at = putInt(bytes, at, Float.floatToRawIntBits((float) rows.distanceMeters(row)));
        if (hasReading) {
            at = putLong(bytes, at, Double.doubleToRawLongBits(rows.value(row)));
            at = putLong(bytes, at, rows.seq(row));
            at = putLong(bytes, at, rows.takenAtMillis(row));
        }
        out.resize(label == Label.VERIFIED_MATCH ? putInt(bytes, at, (int) verifiedForMillis) : at);
    }

    /** Writes what every row has, and returns the position after it. */
    private static int startRow(Bytes out, Rows rows, int row, int flags) {
        out.reserve(MAX_ROW_BYTES);
        byte[] bytes = out.array();
        int at = out.size();
        bytes[at] = (byte) flags;
        bytes[at + 1] = (byte) (rows.idEnd(row) - rows.idStart(row));
        return putInt(bytes, rows.copyId(row, bytes, at + 2), Float.floatToRawIntBits(rows.probability(row)));
    }

    private static int putInt(byte[] bytes, int at, int value) {
        Bytes.INTS.set(bytes, at, value);
        return at + Integer.BYTES;
    }

    private static int putLong(byte[] bytes, int at, long value) {
        Bytes.LONGS.set(bytes, at, value);
        return at + Long.BYTES;
    }

    @Override
    void putTrailer(Bytes out) {
        out.reserve(ages.size());
        out.put(Arrays.copyOf(ages.array(), ages.size()));
    }

    static Answer decode(byte[] bytes, int length, long sentNanos) throws MalformedAnswerException {
        return decode(bytes, length, MAGIC, in -> {
            int rowCount = readCount(in, MIN_ROW_BYTES);
            Rows rows = new Rows(rowCount);
            for (int i = 0; i < rowCount; i++) {
                readRow(bytes, in, rows, sentNanos);
            }
            Answer answer = readSummary(in, rows);
            for (int row = 0; row < rowCount && in.hasRemaining(); row++) {
                if (rows.label(row) != Label.REJECTED) {
                    rows.setAgeSeconds(row, in.getInt());
                }
            }
            return answer;
        });
    }

    private static void readRow(byte[] bytes, ByteBuffer in, Rows rows, long sentNanos) {
        int flags = in.get();
        int idStart = in.position() + 1;
        int idEnd = idStart + Byte.toUnsignedInt(in.get());
        in.position(idEnd);
        Label label = LABELS[flags & LABEL_MASK];
        int row = rows.add(bytes, idStart, idEnd, label, in.getFloat());
        if (label == Label.REJECTED) {
            return;
        }
        rows.setReason(row, REASONS[flags >> REASON_SHIFT & REASON_MASK]);
        rows.setPlace(row, in.getDouble(), in.getDouble(), in.getFloat());
        if ((flags & HAS_READING) != 0) {
            rows.setReading(row, in.getDouble(), in.getLong(), in.getLong());
        }
        if (label == Label.VERIFIED_MATCH) {
            rows.setVerifiedUntilNanos(row, AnswerDecoder.verifiedUntilNanos(sentNanos, in.getInt()));
        }
    }
}
