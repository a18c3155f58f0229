package org.harbinger.index.shard;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.harbinger.core.table.NarrowColumn;

/**
 * The sequence numbers that pushes have taken since each sensor's last charge, and the sensors whose newest value is waiting for one.
 * {@link Pushes} has the rules. For one thread.
 */
final class PushNumbers {
    private final NarrowColumn taken;
    private final BitSet waiting;

    PushNumbers(int expectedSlots) {
        this(new NarrowColumn(expectedSlots), new BitSet());
    }

    private PushNumbers(NarrowColumn taken, BitSet waiting) {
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
        waiting.set(slot, waits);
    }

    IntStream waitingSlots() {
        return waiting.stream();
    }

    /** A copy that later changes to this do not touch. */
    PushNumbers copy() {
        return new PushNumbers(taken.copy(), (BitSet) waiting.clone());
    }
}
