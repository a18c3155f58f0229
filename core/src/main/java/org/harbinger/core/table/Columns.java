package org.harbinger.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * How a table's sensors lie in memory. One thread writes; any thread may read.
 *
 * <p>What a query needs of a sensor is its <em>line</em>: eight words, guarded by a sequence lock. {@code hot} has a column for each
 * word, since a search reads only a few of them and takes the rest from tiles. Other columns are as narrow as their values allow.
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

    static final int LAT = 1;
    static final int LON = 2;
    static final int VALUE = 3;
    static final int SEQ = 4;
    static final int TAKEN_AT = 5;
    static final int SENT_TICK = 6;
    static final int FULL_AT = 7;

    static final int STRIDE = 8;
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

    private int at(int slot, int field) {
        return field * room() + slot;
    }

    /** A copy with room for this many slots. */
    Columns resized(int slots) {
        long[] copy = new long[slots * STRIDE];
        for (int field = 0; field < STRIDE; field++) {
            System.arraycopy(hot, at(0, field), copy, field * slots, Math.min(slots, room()));
        }
        return new Columns(copy, version.copy(), lastSeq.copy(), placedChange.copy(), capacity.copy(), gateway.copy());
    }

    /** Fills a new slot with its place and no reading. */
    void place(int slot, double lat, double lon, long change) {
        placedChange.set(slot, change);
        lastSeq.set(slot, 0);
        hot[at(slot, LAT)] = Double.doubleToRawLongBits(lat);
        hot[at(slot, LON)] = Double.doubleToRawLongBits(lon);
        hot[at(slot, VALUE)] = Double.doubleToRawLongBits(Double.NaN);
    }

    void setReading(int slot, double value, long seq, long takenAtMillis, long sentTickMillis) {
        long state = hot[at(slot, STATE)];
        CELL.setOpaque(hot, at(slot, STATE), state + LOCK_UNIT);
        VarHandle.storeStoreFence();
        hot[at(slot, VALUE)] = Double.doubleToRawLongBits(value);
        hot[at(slot, SEQ)] = seq;
        hot[at(slot, TAKEN_AT)] = takenAtMillis;
        hot[at(slot, SENT_TICK)] = sentTickMillis;
        CELL.setRelease(hot, at(slot, STATE), state + 2 * LOCK_UNIT);
    }

    void setFullAtMillis(int slot, long tickMillis) {
        CELL.setOpaque(hot, at(slot, FULL_AT), tickMillis);
    }

    void setBits(int slot, int mask, int bits) {
        CELL.setRelease(hot, at(slot, STATE), (hot[at(slot, STATE)] & ~(long) mask) | bits);
    }

    /** One word of a slot's line, without the lock. */
    long word(int slot, int field) {
        return hot[at(slot, field)];
    }

    double lat(int slot) {
        return Double.longBitsToDouble(word(slot, LAT));
    }

    double lon(int slot) {
        return Double.longBitsToDouble(word(slot, LON));
    }

    /** A reader that sees a removal also sees what was written before it. */
    boolean isRemoved(int slot) {
        return ((long) CELL.getAcquire(hot, at(slot, STATE)) & SensorTable.REMOVED) != 0;
    }

    /** Copies the lines of some slots. All of a line but its ledger is as of one moment. A frozen or removed slot shows no reading. */
    long[] copyLines(int firstSlot, int count) {
        long[] out = new long[count * STRIDE];
        for (int i = 0; i < count; i++) {
            int copy = i * STRIDE;
            while (!copyLine(firstSlot + i, out, copy)) {
                Thread.onSpinWait();
            }
            if ((out[copy + STATE] & (SensorTable.FROZEN | SensorTable.REMOVED)) != 0) {
                Arrays.fill(out, copy + VALUE, copy + FULL_AT, 0);
            }
        }
        return out;
    }

    /** False if the line was being written. */
    private boolean copyLine(int slot, long[] out, int copy) {
        long state = (long) CELL.getAcquire(hot, at(slot, STATE));
        out[copy + STATE] = state;
        out[copy + SENT_TICK] = hot[at(slot, SENT_TICK)];
        out[copy + FULL_AT] = hot[at(slot, FULL_AT)];
        out[copy + LAT] = hot[at(slot, LAT)];
        out[copy + LON] = hot[at(slot, LON)];
        out[copy + VALUE] = hot[at(slot, VALUE)];
        out[copy + SEQ] = hot[at(slot, SEQ)];
        out[copy + TAKEN_AT] = hot[at(slot, TAKEN_AT)];
        VarHandle.loadLoadFence();
        return (state & LOCK_UNIT) == 0 && state == (long) CELL.getOpaque(hot, at(slot, STATE));
    }
}
