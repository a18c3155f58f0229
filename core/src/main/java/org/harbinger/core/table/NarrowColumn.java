package org.harbinger.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A column of longs that takes only as many bytes a value as its largest needs: 1, 2, 4 or 8. Most of a sensor's numbers,
 * such as its version, could be huge and are nearly always tiny. One thread writes; any may read what it has published.
 */
public final class NarrowColumn {
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Each value takes {@code 1 << shift} bytes. */
    private record Cells(byte[] bytes, int shift) {
        int length() {
            return bytes.length >> shift;
        }

        long get(int row) {
            return switch (shift) {
                case 0 -> Byte.toUnsignedLong(bytes[row]);
                case 1 -> (char) CHARS.get(bytes, row << 1);
                case 2 -> Integer.toUnsignedLong((int) INTS.get(bytes, row << 2));
                default -> (long) LONGS.get(bytes, row << 3);
            };
        }

        void set(int row, long value) {
            switch (shift) {
                case 0 -> bytes[row] = (byte) value;
                case 1 -> CHARS.set(bytes, row << 1, (char) value);
                case 2 -> INTS.set(bytes, row << 2, (int) value);
                default -> LONGS.set(bytes, row << 3, value);
            }
        }
    }

    private volatile Cells cells;

    /** Every row starts as 0. */
    public NarrowColumn(int expectedRows) {
        this(new Cells(new byte[expectedRows], 0));
    }

    private NarrowColumn(Cells cells) {
        this.cells = cells;
    }

    /** The row must have been set. */
    public long get(int row) {
        return cells.get(row);
    }

    /** Makes room for the row, and for the value, as needed. */
    public void set(int row, long value) {
        Cells current = cells;
        if (row >= current.length()) {
            int length = row + Math.max(16, row / 16);
            current = new Cells(Arrays.copyOf(current.bytes, length << current.shift), current.shift);
            cells = current;
        }
        int shift = value >>> 8 == 0 ? 0 : value >>> 16 == 0 ? 1 : value >>> 32 == 0 ? 2 : 3;
        if (shift > current.shift) {
            Cells wider = new Cells(new byte[current.length() << shift], shift);
            for (int other = 0; other < current.length(); other++) {
                wider.set(other, current.get(other));
            }
            current = wider;
            cells = current;
        }
        current.set(row, value);
    }

    /** A copy that later writes to this column do not change. */
    public NarrowColumn copy() {
        Cells current = cells;
        return new NarrowColumn(new Cells(current.bytes.clone(), current.shift));
    }
}
