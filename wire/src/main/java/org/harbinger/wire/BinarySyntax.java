package org.harbinger.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;

/** The binary form of an answer, in both directions. docs/api.md gives the layout. */
final class BinarySyntax implements AnswerSyntax {
    /** "HBA" and the version, 1. */
    private static final int MAGIC = 'H' | 'B' << 8 | 'A' << 16 | 1 << 24;

    private static final int LABEL_MASK = 0b11;
    private static final int REASON_SHIFT = 2;
    private static final int REASON_MASK = 0b1_1111;
    private static final int HAS_READING = 0x80;
    private static final int MIN_ROW_BYTES = 7;
    private static final int MAX_ROW_BYTES = 64 + Names.MAX_ID_BYTES;
    private static final Label[] LABELS = Label.values();
    private static final Reason[] REASONS = Reason.values();

    private final CRC32C sentChecksum = new CRC32C();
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
    public void openCandidates(Bytes out) {}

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
    public void sent(Bytes piece) {
        sentChecksum.update(piece.array(), 0, piece.size());
    }

    @Override
    public void close(Bytes out, Answer answer) {
        byte[] cursor = Objects.requireNonNullElse(answer.nextCursor(), "").getBytes(StandardCharsets.UTF_8);
        out.reserve(64
                + ages.size()
                + cursor.length
                + 4 * Double.BYTES * answer.missing().size());
        out.putInt(answer.counts().verifiedMatch());
        out.putInt(answer.counts().predictedMatch());
        out.putInt(answer.counts().unchecked());
        out.putInt(answer.counts().rejected());
        out.putDouble(answer.expectedMatches());
        out.putLong(answer.sentAtMillis());
        out.putByte(answer.complete() ? 1 : 0);
        out.putInt(answer.missing().size());
        for (Area.Box box : answer.missing()) {
            out.putDouble(box.west());
            out.putDouble(box.south());
            out.putDouble(box.east());
            out.putDouble(box.north());
        }
        out.putInt(cursor.length);
        out.put(cursor);
        out.put(Arrays.copyOf(ages.array(), ages.size()));
        // The tail may be encoded again, and a running checksum cannot be wound back. So the last piece has its own.
        int tailBytes = out.size();
        out.putInt(tailBytes);
        out.putInt((int) sentChecksum.getValue() ^ checksum(out.array(), 0, tailBytes));
    }

    private static int checksum(byte[] bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }

    static Answer decode(byte[] bytes, int length, long sentNanos) throws MalformedAnswerException {
        ByteBuffer in = ByteBuffer.wrap(bytes, 0, length).order(ByteOrder.LITTLE_ENDIAN);
        try {
            if (in.getInt() != MAGIC) {
                throw new MalformedAnswerException("it is not version 1 of the binary form");
            }
            int end = length - 2 * Integer.BYTES;
            int tailStart = end - in.getInt(end);
            if ((checksum(bytes, 0, tailStart) ^ checksum(bytes, tailStart, end)) != in.getInt(end + Integer.BYTES)) {
                throw new MalformedAnswerException("its checksum is wrong");
            }
            int rowCount = readCount(in, MIN_ROW_BYTES);
            Rows rows = new Rows(rowCount);
            for (int i = 0; i < rowCount; i++) {
                readRow(in, rows, sentNanos);
            }
            Answer answer = readSummary(in, rows);
            for (int row = 0; row < rowCount && in.position() < end; row++) {
                if (rows.label(row) != Label.REJECTED) {
                    rows.setAgeSeconds(row, in.getInt());
                }
            }
            return answer;
        } catch (BufferUnderflowException | IndexOutOfBoundsException | Refusal e) {
            throw new MalformedAnswerException("it is cut short or damaged", e);
        }
    }

    private static void readRow(ByteBuffer in, Rows rows, long sentNanos) {
        int flags = in.get();
        byte[] id = new byte[Byte.toUnsignedInt(in.get())];
        in.get(id);
        Label label = LABELS[flags & LABEL_MASK];
        int row = rows.add(id, label, in.getFloat());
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

    private static Answer readSummary(ByteBuffer in, Rows rows) {
        Counts counts = new Counts(in.getInt(), in.getInt(), in.getInt(), in.getInt());
        double expectedMatches = in.getDouble();
        long sentAtMillis = in.getLong();
        boolean complete = in.get() != 0;
        List<Area.Box> missing = new ArrayList<>();
        for (int left = readCount(in, 4 * Double.BYTES); left > 0; left--) {
            missing.add(new Area.Box(in.getDouble(), in.getDouble(), in.getDouble(), in.getDouble()));
        }
        byte[] cursor = new byte[readCount(in, 1)];
        in.get(cursor);
        String next = cursor.length == 0 ? null : new String(cursor, StandardCharsets.UTF_8);
        return new Answer(counts, expectedMatches, rows, complete, missing, next, sentAtMillis);
    }

    /** Reads a count that the remaining bytes can hold, so that a bad one allocates nothing. */
    private static int readCount(ByteBuffer in, int minBytesEach) {
        return Objects.checkIndex(in.getInt(), in.remaining() / minBytesEach + 1);
    }
}
