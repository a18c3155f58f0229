package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.LastReport;
import org.jspecify.annotations.Nullable;

/**
 * The sequence numbers that pushes have taken since each sensor's last charge, the sensors whose newest value is waiting for one, and
 * the reports that {@code old.PointOrder} keeps. {@link Pushes} has the rules. For one thread.
 */
public final class PushNumbers {
    private final SensorTable table;
    private final NarrowColumn taken;
    /** The slots with {@link SensorTable#PUSH_WAITING}, so that the leader need not scan for them. */
    private final BitSet waiting;

    /** Those of them whose value is a repeat that has had its line in the feed. Empty before cluster version 11. */
    private final BitSet repeated;

    private final Int2ObjectMap<LastReport> reports;

    PushNumbers(SensorTable table, int expectedSlots) {
        this(table, new NarrowColumn(expectedSlots), new BitSet(), new BitSet(), new Int2ObjectOpenHashMap<>());
    }

    private PushNumbers(
            SensorTable table, NarrowColumn taken, BitSet waiting, BitSet repeated, Int2ObjectMap<LastReport> reports) {
        this.table = table;
        this.taken = taken;
        this.waiting = waiting;
        this.repeated = repeated;
        this.reports = reports;
    }

    long taken(int slot) {
        return taken.get(slot);
    }

    /** Every slot must be set before it is read. */
    public void setTaken(int slot, long numbers) {
        taken.set(slot, numbers);
    }

    public boolean isWaiting(int slot) {
        return waiting.get(slot);
    }

    public void setWaiting(int slot, boolean waits) {
        repeated.clear(slot);
        if (waits != waiting.get(slot)) {
            waiting.set(slot, waits);
            table.setFlag(slot, SensorTable.PUSH_WAITING, waits);
        }
    }

    boolean hasWaitingHadALine(int slot) {
        return repeated.get(slot);
    }

    /** It holds until the wait ends, or another value begins to wait. */
    void noteWaitingHasHadALine(int slot) {
        repeated.set(slot, isWaiting(slot));
    }

    IntStream waitingSlots() {
        return waiting.stream();
    }

    @Nullable
    public LastReport lastReport(int slot) {
        return reports.get(slot);
    }

    public void setLastReport(int slot, @Nullable LastReport report) {
        if (report == null) {
            reports.remove(slot);
        } else {
            reports.put(slot, report);
        }
    }

    /** A copy to read from, which later changes to this do not touch. */
    PushNumbers copy() {
        return new PushNumbers(
                table,
                taken.copy(),
                (BitSet) waiting.clone(),
                (BitSet) repeated.clone(),
                new Int2ObjectOpenHashMap<>(reports));
    }
}
