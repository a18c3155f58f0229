package org.harbinger.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable array that answers are encoded into. Not thread-safe.
 *
 * <p>The {@code put} methods do not grow it: an encoder calls {@link #reserve} once for a whole row. Numbers are
 * little-endian.
 */
public final class Bytes {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** What an encoder may reserve beyond what it writes: a batch of the longest rows, and a summary. */
    private static final int SPARE_BYTES = 128 << 10;

    private byte[] array;
    private int size;

    public Bytes() {
        array = new byte[4096];
    }

    /** One that need not grow while so much is encoded into it. It takes {@link #heapBytesFor} that much. */
    Bytes(long mostBytes) {
        array = new byte[Math.toIntExact(heapBytesFor(mostBytes))];
    }

    static long heapBytesFor(long mostBytes) {
        return mostBytes + SPARE_BYTES;
    }

    /** The backing array, valid up to {@link #size} until the next {@link #reserve}. */
    public byte[] array() {
        return array;
    }

    public int size() {
        return size;
    }

    /** Drops everything after the first {@code newSize} bytes, or takes in what was written to the array up to there. */
    public void resize(int newSize) {
        size = newSize;
    }

    void reserve(int more) {
        if (array.length - size < more) {
            array = Arrays.copyOf(array, Math.max(array.length * 2, size + more));
        }
    }

    private int skip(int count) {
        size += count;
        return size - count;
    }

    void putByte(int value) {
        array[size++] = (byte) value;
    }

    void put(byte[] bytes) {
        System.arraycopy(bytes, 0, array, skip(bytes.length), bytes.length);
    }

    /** Unlike the {@code put} methods, it makes room. */
    void append(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        reserve(utf8.length);
        put(utf8);
    }

    void putShort(int value) {
        putByte(value);
        putByte(value >> Byte.SIZE);
    }

    void putInt(int value) {
        INTS.set(array, skip(Integer.BYTES), value);
    }

    void putLong(long value) {
        LONGS.set(array, skip(Long.BYTES), value);
    }

    void putDouble(double value) {
        putLong(Double.doubleToRawLongBits(value));
    }
}
