package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.harbinger.api.Attributes;
import org.harbinger.api.Label;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.api.ValueEstimate;

/**
 * Carries rows between servers, exactly. The two share no clock, so a verified row travels with its life counted from a
 * moment of the sender's, and the receiver counts it from one that it knows to be no later.
 */
final class RowCodec {
    /** What is needed of a rejected row. */
    enum Rejected {
        /** All that a candidate has, since a watch compares its reading and its age. */
        WHOLE,
        /** Its place too, since rows will be merged or put in order, or the app asked for it. */
        PLACED,
        /** Its id and probability, as apps get it. */
        LISTED,
        LEFT_OUT
    }

    private static final Label[] LABELS = Label.values();
    private static final Reason[] REASONS = Reason.values();

    // A row's first byte is its label, and then which of its parts follow.
    private static final int LABEL_MASK = 0b11;
    private static final int PLACE = 1 << 2;
    private static final int READING = 1 << 3;
    private static final int TEXTS = 1 << 4;
    private static final int ESTIMATE = 1 << 5;

    /** It is rejected, and yet has all that a candidate has. */
    private static final int WHOLE = 1 << 6;

    /** See {@link Rows#trustedChance}. A server of 0.5.0 neither sets nor reads it, so its rows count as they did there. */
    private static final int DISTRUSTED = 1 << 7;

    private static final int MOST_FIXED_BYTES = 2 + 4 + 3 * 8 + 1 + 4 + 3 * 8 + 8 + 2 * 2;

    private RowCodec() {}

    static ByteString encode(Rows rows, Rejected rejected, long fromNanos) {
        int bytes = Integer.BYTES + rows.size() * MOST_FIXED_BYTES;
        for (int row = 0; row < rows.size(); row++) {
            bytes += rows.idBytes(row) + textBytes(rows, row) + (rows.estimate(row) == null ? 0 : 3 * Double.BYTES);
        }
        ByteBuffer out =
                ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN).position(Integer.BYTES);
        int written = 0;
        for (int row = 0; row < rows.size(); row++) {
            if (rows.label(row) != Label.REJECTED || rejected == Rejected.WHOLE) {
                putCandidate(out, rows, row, fromNanos);
                written++;
            } else if (rejected != Rejected.LEFT_OUT) {
                // The packed form gives every place as an offset from the first.
                putStart(out, rows, row, rejected == Rejected.PLACED || row == 0 ? PLACE : 0);
                written++;
            }
        }
        return UnsafeByteOperations.unsafeWrap(out.putInt(0, written).array(), 0, out.position());
    }

    private static int textBytes(Rows rows, int row) {
        return rows.nameUtf8(row).length + rows.attributes(row).packed().length;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated above, so it starts where its array does.
    private static void putStart(ByteBuffer out, Rows rows, int row, int parts) {
        ValueEstimate estimate = rows.estimate(row);
        out.put((byte) (rows.label(row).ordinal() | parts | (estimate == null ? 0 : ESTIMATE)))
                .put((byte) rows.idBytes(row));
        out.position(rows.copyId(row, out.array(), out.position())).putFloat(rows.probability(row));
        if ((parts & PLACE) != 0) {
            out.putDouble(rows.lat(row)).putDouble(rows.lon(row)).putDouble(rows.distanceMeters(row));
        }
        if (estimate != null) {
            out.putDouble(estimate.expected()).putDouble(estimate.low()).putDouble(estimate.high());
        }
    }

    private static void putCandidate(ByteBuffer out, Rows rows, int row, long fromNanos) {
        int parts = PLACE | (rows.hasReading(row) ? READING : 0) | (textBytes(rows, row) > 0 ? TEXTS : 0);
        putStart(
                out,
                rows,
                row,
                parts | (rows.label(row) == Label.REJECTED ? WHOLE : 0) | (rows.isTrusted(row) ? 0 : DISTRUSTED));
        out.put((byte) rows.reason(row).ordinal()).putInt(rows.ageSeconds(row));
        if ((parts & READING) != 0) {
            out.putDouble(rows.value(row)).putLong(rows.seq(row)).putLong(rows.takenAtMillis(row));
        }
        if ((parts & TEXTS) != 0) {
            putText(out, rows.nameUtf8(row));
            putText(out, rows.attributes(row).packed());
        }
        if (rows.label(row) == Label.VERIFIED_MATCH) {
            out.putLong(rows.verifiedUntilNanos(row) - fromNanos);
        }
    }

    private static void putText(ByteBuffer out, byte[] text) {
        out.putChar((char) text.length).put(text);
    }

    static Rows decode(ByteString encoded, long fromNanos) {
        ByteBuffer in = ByteBuffer.wrap(encoded.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
        int size = in.getInt();
        Rows rows = SpareRows.take(size);
        for (int row = 0; row < size; row++) {
            int parts = in.get();
            Label label = LABELS[parts & LABEL_MASK];
            int idStart = in.position() + 1;
            int idEnd = idStart + Byte.toUnsignedInt(in.get());
            rows.add(in.array(), idStart, idEnd, label, in.position(idEnd).getFloat());
            if ((parts & PLACE) != 0) {
                rows.setPlace(row, in.getDouble(), in.getDouble(), in.getDouble());
            }
            if ((parts & ESTIMATE) != 0) {
                rows.setEstimate(row, new ValueEstimate(in.getDouble(), in.getDouble(), in.getDouble()));
            }
            if (label != Label.REJECTED || (parts & WHOLE) != 0) {
                getCandidate(in, parts, rows, row, fromNanos);
            }
        }
        return rows;
    }

    private static void getCandidate(ByteBuffer in, int parts, Rows rows, int row, long fromNanos) {
        rows.setReason(row, REASONS[in.get()]);
        rows.setAgeSeconds(row, in.getInt());
        if ((parts & DISTRUSTED) == 0) {
            rows.setTrusted(row);
        }
        if ((parts & READING) != 0) {
            rows.setReading(row, in.getDouble(), in.getLong(), in.getLong());
        }
        if ((parts & TEXTS) != 0) {
            rows.setTexts(row, getText(in), Attributes.ofPacked(getText(in)));
        }
        if (rows.label(row) == Label.VERIFIED_MATCH) {
            rows.setVerifiedUntilNanos(row, fromNanos + in.getLong());
        }
    }

    private static byte[] getText(ByteBuffer in) {
        byte[] text = new byte[in.getChar()];
        in.get(text);
        return text;
    }
}
