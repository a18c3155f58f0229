package org.harbinger.index.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a replica's state once many sensors have come, or many departure records have expired. Slots in cell order make
 * a search read memory in order, and a new table has no room to spare. Nothing else frees the slot that a move, a change
 * of attributes or a removal leaves, so for those it does not wait for the writes to pause. For the group's loop.
 */
final class TableCompaction {
    /** A departure record, and so a cursor, lasts this long. */
    private static final long DEPARTURE_LIFE_NANOS = 300_000_000_000L;

    /** Listings that are still being read can make it last this long. */
    private static final long LONGEST_DEPARTURE_LIFE_NANOS = 3_600_000_000_000L;

    /** On a server that is short of heap, records outlast a query and no more: an old listing gives way to writes. */
    private static final long SHORT_DEPARTURE_LIFE_NANOS = Movers.LIFE_NANOS;

    private static final long MARK_GAP_NANOS = 2_000_000_000L;
    private static final long QUIET_NANOS = 3_000_000_000L;
    private static final int LEAST_NEW_SLOTS = 500;
    private static final int LEAST_EXPIRED_SLOTS = 64;

    /** A change, and when the shard had reached it or a pin to it was renewed. */
    private record Mark(long atNanos, long change) {}

    private final ShardContext context;
    private final Loop loop;
    private final Consumer<ShardState> takeOver;
    /** Oldest first. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    /** The earliest pin that has been renewed since the last look. Any thread may lower it. */
    private final AtomicLong renewedChange = new AtomicLong(Long.MAX_VALUE);

    /** What those looks found, oldest first, for as long as a cursor lasts. */
    private final Deque<Mark> renewals = new ArrayDeque<>();

    private @Nullable Rebuild rebuild;
    private long rebuildWritableToCell;
    private int slotsWhenBuilt;
    private long changedNanos;
    private int modelsSincePriming;

    /** Departure records up to this change may go, and the table has this many. */
    private long expiredChange;

    private int expiredSlots;

    TableCompaction(ShardContext context, Loop loop, Consumer<ShardState> takeOver) {
        this.context = context;
        this.loop = loop;
        this.takeOver = takeOver;
        this.changedNanos = context.clock().monotonicNanos();
    }

    void applied(Command command, @Nullable ShardState state) {
        if (!command.hasContacts() && !command.hasObserve()) {
            changedNanos = context.clock().monotonicNanos();
        }
        modelsSincePriming += command.getUploadModels().getRowsCount();
        if (rebuild == null || state == null) {
            return;
        }
        if (Rebuild.canFollow(command)) {
            rebuild.follow(command);
        } else if (!command.hasSeal() || state.writableToCell != rebuildWritableToCell) {
            abandon();
        }
    }

    void builtFrom(ShardState state) {
        slotsWhenBuilt = state.table.slots();
        expiredSlots = state.table.removedBy(expiredChange);
        abandon();
    }

    void abandon() {
        rebuild = null;
    }

    /** A merge has brought departure records with another shard's numbers, so all must last from now. */
    void renumbered() {
        marks.clear();
        expiredChange = 0;
        expiredSlots = 0;
    }

    /** Any thread. */
    void renewPin(long change) {
        renewedChange.accumulateAndGet(change, Math::min);
    }

    void tend(ShardState state) {
        SensorTable table = state.table;
        long nowNanos = context.clock().monotonicNanos();
        Mark last = marks.peekLast();
        if (last == null || (last.change != table.change() && nowNanos - last.atNanos >= MARK_GAP_NANOS)) {
            marks.add(new Mark(nowNanos, table.change()));
        }
        int worthFreeing = Math.max(LEAST_EXPIRED_SLOTS, table.slots() / 8);
        boolean cramped = table.slots() - table.size() >= worthFreeing && context.isShortOfHeap();
        expire(table, nowNanos - DEPARTURE_LIFE_NANOS, earliestPin(nowNanos));
        expire(table, nowNanos - (cramped ? SHORT_DEPARTURE_LIFE_NANOS : LONGEST_DEPARTURE_LIFE_NANOS), Long.MAX_VALUE);

        boolean quiet = nowNanos - changedNanos >= QUIET_NANOS;
        if (quiet) {
            table.indexAll();
        }
        if (quiet && modelsSincePriming > table.slots() / 8) {
            modelsSincePriming = 0;
            ForecastPriming.start(context, state);
        }
        boolean grown = table.slots() - slotsWhenBuilt > Math.max(LEAST_NEW_SLOTS, slotsWhenBuilt / 8);
        if ((expiredSlots >= worthFreeing || (quiet && grown)) && rebuild == null && context.beginCompaction()) {
            start(state);
        }
    }

    private long earliestPin(long nowNanos) {
        long renewed = renewedChange.getAndSet(Long.MAX_VALUE);
        if (renewed != Long.MAX_VALUE) {
            renewals.add(new Mark(nowNanos, renewed));
        }
        renewals.removeIf(renewal -> nowNanos - renewal.atNanos > DEPARTURE_LIFE_NANOS);
        return renewals.stream().mapToLong(Mark::change).min().orElse(Long.MAX_VALUE);
    }

    private void expire(SensorTable table, long beforeNanos, long throughChange) {
        long before = expiredChange;
        while (!marks.isEmpty()
                && marks.getFirst().atNanos - beforeNanos < 0
                && marks.getFirst().change <= throughChange) {
            expiredChange = marks.removeFirst().change;
        }
        if (expiredChange != before) {
            expiredSlots = table.removedBy(expiredChange);
        }
    }

    private void start(ShardState state) {
        long oldestChange = Math.max(expiredSlots == 0 ? 0 : expiredChange, state.contents.oldestChange());
        rebuildWritableToCell = state.writableToCell;
        rebuild = new Rebuild(
                context,
                loop,
                ShardImage.capture(state, state.info(), oldestChange),
                done -> done.primed().whenComplete((_, _) -> loop.execute(() -> finish(done))));
    }

    private void finish(Rebuild done) {
        context.endCompaction();
        ShardState compacted = done.built();
        if (done.equals(rebuild) && compacted != null) {
            takeOver.accept(compacted);
        }
    }
}
