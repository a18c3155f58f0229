package org.harbinger.index.shard.old;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.harbinger.cluster.Group;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.SensorRows;
import org.harbinger.index.shard.ShardContext;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Compare;
import org.harbinger.index.shard.wire.HeldReading;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.Registration;

/**
 * Brings the replicas of an earlier release to the same readings. Those dropped a reading that a lowered capacity ruled out
 * only when they were next rebuilt, and from then on could disagree on which readings were new. And the first release took
 * values that are now impossible: its snapshot opens without such a reading, while its log leaves the one before.
 *
 * <p>Once, each replica logs what it holds for every sensor that has been changed, or whose last contact left no reading. All
 * take the reading with the highest number, so no number goes back, and one that holds a higher still logs that. For the
 * group's loop.
 */
public final class Comparison {
    /** An entry a second of about 20 kB. */
    private static final int ROWS = 500;

    private enum Stage {
        CATCHING_UP,
        CAUGHT_UP,
        LISTED
    }

    private final ShardContext context;
    private final Group group;
    private final Set<String> unlogged = new LinkedHashSet<>();
    private final ModelComparison models = new ModelComparison();
    private Stage stage = Stage.CATCHING_UP;
    private boolean busy;

    public Comparison(ShardContext context, Group group) {
        this.context = context;
        this.group = group;
    }

    /** Takes the readings that are newer, and gives the ids that must be compared again. */
    public static List<String> take(ShardState state, Compare compare) {
        SensorTable table = state.table;
        boolean sameRules = compare.getSeqFloor() == state.time.getSeqFloor()
                && compare.getKindVersion() == state.kindSpec.getVersion();
        List<String> again = new ArrayList<>();
        for (HeldReading row : compare.getRowsList()) {
            int slot = table.slotOf(row.getId());
            LastReading reading = row.getReading();
            if (!sameRules
                    || !state.owns(slot)
                    || row.getVersion() != table.version(slot)
                    || reading.getSeq() < table.seq(slot)) {
                again.add(row.getId());
            } else if (reading.getSeq() > table.seq(slot)) {
                state.forgetReadings(slot);
                table.setReading(slot, reading.getValue(), reading.getSeq(), reading.getTakenAtMs(), 0);
                state.contents.forecaster().observe(slot, reading.getValue(), reading.getTakenAtMs());
                state.inferOrder(slot);
            }
        }
        return again;
    }

    /** The replica has taken a snapshot's state, which may not have been compared. */
    public void restored() {
        stage = Stage.CATCHING_UP;
    }

    public void apply(ShardState state, Compare compare) {
        unlogged.addAll(take(state, compare));
        models.apply(state, compare);
    }

    public boolean isOver(ShardState state) {
        return state.compared && unlogged.isEmpty();
    }

    /** Housekeeping, once a second. */
    public void tend(ShardState state) {
        if (busy || state.table.slots() == 0 || !group.isSound()) {
            return;
        }
        if (isOver(state)) {
            Compare next = models.next(state);
            if (next != null) {
                submit(next, List.of());
            }
            return;
        }
        SensorTable table = state.table;
        if (stage == Stage.CATCHING_UP) {
            busy = true;
            var _ = group.confirmRead()
                    .whenCompleteAsync(
                            (_, failure) -> {
                                busy = false;
                                stage = failure == null ? Stage.CAUGHT_UP : stage;
                            },
                            group.loop());
            return;
        }
        if (stage == Stage.CAUGHT_UP && !state.compared) {
            IntStream.range(0, table.slots())
                    .filter(table::isLive)
                    .filter(slot -> table.version(slot) > 1 || table.seq(slot) < table.lastSeq(slot))
                    .forEach(slot -> unlogged.add(table.id(slot)));
            stage = Stage.LISTED;
        }
        unlogged.removeIf(id -> table.slotOf(id) == SensorTable.NO_SLOT);
        state.compared |= unlogged.isEmpty();
        log(
                state,
                unlogged.stream()
                        .filter(id -> state.owns(table.slotOf(id)))
                        .limit(ROWS)
                        .toList());
    }

    private void log(ShardState state, List<String> ids) {
        if (ids.isEmpty()) {
            return;
        }
        Compare.Builder compare =
                Compare.newBuilder().setSeqFloor(state.time.getSeqFloor()).setKindVersion(state.kindSpec.getVersion());
        SensorRows rows = state.rows();
        for (String id : ids) {
            Registration.Builder held = rows.registration(state.table.slotOf(id), false);
            compare.addRows(HeldReading.newBuilder()
                    .setId(id)
                    .setVersion(held.getVersion())
                    .setReading(held.getCarried().getReading()));
            unlogged.remove(id);
        }
        submit(compare.build(), ids);
    }

    private void submit(Compare compare, List<String> ids) {
        busy = true;
        var _ = context.submit(group, Command.newBuilder().setCompare(compare).build())
                .whenCompleteAsync(
                        (_, failure) -> {
                            busy = false;
                            unlogged.addAll(failure == null ? List.of() : ids);
                        },
                        group.loop());
    }
}
