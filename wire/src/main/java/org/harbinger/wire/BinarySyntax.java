package org.harbinger.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/** The binary form of an answer, in both directions. wire/README.md gives the layout. */
final class BinarySyntax extends FramedSyntax {
    private static final int VERSION_AT = 3;
    private static final int PLAIN = 1;

    /** The version whose candidates have their name and attributes. It is sent only when those are asked for. */
    private static final int WITH_TEXTS = 2;

    /** The version whose head has the projection's bits. It is sent only when rows have estimates, or rejected rows have places. */
    private static final int WITH_EXTRAS = 3;

    private static final int REASON_MASK = 0b1_1111;
    private static final int MIN_ROW_BYTES = 7;
    private static final int MAX_ROW_BYTES = 64 + Names.MAX_ID_BYTES;

    /** The age of each candidate, in the order written. They follow the summary, where older readers do not look. */
    private final Bytes ages = new Bytes();
    /** The tail's rows may be written twice. */
    private final BitSet aged = new BitSet();

    private final Projection shown;

    BinarySyntax(Query query) {
        super(query);
        this.shown = query.projection();
    }

    private static int magic(int version) {
        return 'H' | 'B' << 8 | 'A' << 16 | version << 24;
    }

    @Override
    public void open(Bytes out, int rowCount) {
        out.reserve(3 * Integer.BYTES);
        if (hasExtras(shown)) {
            out.putInt(magic(WITH_EXTRAS));
            out.putInt(shown.fieldBits());
        } else {
            out.putInt(magic(shown.hasTexts() ? WITH_TEXTS : PLAIN));
        }
        out.putInt(rowCount);
    }

    @Override
    void rejected(Bytes out, Rows rows, int row) {
        out.resize(startRow(out, rows, row, Label.REJECTED.ordinal()));
        putExtras(out, shown, rows, row);
    }

    @Override
    void candidate(Bytes out, Rows rows, int row, long verifiedForMillis) {
        if (!aged.get(row)) {
            aged.set(row);
            ages.reserve(Integer.BYTES);
            ages.putInt(rows.ageSeconds(row));
        }
        Label label = rows.label(row);
        boolean hasReading = rows.seq(row) != 0;
        int reason = reasonBits(rows.reason(row));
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
        if (shown.hasTexts()) {
            out.reserve(MAX_TEXTS_BYTES);
            putText(out, shown.has(Field.NAME) ? rows.nameUtf8(row) : new byte[0]);
            putText(out, (shown.has(Field.ATTRIBUTES) ? rows.attributes(row) : Attributes.NONE).packed());
        }
        putExtras(out, shown, rows, row);
    }

    /** Writes what every row has, and returns the position after it. */
    private static int startRow(Bytes out, Rows rows, int row, int flags) {
        out.reserve(MAX_ROW_BYTES);
        byte[] bytes = out.array();
        int at = out.size();
        bytes[at] = (byte) flags;
        int idEnd = rows.copyId(row, bytes, at + 2);
        bytes[at + 1] = (byte) (idEnd - (at + 2));
        return putInt(bytes, idEnd, Float.floatToRawIntBits(rows.probability(row)));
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
        int version = length > VERSION_AT ? Math.max(PLAIN, Math.min(bytes[VERSION_AT], WITH_EXTRAS)) : PLAIN;
        return decode(bytes, length, magic(version), sentNanos, in -> {
            Projection shown = version == WITH_EXTRAS ? new Projection(in.getInt(), true) : Projection.USUAL;
            boolean texts = version == WITH_TEXTS || shown.hasTexts();
            int rowCount = readCount(in, MIN_ROW_BYTES);
            Rows rows = new Rows(rowCount);
            for (int i = 0; i < rowCount; i++) {
                readRow(bytes, in, rows, sentNanos);
                if (texts && rows.label(i) != Label.REJECTED) {
                    rows.setTexts(i, getText(in), Attributes.ofPacked(getText(in)));
                }
                getExtras(in, shown, rows, i);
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
