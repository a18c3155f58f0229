package org.harbinger.index.directory;

import com.google.protobuf.Parser;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.GroupReads;
import org.harbinger.index.calls.Patience;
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
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.Recoveries;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.map.wire.WriteStamp;
import org.harbinger.runtime.Checksum;

/** Reads and changes directory rows in batches, whichever partitions they are in. Results arrive in the background. */
final class DirectoryCalls {
    /** Keeps each batch's turn on an event loop to about a millisecond. */
    private static final int BATCH_ROWS = 1_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Replicas replicas;
    private final MapCache map;
    private final Executor background;
    private final GroupReads<Rows> reads;

    DirectoryCalls(Rpc rpc, Replicas replicas, MapCache map, Executor background) {
        this.replicas = replicas;
        this.map = map;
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
    CompletableFuture<List<Row>> rows(List<String> ids, Patience patience) {
        return scatter(
                ids,
                id -> id,
                patience,
                (partition, batch) -> read(
                        partition, DirectoryRead.newBuilder().addAllIds(batch).build()));
    }

    /** Up to {@code limit} rows of a partition, in order of number. Tries once. */
    CompletableFuture<List<Row>> page(int partition, int fromRow, int limit) {
        return read(
                partition,
                DirectoryRead.newBuilder().setFromRow(fromRow).setLimit(limit).build());
    }

    /** Commits {@code step} for each row, and says for which it took effect. */
    CompletableFuture<List<Boolean>> commit(DirectoryCommand.Step step, List<Row> rows, Patience patience) {
        return commit(DirectoryCommand.newBuilder().setStep(step).build(), rows, patience);
    }

    /** Records a write on each row, with the row's intent if it has one. That map allowed it. */
    CompletableFuture<List<Boolean>> intend(List<Row> rows, WriteStamp stamp, Topology seen, Patience patience) {
        DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setStep(DirectoryCommand.Step.STEP_INTEND);
        return commit(
                command.setStamp(stamp)
                        .setMapVersion(seen.version())
                        .setVersionFloor(Recoveries.versionFloor(seen.epoch()))
                        .build(),
                rows,
                patience);
    }

    /** Commits {@code step} for each share, in its device's partition. Each try states the epoch of the map by which it found that. */
    CompletableFuture<List<ShareVerdict>> commitShares(ShareCommand.Step step, List<Share> shares, Patience patience) {
        return scatter(
                shares,
                Share::getDevice,
                patience,
                (partition, batch) -> submit(
                        partition,
                        ShareCommand.newBuilder()
                                .setStep(step)
                                .setEpoch(map.topology().epoch())
                                .addAllShares(batch)
                                .build()));
    }

    CompletableFuture<?> commitEverywhere(ShareCommand command, Patience patience) {
        return Futures.gather(
                map.topology().directoryGroups(),
                group -> patience.retry(() -> submit(group.getDirectoryPartition(), command)));
    }

    /** Moves those of these intents that are still open past a forced recovery's version floor. */
    CompletableFuture<List<Boolean>> leap(List<Row> rows, long versionFloor, Patience patience) {
        DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setStep(DirectoryCommand.Step.STEP_LEAP);
        return commit(command.setVersionFloor(versionFloor).build(), rows, patience);
    }

    /** Finishes intents from before a forced recovery, as only the run that set the version floor may. */
    CompletableFuture<List<Boolean>> finishBelowFloor(List<Row> rows, long versionFloor, Patience patience) {
        DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setStep(DirectoryCommand.Step.STEP_FINISH);
        return commit(command.setVersionFloor(versionFloor).build(), rows, patience);
    }

    /** Raises a fence in every partition, and says whether what it names is unused in all. */
    CompletableFuture<Boolean> fence(KindFence fence, Patience patience) {
        DirectoryCommand command = DirectoryMachine.fenceCommand(fence);
        return Futures.gather(
                        map.topology().directoryGroups(),
                        group -> patience.retry(() -> submit(group.getDirectoryPartition(), command)))
                .thenApply(unused -> !unused.contains(false));
    }

    private CompletableFuture<List<Boolean>> commit(DirectoryCommand step, List<Row> rows, Patience patience) {
        return scatter(
                rows,
                Row::getId,
                patience,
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
            Patience patience,
            BiFunction<Integer, List<T>, CompletableFuture<List<R>>> call) {
        int partitions = map.topology().directoryGroups().size();
        return Futures.scatter(
                items,
                item -> partitionOf(idOf.apply(item), partitions),
                BATCH_ROWS,
                (partition, batch) -> patience.retry(() -> call.apply(partition.intValue(), batch)));
    }

    private GroupEntry groupOf(int partition) {
        GroupEntry group = map.topology().directoryGroups().get(partition);
        if (!group.getCreated()) {
            throw Patience.notYet("the directory is still being set up");
        }
        return group;
    }

    /** Stored rows depend on this hash. */
    static long partitionOf(String id, int partitions) {
        return Math.floorMod(Checksum.crc32c(id.getBytes(StandardCharsets.UTF_8)), partitions);
    }
}
