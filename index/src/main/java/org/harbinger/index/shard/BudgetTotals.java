package org.harbinger.index.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Group;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.audit.wire.UsageCount;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.calls.Futures;

/** Adds up the budgets of a server's sensors, and counts those that are spent or silent. */
public final class BudgetTotals {
    /** As for {@code harbinger sensors silent}. */
    private static final int SILENT_MISSES = 3;

    private BudgetTotals() {}

    /** Only leaders count, so that each sensor is counted once in the cluster. */
    public static CompletableFuture<List<UsageCount>> ofLeaders(List<Group> groups) {
        return Futures.each(
                        groups.stream().filter(Group::isLeading).toList(),
                        group -> CompletableFuture.supplyAsync(() -> of(group), group.loop()))
                .thenApply(shards -> shards.stream().flatMap(List::stream).toList());
    }

    private static List<UsageCount> of(Group group) {
        if (!(group.machine() instanceof ShardMachine shard)) {
            return List.of();
        }
        Contents contents = shard.contents();
        ShardLeader leader = shard.leader();
        return contents == null || leader == null ? List.of() : of(contents, leader.tickMillis());
    }

    private static List<UsageCount> of(Contents contents, long tickMillis) {
        SensorTable table = contents.table();
        long readsPerHour = 0;
        long spent = 0;
        long silent = 0;
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.isLive(slot) && !table.has(slot, SensorTable.FROZEN | SensorTable.NO_BUDGET)) {
                readsPerHour += table.readsPerHour(slot);
                spent += Ledger.allows(table.fullAtMillis(slot), tickMillis) ? 0 : 1;
                silent += table.misses(slot) >= SILENT_MISSES ? 1 : 0;
            }
        }
        UsageCount.Builder count =
                UsageCount.newBuilder().setName(contents.kind().name());
        return List.of(
                count.setFigure(Figure.KIND_READS_PER_HOUR)
                        .setTotal(readsPerHour)
                        .build(),
                count.setFigure(Figure.KIND_SPENT_SENSORS).setTotal(spent).build(),
                count.setFigure(Figure.KIND_SILENT_SENSORS).setTotal(silent).build());
    }
}
