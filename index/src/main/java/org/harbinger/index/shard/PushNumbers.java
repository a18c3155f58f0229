package org.harbinger.index.shard;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.core.table.SensorTable;

/**
 * The sequence numbers that pushes have taken since each sensor's last charge, and the sensors whose newest value is waiting for one.
 * {@link Pushes} has the rules. For one thread.
 */
final class PushNumbers {
    private final SensorTable table;
    private final NarrowColumn taken;
    /** The slots with {@link SensorTable#PUSH_WAITING}, so that the leader need not scan for them. */
    private final BitSet waiting;

    PushNumbers(SensorTable table, int expectedSlots) {
        this(table, new NarrowColumn(expectedSlots), new BitSet());
    }

    private PushNumbers(SensorTable table, NarrowColumn taken, BitSet waiting) {
        this.table = table;
        this.taken = taken;
        this.waiting = waiting;
    }

    long taken(int slot) {
        return taken.get(slot);
    }

    /** Every slot must be set before it is read. */
    void setTaken(int slot, long numbers) {
        taken.set(slot, numbers);
    }

    boolean isWaiting(int slot) {
        return waiting.get(slot);
    }

    void setWaiting(int slot, boolean waits) {
        if (waits != waiting.get(slot)) {
            waiting.set(slot, waits);
            table.setFlag(slot, SensorTable.PUSH_WAITING, waits);
        }
    }

    IntStream waitingSlots() {
        return waiting.stream();
    }

    /** A copy to read from, which later changes to this do not touch. */
    PushNumbers copy() {
        return new PushNumbers(table, taken.copy(), (BitSet) waiting.clone());
    }
}
