package org.harbinger.core.table;

import java.lang.invoke.VarHandle;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;

/**
 * Reads a table's sensors one after another, each as of one moment. It serves the slots that were published when it was
 * made, and only for one search: the table may have moved to other arrays since.
 */
public final class RowReader {
    private final Columns columns;
    private final IdColumn ids;
    private int slot;
    private int state;
    private long valueBits;
    private long seq;
    private long takenAtMillis;
    private long sentTickMillis;

    RowReader(Columns columns, IdColumn ids) {
        this.columns = columns;
        this.ids = ids;
    }

    /** Moves to a slot. One that is frozen or removed shows no reading. */
    public void read(int nextSlot) {
        slot = nextSlot;
        long locked;
        do {
            locked = columns.lockedState(nextSlot);
            valueBits = columns.word(nextSlot, Columns.VALUE);
            seq = columns.word(nextSlot, Columns.SEQ);
            takenAtMillis = columns.word(nextSlot, Columns.TAKEN_AT);
            sentTickMillis = columns.word(nextSlot, Columns.SENT_TICK);
            VarHandle.loadLoadFence();
        } while (!columns.isUnchanged(nextSlot, locked));
        state = (int) locked;
        if (has(SensorTable.FROZEN | SensorTable.REMOVED)) {
            valueBits = 0;
            seq = 0;
            takenAtMillis = 0;
            sentTickMillis = 0;
        }
    }

    public boolean has(int flags) {
        return (state & flags) != 0;
    }

    public int misses() {
        return state & SensorTable.MISSES_MASK;
    }

    public double value() {
        return Double.longBitsToDouble(valueBits);
    }

    public long takenAtMillis() {
        return takenAtMillis;
    }

    public long sentTickMillis() {
        return sentTickMillis;
    }

    /** Appends a row with the id, the place and the reading, and gives its index. */
    public int addTo(Rows rows, Label label, float probability, double distanceMeters) {
        int row = ids.addRow(slot, rows, label, probability);
        rows.setPlace(row, columns.lat(slot), columns.lon(slot), distanceMeters);
        rows.setReading(row, value(), seq, takenAtMillis);
        return row;
    }
}
