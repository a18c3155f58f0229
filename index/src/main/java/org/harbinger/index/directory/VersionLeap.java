package org.harbinger.index.directory;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.runtime.Host;

/**
 * Gives new versions to the sensors that were registered here before the restore of another cluster's backup. Both clusters may
 * have counted from 1, so an ETag from that one could otherwise match other content here. Those that the backup lacks also get the
 * date before which they may have been elsewhere: see {@link Assumptions}.
 */
record VersionLeap(
        Host host, MetadataCache metadata, DirectoryCalls directory, Resolver resolver, Reconciler reconciler) {
    private static final int SLICE_ROWS = 2_000;

    boolean isDue(long version) {
        return version < Recoveries.restoredVersionFloor(metadata.topology().cluster());
    }

    private boolean isDue(Row row) {
        return (row.hasHome() || row.hasIntent())
                && (isDue(row.getEpoch()) || Assumptions.hasUnknownPast(row, metadata.topology()));
    }

    /** Goes through the whole directory. */
    CompletableFuture<?> raiseAll() {
        return !isDue(0) ? Futures.done() : reconciler.idsOf(this::isDue).thenCompose(this::raiseInSlices);
    }

    CompletableFuture<?> raiseAmong(List<Row> rows) {
        return raiseInSlices(rows.stream().filter(this::isDue).map(Row::getId).toList());
    }

    private CompletableFuture<List<String>> raiseInSlices(List<String> ids) {
        return Futures.inSlices(
                ids,
                SLICE_ROWS,
                slice -> raise(slice, new RetryDeadline(host, Registry.TIMEOUT_NANOS))
                        .thenApply(_ -> slice));
    }

    /** Each look at the ids finishes the intents that the last one recorded. */
    CompletableFuture<Void> raise(List<String> ids, RetryDeadline deadline) {
        return deadline.retry(() -> due(ids, deadline)
                .thenCompose(rows -> directory
                        .intend(rows, WriteStamp.getDefaultInstance(), metadata.topology(), deadline)
                        .thenCompose(_ -> due(rows.stream().map(Row::getId).toList(), deadline)))
                .thenAccept(left -> {
                    if (!left.isEmpty()) {
                        throw RetryDeadline.notYet("others keep changing the same sensor");
                    }
                }));
    }

    private CompletableFuture<List<Row>> due(List<String> ids, RetryDeadline deadline) {
        return resolver.resolve(ids, false, deadline)
                .thenApply(all -> all.stream()
                        .filter(found -> found.sensor() != null && isDue(found.row()))
                        .map(found -> Assumptions.hasUnknownPast(found.row(), metadata.topology())
                                ? Assumptions.datedByRegistration(found)
                                : found.rewritten())
                        .toList());
    }
}
