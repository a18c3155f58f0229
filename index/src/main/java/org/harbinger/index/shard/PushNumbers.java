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

    private final Int2ObjectMap<LastReport> reports;

    PushNumbers(SensorTable table, int expectedSlots) {
        this(table, new NarrowColumn(expectedSlots), new BitSet(), new Int2ObjectOpenHashMap<>());
    }

    private PushNumbers(SensorTable table, NarrowColumn taken, BitSet waiting, Int2ObjectMap<LastReport> reports) {
        this.table = table;
        this.taken = taken;
        this.waiting = waiting;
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
        if (waits != waiting.get(slot)) {
            waiting.set(slot, waits);
            table.setFlag(slot, SensorTable.PUSH_WAITING, waits);
        }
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
        return new PushNumbers(table, taken.copy(), (BitSet) waiting.clone(), new Int2ObjectOpenHashMap<>(reports));
    }
}
