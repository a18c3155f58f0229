package org.harbinger.index.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.shard.wire.SensorDetail;

/**
 * Lets a listing read past the intents that cannot be finished, as when the disks are full. Such a write is acknowledged only once it is placed. Its
 * sensor is as the new home has it if it has been placed there, and otherwise as the old home has it, which is what a search shows too.
 */
record UnfinishedWrites(DirectoryCalls directory, ShardCalls shards, Handover handover, MetadataCache metadata) {
    private static final long PATIENCE_NANOS = 2_000_000_000L;

    /** Tries for a while to finish the intents of {@code rows}. Failing that, gives the state of those that stay as they are, by id. */
    CompletableFuture<Map<String, Found>> finishOrRead(List<Row> rows, boolean withModels, RetryDeadline deadline) {
        CompletableFuture<Void> finished = handover.finish(rows, deadline);
        List<Row> open = rows.stream().filter(Row::hasIntent).toList();
        if (open.isEmpty()) {
            return finished.thenApply(_ -> Map.of());
        }
        long epoch = metadata.topology().epoch();
        return CompletableFuture.anyOf(finished.thenApply(_ -> true), Futures.after(metadata.loop(), PATIENCE_NANOS))
                .handle((outcome, _) -> Boolean.TRUE.equals(outcome))
                .thenCompose(done ->
                        done ? CompletableFuture.completedFuture(Map.of()) : read(open, withModels, epoch, deadline));
    }

    /** The old home is read first, since a sensor leaves that only once it is at the new one. */
    private CompletableFuture<Map<String, Found>> read(
            List<Row> rows, boolean withModels, long epoch, RetryDeadline deadline) {
        ShardRead how = ShardRead.newBuilder()
                .setWithModels(withModels)
                .setWithFrozenReadings(true)
                .build();
        List<Row> leaving = rows.stream().filter(Row::hasHome).toList();
        List<Row> arriving = rows.stream()
                .filter(row -> row.getIntent().hasTarget())
                .map(row -> row.toBuilder().setHome(row.getIntent().getTarget()).build())
                .toList();
        Map<String, Found> found = new HashMap<>();
        rows.forEach(row -> found.put(row.getId(), new Found(row, null, row.getTombstone())));
        return shards.details(leaving, how, deadline)
                .thenAccept(details -> note(leaving, details, false, found))
                .thenCompose(_ -> shards.details(arriving, how, deadline))
                .thenAccept(details -> note(arriving, details, true, found))
                .thenCompose(_ -> directory.rows(rows.stream().map(Row::getId).toList(), deadline))
                .thenApply(now -> {
                    // A forced recovery decides by itself what becomes of the changes that it meets.
                    boolean noRecovery = metadata.topology().epoch() == epoch;
                    for (int i = 0; i < rows.size(); i++) {
                        Row row = rows.get(i);
                        if (!noRecovery || !row.equals(now.get(i)) || row.getEpoch() < Recoveries.versionFloor(epoch)) {
                            found.remove(row.getId());
                        }
                    }
                    return found;
                });
    }

    private static void note(List<Row> rows, List<SensorDetail> details, boolean placed, Map<String, Found> found) {
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            SensorDetail detail = details.get(i);
            if (detail.hasRegistration() && placed == (detail.getRegistration().getVersion() > row.getEpoch())) {
                found.put(row.getId(), Found.at(row, detail));
            }
        }
    }
}
