package org.harbinger.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.harbinger.api.RowCells;

/**
 * How a table's sensors lie in memory. One thread writes; any thread may read.
 *
 * <p>What a query needs of a sensor is one cache line of {@code hot}, guarded by a sequence lock. The rest is in columns
 * that are as narrow as their values allow.
 */
record Columns(
        long[] hot,
        NarrowColumn version,
        NarrowColumn lastSeq,
        NarrowColumn placedChange,
        NarrowColumn capacity,
        NarrowColumn gateway) {
    /** The lock's count in the high half; misses, flags and budget in the low. */
    static final int STATE = 0;

    static final int SENT_TICK = 1;
    static final int FULL_AT = 2;
    static final int LAT = RowCells.LAT;
    static final int LON = RowCells.LON;
    static final int VALUE = RowCells.VALUE;
    static final int SEQ = RowCells.SEQ;
    static final int TAKEN_AT = RowCells.TAKEN_AT;
    static final int STRIDE = RowCells.STRIDE;

    private static final long LOCK_UNIT = 1L << 32;
    private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

    Columns(int slots) {
        this(
                new long[slots * STRIDE],
                new NarrowColumn(slots),
                new NarrowColumn(slots),
                new NarrowColumn(slots),
                new NarrowColumn(slots),
                new NarrowColumn(slots));
    }

    /** How many slots there is room for. */
    int room() {
        return hot.length / STRIDE;
    }

    /** A copy with room for this many slots. */
    Columns resized(int slots) {
        return new Columns(
                Arrays.copyOf(hot, slots * STRIDE),
                version.copy(),
                lastSeq.copy(),
                placedChange.copy(),
                capacity.copy(),
                gateway.copy());
    }

    /** Fills a new slot with its place and no reading. */
    void place(int slot, double lat, double lon, long change) {
        placedChange.set(slot, change);
        lastSeq.set(slot, 0);
        hot[slot * STRIDE + LAT] = Double.doubleToRawLongBits(lat);
        hot[slot * STRIDE + LON] = Double.doubleToRawLongBits(lon);
        hot[slot * STRIDE + VALUE] = Double.doubleToRawLongBits(Double.NaN);
    }

    void setReading(int slot, double value, long seq, long takenAtMillis, long sentTickMillis) {
        int at = slot * STRIDE;
        long state = hot[at + STATE];
        CELL.setOpaque(hot, at + STATE, state + LOCK_UNIT);
        VarHandle.storeStoreFence();
        hot[at + VALUE] = Double.doubleToRawLongBits(value);
        hot[at + SEQ] = seq;
        hot[at + TAKEN_AT] = takenAtMillis;
        hot[at + SENT_TICK] = sentTickMillis;
        CELL.setRelease(hot, at + STATE, state + 2 * LOCK_UNIT);
    }

    void setFullAtMillis(int slot, long tickMillis) {
        CELL.setOpaque(hot, slot * STRIDE + FULL_AT, tickMillis);
    }

    void setBits(int slot, int mask, int bits) {
        CELL.setRelease(hot, slot * STRIDE + STATE, (hot[slot * STRIDE + STATE] & ~(long) mask) | bits);
    }

    /** One word of a slot's line, without the lock. */
    long word(int slot, int field) {
        return hot[slot * STRIDE + field];
    }

    double lat(int slot) {
        return Double.longBitsToDouble(word(slot, LAT));
    }

    double lon(int slot) {
        return Double.longBitsToDouble(word(slot, LON));
    }

    /** A reader that sees a removal also sees what was written before it. */
    boolean isRemoved(int slot) {
        return ((long) CELL.getAcquire(hot, slot * STRIDE + STATE) & SensorTable.REMOVED) != 0;
    }

    /** Copies a slot's line under its lock, to the {@code line}th place in an array. All but its ledger is as of one moment. */
    void copyLine(int slot, long[] out, int line) {
        while (!tryToCopy(slot * STRIDE, out, line * STRIDE)) {
            Thread.onSpinWait();
        }
    }

    /** False if the line was being written. */
    private boolean tryToCopy(int at, long[] out, int copy) {
        long state = (long) CELL.getAcquire(hot, at + STATE);
        System.arraycopy(hot, at, out, copy, STRIDE);
        out[copy + STATE] = state;
        VarHandle.loadLoadFence();
        return (state & LOCK_UNIT) == 0 && state == (long) CELL.getOpaque(hot, at + STATE);
    }
}
