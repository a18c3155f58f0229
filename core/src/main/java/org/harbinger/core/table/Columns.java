package org.harbinger.core.table;

import static org.harbinger.core.table.Lines.EVIDENCE;
import static org.harbinger.core.table.Lines.LAT;
import static org.harbinger.core.table.Lines.LON;
import static org.harbinger.core.table.Lines.SENT_TICK;
import static org.harbinger.core.table.Lines.SEQ;
import static org.harbinger.core.table.Lines.STATE;
import static org.harbinger.core.table.Lines.STRIDE;
import static org.harbinger.core.table.Lines.TAKEN_AT;
import static org.harbinger.core.table.Lines.VALUE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * How a table's sensors lie in memory. One thread writes; any thread may read.
 *
 * <p>What a query needs of a sensor is one of the {@link Lines}. The rest is in columns that are as narrow as their values allow.
 */
record Columns(
        long[] lines,
        long[] fullAtMillis,
        NarrowColumn version,
        NarrowColumn lastSeq,
        NarrowColumn placedChange,
        NarrowColumn capacity,
        NarrowColumn gateway) {
    private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

    Columns(int slots) {
        this(
                new long[slots * STRIDE],
                new long[slots],
                new NarrowColumn(slots),
                new NarrowColumn(slots),
                new NarrowColumn(slots),
                new NarrowColumn(slots),
                new NarrowColumn(slots));
    }

    /** How many slots there is room for. */
    int room() {
        return lines.length / STRIDE;
    }

    /** A copy with room for this many slots. */
    Columns resized(int slots) {
        return new Columns(
                Arrays.copyOf(lines, slots * STRIDE),
                Arrays.copyOf(fullAtMillis, slots),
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
        lines[slot * STRIDE + LAT] = Double.doubleToRawLongBits(lat);
        lines[slot * STRIDE + LON] = Double.doubleToRawLongBits(lon);
        lines[slot * STRIDE + VALUE] = Double.doubleToRawLongBits(Double.NaN);
    }

    void setReading(int slot, double value, long seq, long takenAtMillis, long sentTickMillis) {
        int at = slot * STRIDE;
        lines[at + VALUE] = Double.doubleToRawLongBits(value);
        lines[at + SEQ] = seq;
        lines[at + TAKEN_AT] = takenAtMillis;
        lines[at + SENT_TICK] = sentTickMillis;
    }

    void setEvidenceMillis(int slot, long millis) {
        CELL.setRelease(lines, slot * STRIDE + EVIDENCE, millis ^ Lines.NO_EVIDENCE);
    }

    void setFullAtMillis(int slot, long tickMillis) {
        CELL.setOpaque(fullAtMillis, slot, tickMillis);
        CELL.setRelease(lines, slot * STRIDE + STATE, Lines.withFullAt(word(slot, STATE), tickMillis));
    }

    void setBits(int slot, int mask, int bits) {
        CELL.setRelease(
                lines,
                slot * STRIDE + STATE,
                (word(slot, STATE) & ~Integer.toUnsignedLong(mask)) | Integer.toUnsignedLong(bits));
    }

    /** One word of a slot's line. */
    long word(int slot, int field) {
        return lines[slot * STRIDE + field];
    }

    double lat(int slot) {
        return Double.longBitsToDouble(word(slot, LAT));
    }

    double lon(int slot) {
        return Double.longBitsToDouble(word(slot, LON));
    }

    /** A reader that sees a removal also sees what was written before it. */
    boolean isRemoved(int slot) {
        return ((long) CELL.getAcquire(lines, slot * STRIDE + STATE) & SensorTable.REMOVED) != 0;
    }
}
