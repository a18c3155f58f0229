package org.harbinger.index.directory;

import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.GroupReads;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.wire.DirectoryCommand;
import org.harbinger.index.directory.wire.DirectoryRead;
import org.harbinger.index.directory.wire.DirectoryResult;
import org.harbinger.index.directory.wire.KindFence;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.Rows;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.directory.wire.ShareResult;
import org.harbinger.index.directory.wire.ShareVerdict;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.WriteStamp;

/** Reads and changes directory rows in batches, whichever partitions they are in. Results arrive in the background. */
final class DirectoryCalls {
    /** Keeps each batch's turn on an event loop to about a millisecond. */
    private static final int BATCH_ROWS = 1_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final long FINISH_PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

    /** By id, each for {@link #FINISH_PATIENCE_NANOS} at most. */
    private final Map<String, CompletableFuture<?>> finishing = new ConcurrentHashMap<>();

    private final Replicas replicas;
    private final MetadataCache metadata;
    private final Executor background;
    private final GroupReads<Rows> reads;

    DirectoryCalls(Rpc rpc, Replicas replicas, MetadataCache metadata, Executor background) {
        this.replicas = replicas;
        this.metadata = metadata;
        this.background = background;
        this.reads = new GroupReads<>(
                rpc,
                replicas,
                Service.READ_DIRECTORY,
                Rows.parser(),
                (machine, request) ->
                        ((DirectoryMachine) machine).read(Futures.parse(DirectoryRead.parser(), request)));
    }

    /** The current row of each id. */
    CompletableFuture<List<Row>> rows(List<String> ids, RetryDeadline deadline) {
        CompletableFuture<?> finish = ids.size() == 1 ? finishing.get(ids.getFirst()) : null;
        return finish == null ? rowsNow(ids, deadline) : finish.thenCompose(_ -> rowsNow(ids, deadline));
    }

    private CompletableFuture<List<Row>> rowsNow(List<String> ids, RetryDeadline deadline) {
        return scatter(ids, id -> id, deadline, (partition, batch) -> {
            DirectoryRead read = DirectoryRead.newBuilder().addAllIds(batch).build();
            CompletableFuture<Rows> leased =
                    ids.size() == 1 ? reads.underLease(groupOf(partition).getId(), read) : null;
            return leased == null ? read(partition, read) : leased.thenApplyAsync(Rows::getRowsList, background);
        });
    }

    /**
     * Commits the end of a row's intent, and lets its caller go on meanwhile. If that fails, the next reader of the row or the {@link
     * IntentSweeper} does it. A look at that id from this server first waits a little for it, so as not to repeat the whole handover.
     */
    void finishLater(Row row, RetryDeadline deadline) {
        CompletableFuture<?> ended = CompletableFuture.anyOf(
                commit(DirectoryCommand.Step.STEP_FINISH, List.of(row), deadline)
                        .handle((_, _) -> true),
                Futures.after(metadata.loop(), FINISH_PATIENCE_NANOS));
        finishing.put(row.getId(), ended);
        ended.thenRun(() -> finishing.remove(row.getId(), ended));
    }

    /** Up to {@code limit} rows of a partition, in order of number. Tries once. */
    CompletableFuture<List<Row>> page(int partition, int fromRow, int limit) {
        return read(
                partition,
                DirectoryRead.newBuilder().setFromRow(fromRow).setLimit(limit).build());
    }

    /** Up to {@code limit} rows of a partition that have an intent. Tries once. */
    CompletableFuture<List<Row>> unfinished(int partition, int limit) {
        return read(
                        partition,
                        DirectoryRead.newBuilder()
                                .setUnfinished(true)
                                .setLimit(limit)
                                .build())
                .thenApply(rows -> rows.stream().filter(Row::hasIntent).toList()); // 0.3.0 sends any rows.
    }

    /** Commits {@code step} for each row, and says for which it took effect. */
    CompletableFuture<List<Boolean>> commit(DirectoryCommand.Step step, List<Row> rows, RetryDeadline deadline) {
        return commit(DirectoryCommand.newBuilder().setStep(step).build(), rows, deadline);
    }

    /** Records a write on each row, with the row's intent if it has one. That map allowed it. */
    CompletableFuture<List<Boolean>> intend(List<Row> rows, WriteStamp stamp, Topology seen, RetryDeadline deadline) {
        DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setStep(DirectoryCommand.Step.STEP_INTEND);
        return commit(
                command.setStamp(stamp)
                        .setMetadataVersion(seen.version())
                        .setVersionFloor(Recoveries.versionFloorOfWrites(seen))
                        .build(),
                rows,
                deadline);
    }

    /** Commits {@code step} for each share, in its device's partition. Each try states the epoch of the metadata by which it found that. */
    CompletableFuture<List<ShareVerdict>> commitShares(
            ShareCommand.Step step, List<Share> shares, RetryDeadline deadline) {
        return scatter(
                shares,
                Share::getDevice,
                deadline,
                (partition, batch) -> submit(
                        partition,
                        ShareCommand.newBuilder()
                                .setStep(step)
                                .setEpoch(metadata.topology().epoch())
                                .addAllShares(batch)
                                .build()));
    }

    CompletableFuture<?> commitEverywhere(ShareCommand command, RetryDeadline deadline) {
        return Futures.gather(groups(), group -> deadline.retry(() -> submit(group.getDirectoryPartition(), command)));
    }

    /** Moves those of these intents that are still open past a forced recovery's version floor. */
    CompletableFuture<List<Boolean>> leap(List<Row> rows, long versionFloor, RetryDeadline deadline) {
        DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setStep(DirectoryCommand.Step.STEP_LEAP);
        return commit(command.setVersionFloor(versionFloor).build(), rows, deadline);
    }

    /** Finishes intents from before a forced recovery, as only the run that set the version floor may. */
    CompletableFuture<List<Boolean>> finishBelowFloor(List<Row> rows, long versionFloor, RetryDeadline deadline) {
        DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setStep(DirectoryCommand.Step.STEP_FINISH);
        return commit(command.setVersionFloor(versionFloor).build(), rows, deadline);
    }

    /** Raises a fence in every partition, and says whether what it names is unused in all. */
    CompletableFuture<Boolean> fence(KindFence fence, RetryDeadline deadline) {
        DirectoryCommand command = DirectoryMachine.fenceCommand(fence);
        return Futures.gather(groups(), group -> deadline.retry(() -> submit(group.getDirectoryPartition(), command)))
                .thenApply(unused -> !unused.contains(false));
    }

    private CompletableFuture<List<Boolean>> commit(DirectoryCommand step, List<Row> rows, RetryDeadline deadline) {
        return scatter(
                rows,
                Row::getId,
                deadline,
                (partition, batch) -> Batches.send(
                        batch,
                        part -> step.toBuilder().addAllRows(part).build(),
                        command -> submit(partition, command)));
    }

    private CompletableFuture<List<Boolean>> submit(int partition, DirectoryCommand command) {
        return submit(partition, command, DirectoryResult.parser()).thenApply(DirectoryResult::getAppliedList);
    }

    private CompletableFuture<List<ShareVerdict>> submit(int partition, ShareCommand command) {
        return submit(
                        partition,
                        DirectoryCommand.newBuilder().setShares(command).build(),
                        ShareResult.parser())
                .thenApply(ShareResult::getVerdictsList);
    }

    private <R> CompletableFuture<R> submit(int partition, DirectoryCommand command, Parser<R> parser) {
        GroupEntry group = groupOf(partition);
        return replicas.submit(group.getId(), group.getMembersList(), command.toByteString(), TIMEOUT)
                .thenApplyAsync(result -> Futures.parse(parser, result), background);
    }

    private CompletableFuture<List<Row>> read(int partition, DirectoryRead read) {
        GroupEntry group = groupOf(partition);
        return reads.ask(group.getId(), group.getMembersList(), read).thenApplyAsync(Rows::getRowsList, background);
    }

    private <T, R> CompletableFuture<List<R>> scatter(
            List<T> items,
            Function<T, String> idOf,
            RetryDeadline deadline,
            BiFunction<Integer, List<T>, CompletableFuture<List<R>>> call) {
        int partitions = groups().size();
        return Futures.scatter(
                items,
                item -> Partitions.partitionOf(idOf.apply(item), partitions),
                BATCH_ROWS,
                (partition, batch) -> deadline.retry(() -> call.apply(partition.intValue(), batch)));
    }

    /** A server forgets its metadata when it sets its data aside, also in the middle of a request. */
    private List<GroupEntry> groups() {
        Topology topology = metadata.topology();
        topology.requireJoined();
        return topology.directoryGroups();
    }

    private GroupEntry groupOf(int partition) {
        GroupEntry group = groups().get(partition);
        if (!group.getCreated()) {
            throw RetryDeadline.notYet("the directory is still being set up");
        }
        return group;
    }
}
