package org.harbinger.index.directory;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.GroupReads;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.directory.wire.ShardReply;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.shard.wire.SensorDetail;
import org.harbinger.index.shard.wire.ShardInfo;

/**
 * Carries commands and look-ups to shards, by the cached metadata. Each reply says what the shard really covers, so a stale
 * metadata or a split costs only a repeat. Thread-safe; results arrive in the background.
 */
public final class ShardCalls {
    /** Writes to the part that is split off wait while it travels, so it is kept to about this many sensors. */
    public static final int MOST_SPLIT_OFF = 30_000;

    private static final int BATCH_ROWS = 1_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long NO_GROUP = 0;
    static final String SPLITTING = "a shard is being created, split or merged";

    private final Replicas replicas;
    private final MetadataCache metadata;
    private final Executor background;
    private final GroupReads<ShardReply> reads;

    private final Rpc rpc;

    public ShardCalls(Rpc rpc, Replicas replicas, MetadataCache metadata, Executor background) {
        this.rpc = rpc;
        this.replicas = replicas;
        this.metadata = metadata;
        this.background = background;
        this.reads = new GroupReads<>(rpc, replicas, Service.READ_SHARD, ShardReply.parser(), ShardInspector::answer);
    }

    /** Commits one command at one group. Tries once. */
    public CompletableFuture<Applied> submit(long group, Command.Builder command) {
        return replicas.submit(
                        group,
                        metadata.topology().membersOf(group),
                        command.build().toByteString(),
                        TIMEOUT)
                .thenApplyAsync(result -> Futures.parse(Applied.parser(), result), background);
    }

    /** Reads one group, linearizably. Tries once. */
    public CompletableFuture<ShardReply> read(long group, ShardRead.Builder read) {
        return reads.ask(group, metadata.topology().membersOf(group), read.build())
                .thenApplyAsync(Function.identity(), background);
    }

    /** Commits {@code command} at every shard of a kind, and at both halves of any that splits meanwhile. */
    public CompletableFuture<List<Applied>> submitToAll(String kind, Command.Builder command, RetryDeadline deadline) {
        return submitToAll(kind, group -> submit(group, command), deadline);
    }

    /** The same, with a {@code submit} of the caller's own. */
    CompletableFuture<List<Applied>> submitToAll(
            String kind, Function<Long, CompletableFuture<Applied>> submit, RetryDeadline deadline) {
        return cover(kind, 0, Cells.END, new ArrayList<>(), deadline, submit, Applied::getInfo);
    }

    /** As {@link #submitToAll}, but no shard waits for another, or goes without because another fails. */
    public CompletableFuture<Void> submitToAllAtOnce(String kind, Command.Builder command, RetryDeadline deadline) {
        Command built = command.build();
        return Futures.discard(Futures.each(
                metadata.topology().shardsOf(kind),
                range -> cover(
                        kind,
                        range.fromCell(),
                        range.toCell(),
                        new ArrayList<>(),
                        deadline,
                        group -> submit(group, built.toBuilder()),
                        Applied::getInfo)));
    }

    /** Reads shards of a kind in order of cell, until they have covered every cell. */
    public CompletableFuture<List<ShardReply>> readAll(String kind, ShardRead.Builder read, RetryDeadline deadline) {
        return cover(kind, 0, Cells.END, new ArrayList<>(), deadline, group -> read(group, read), ShardReply::getInfo);
    }

    /** Commits a row for each item, at the shard that owns its home. */
    <T> CompletableFuture<List<RowResult>> write(
            List<T> items,
            Function<T, Home> homeOf,
            Function<List<T>, Command.Builder> command,
            RetryDeadline deadline) {
        return deadline.untilAll(items, SPLITTING, open -> tryWrite(open, homeOf, command));
    }

    /** As {@link #write}, but once, with no result for a row that its shard cannot take now. */
    <T> CompletableFuture<List<Optional<RowResult>>> tryWrite(
            List<T> items, Function<T, Home> homeOf, Function<List<T>, Command.Builder> command) {
        return tryWrite(metadata.topology(), items, homeOf, command);
    }

    /** The same, by a given metadata. */
    <T> CompletableFuture<List<Optional<RowResult>>> tryWrite(
            Topology topology, List<T> items, Function<T, Home> homeOf, Function<List<T>, Command.Builder> command) {
        List<ShardEntry> sealed = topology.groups().stream()
                .filter(group -> group.getCreated()
                        && (group.getShard().getParent() != 0
                                || group.getShard().hasMerge()))
                .map(GroupEntry::getShard)
                .toList();
        return route(
                items,
                item -> isInAny(homeOf.apply(item), sealed) ? NO_GROUP : ownerOf(homeOf.apply(item), topology),
                (group, batch) ->
                        Batches.send(batch, part -> command.apply(part).build(), built -> tryRows(group, built)));
    }

    private CompletableFuture<List<Optional<RowResult>>> tryRows(long group, Command command) {
        return submit(group, command.toBuilder())
                .thenApply(applied -> applied.getRowsList().stream()
                        .map(row -> Optional.of(row).filter(_ -> row.getStatus() != RowStatus.ROW_STATUS_WRONG_SHARD))
                        .toList());
    }

    /** What the shard at each row's home holds for its id: the default instance if nothing. */
    CompletableFuture<List<SensorDetail>> details(List<Row> rows, boolean withModels, RetryDeadline deadline) {
        return details(rows, ShardRead.newBuilder().setWithModels(withModels).build(), deadline);
    }

    /** The same, with the options of {@code how}. */
    CompletableFuture<List<SensorDetail>> details(List<Row> rows, ShardRead how, RetryDeadline deadline) {
        return deadline.untilAll(rows, SPLITTING, open -> {
            Topology topology = metadata.topology();
            return route(open, row -> ownerOf(row.getHome(), topology), (group, batch) -> {
                ShardRead.Builder read = how.toBuilder();
                batch.forEach(row -> read.addIds(row.getId()));
                return read(group, read).thenApply(reply -> match(batch, reply));
            });
        });
    }

    private <T, R> CompletableFuture<List<Optional<R>>> route(
            List<T> items,
            Function<T, Long> groupOf,
            BiFunction<Long, List<T>, CompletableFuture<List<Optional<R>>>> call) {
        return Futures.scatter(
                items,
                groupOf::apply,
                BATCH_ROWS,
                (group, batch) -> group == NO_GROUP
                        ? CompletableFuture.completedFuture(Collections.nCopies(batch.size(), Optional.<R>empty()))
                        : call.apply(group, batch));
    }

    private <R> CompletableFuture<List<R>> cover(
            String kind,
            long fromCell,
            long toCell,
            List<R> replies,
            RetryDeadline deadline,
            Function<Long, CompletableFuture<R>> call,
            Function<R, ShardInfo> infoOf) {
        if (fromCell >= toCell) {
            return CompletableFuture.completedFuture(replies);
        }
        Home home = Home.newBuilder().setKind(kind).setCell(fromCell).build();
        return deadline.retry(() -> {
                    long group = ownerOf(home, metadata.topology());
                    if (group == NO_GROUP) {
                        throw RetryDeadline.notYet(SPLITTING);
                    }
                    return call.apply(group).thenApply(reply -> {
                        if (infoOf.apply(reply).getWritableToCell() <= fromCell) {
                            throw RetryDeadline.notYet(SPLITTING);
                        }
                        return reply;
                    });
                })
                .thenCompose(reply -> {
                    replies.add(reply);
                    return cover(
                            kind, infoOf.apply(reply).getWritableToCell(), toCell, replies, deadline, call, infoOf);
                });
    }

    private static List<Optional<SensorDetail>> match(List<Row> rows, ShardReply reply) {
        Map<String, SensorDetail> byId = new HashMap<>();
        reply.getSensorsList()
                .forEach(sensor -> byId.put(sensor.getRegistration().getId(), sensor));
        ShardInfo info = reply.getInfo();
        return rows.stream()
                .map(row -> Optional.of(byId.getOrDefault(row.getId(), SensorDetail.getDefaultInstance()))
                        .filter(_ -> info.getFromCell() <= row.getHome().getCell()
                                && row.getHome().getCell() < info.getToCell()))
                .toList();
    }

    static long ownerOf(Home home, Topology topology) {
        if (topology.shardsOf(home.getKind()).isEmpty()) {
            return NO_GROUP;
        }
        GroupEntry group =
                topology.group(topology.shardAt(home.getKind(), home.getCell()).group());
        return group != null && group.getCreated() ? group.getId() : NO_GROUP;
    }

    private static boolean isInAny(Home home, List<ShardEntry> ranges) {
        for (ShardEntry range : ranges) {
            if (range.getFromCell() <= home.getCell()
                    && home.getCell() < range.getToCell()
                    && range.getKind().equals(home.getKind())) {
                return true;
            }
        }
        return false;
    }

    /** Whether shards apply a push that gives no usable value or time. */
    boolean takeUnusable() {
        return rpc.versions().has(ClusterVersion.RELEASE_0_5);
    }
}
