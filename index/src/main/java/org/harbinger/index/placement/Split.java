package org.harbinger.index.placement;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.directory.wire.ShardReply;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.shard.wire.Activate;
import org.harbinger.index.shard.wire.Adopt;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Drop;
import org.harbinger.index.shard.wire.Piece;
import org.harbinger.index.shard.wire.Seal;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.index.shard.wire.Successor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the upper part of a shard, the parent, to a new group, the child.
 *
 * <ol>
 *   <li>The child is created empty, and its range is fixed in the metadata. Until then the split may be abandoned; from then
 *       on it only goes forward.
 *   <li>The parent seals the range: it still answers for it, but changes and probes nothing there.
 *   <li>The child adopts the sealed state a piece at a time, the parent drops it, and only then is the child activated. So no sensor ever
 *       has two live ledgers, and a query finds it throughout.
 *   <li>The metadata gives the range to the child.
 * </ol>
 *
 * Every step is safe to repeat, so an interrupted split is simply run again.
 */
public final class Split {

    private static final Logger LOG = LoggerFactory.getLogger(Split.class);

    /** Below this, a new replica takes about as much heap as a split saves in spare room. */
    static final int SMALL_SHARD_SENSORS = 2_000;

    private static final String BUSY = "its servers are busy with other splits";

    private final GroupTasks tasks;
    private final MetadataCache metadata;
    private final ShardCalls shards;
    private final SplitTurns turns = new SplitTurns();

    Split(GroupTasks tasks, MetadataCache metadata, ShardCalls shards) {
        this.tasks = tasks;
        this.metadata = metadata;
        this.shards = shards;
    }

    /** {@code metadataVersion} is one in which the split is under way. */
    public static Command.Builder seal(GroupEntry child, long metadataVersion) {
        return Command.newBuilder()
                .setRangeVersion(metadataVersion)
                .setSeal(Seal.newBuilder().setAtCell(child.getShard().getFromCell()));
    }

    public static Command.Builder drop(GroupEntry child, long metadataVersion) {
        return Command.newBuilder()
                .setRangeVersion(metadataVersion)
                .setDrop(Drop.newBuilder()
                        .setSuccessor(Successor.newBuilder()
                                .setFromCell(child.getShard().getFromCell())
                                .setToCell(child.getShard().getToCell())
                                .setGroup(child.getId())
                                .addAllServers(child.getMembersList())));
    }

    public static Command.Builder activate(Applied dropped) {
        Activate.Builder activate = Activate.newBuilder()
                .setParentChange(dropped.getInfo().getChange())
                .setFeedStamp(dropped.getFeedStamp());
        return Command.newBuilder()
                .setActivate(dropped.hasSteps() ? activate.setParentSteps(dropped.getSteps()) : activate);
    }

    static boolean isUnfinished(@Nullable GroupEntry group) {
        return group != null && group.getShard().getParent() != 0;
    }

    /** Does the first step once it has a turn, or abandons the child. Gives false if the parent cannot be cut. */
    CompletableFuture<Boolean> prepare(Topology seen, GroupEntry child) {
        GroupEntry parent = seen.group(child.getShard().getParent());
        if (parent == null || !Collections.disjoint(seen.cluster().getFullServersList(), child.getWantedList())) {
            return abandon(seen, child).thenApply(_ -> true);
        }
        List<String> servers = serversOf(seen, child);
        if (!turns.mayBeFree(seen, child.getId(), servers)) {
            return CompletableFuture.failedFuture(RetryDeadline.notYet(BUSY));
        }
        return shards.read(parent.getId(), ShardRead.newBuilder().setCut(true))
                .thenCompose(reply -> {
                    long toCell = parent.getShard().getToCell();
                    long cut = cutOf(reply, toCell, child.getShard().getFromCell());
                    GroupEntry.Builder ready = child.toBuilder().setCreated(true);
                    ready.getShardBuilder().setFromCell(cut).setToCell(toCell);
                    if (!isUpperPart(ready.getShard(), parent.getShard())) {
                        return abandon(seen, child);
                    }
                    if (lacksHeap(seen, parent, reply.getInfo().getSensors(), child.getWantedCount())) {
                        return abandon(seen, child).thenApply(_ -> true);
                    }
                    if (!turns.tryTake(
                            metadata.topology(),
                            child.getId(),
                            servers,
                            reply.getInfo().getSensors())) {
                        throw RetryDeadline.notYet(BUSY);
                    }
                    return tasks.createReplicas(child)
                            .thenCompose(_ -> metadata.write(seen, List.of(Entries.of(ready))))
                            .thenApply(_ -> true);
                })
                .whenComplete((_, failure) -> endTurnAfter(failure, child));
    }

    /** Does the other steps. */
    CompletableFuture<Topology> finish(GroupEntry child) {
        Topology begun = metadata.topology();
        if (!isUnfinished(begun.group(child.getId()))) {
            return CompletableFuture.completedFuture(begun);
        }
        if (isMisplaced(begun, child.getId())) {
            return metadata.edit(seen -> isMisplaced(seen, child.getId()) ? deletion(child) : List.of());
        }
        long parent = child.getShard().getParent();
        long atCell = child.getShard().getFromCell();
        return fill(child, begun.version(), Piece.getDefaultInstance())
                .thenCompose(_ -> tasks.poll(
                        () -> shards.read(child.getId(), ShardRead.newBuilder()),
                        built -> built.getInfo().getToCell() > atCell))
                .thenCompose(_ -> shards.submit(parent, drop(child, begun.version())))
                .thenCompose(dropped -> shards.submit(child.getId(), activate(dropped)))
                .thenCompose(active -> metadata.edit(seen -> handOver(seen, child.getId()))
                        .thenApply(topology -> {
                            LOG.info(
                                    "Shard {} of {} gave {} sensors to new shard {}",
                                    parent,
                                    child.getShard().getKind(),
                                    active.getInfo().getSensors(),
                                    child.getId());
                            return topology;
                        }))
                .whenComplete((_, failure) -> endTurnAfter(failure, child));
    }

    /** Carries pieces from the parent to the child, until that wants no more. */
    private CompletableFuture<Void> fill(GroupEntry child, long metadataVersion, Piece wanted) {
        Command.Builder seal = seal(child, metadataVersion);
        seal.getSealBuilder().setWanted(wanted);
        return tasks.poll(
                        () -> shards.submit(child.getShard().getParent(), seal),
                        atParent -> atParent.hasPiece()
                                || atParent.getInfo().getToCell()
                                        <= child.getShard().getFromCell())
                .thenCompose(atParent -> shards.submit(child.getId(), filling(child, atParent))
                        .thenCompose(atChild -> {
                            turns.take(
                                    child.getId(),
                                    serversOf(metadata.topology(), child),
                                    atParent.getInfo().getSensors());
                            return atChild.hasPiece()
                                    ? fill(child, metadataVersion, atChild.getPiece())
                                    : Futures.done();
                        }));
    }

    private void endTurnAfter(@Nullable Throwable failure, GroupEntry child) {
        if (failure != null) {
            turns.giveUp(child.getId());
        }
    }

    private static List<String> serversOf(Topology seen, GroupEntry child) {
        return Stream.concat(
                        child.getWantedList().stream(),
                        seen.membersOf(child.getShard().getParent()).stream())
                .distinct()
                .toList();
    }

    /**
     * Whether a shard had better stay whole for now: its child would have too few copies for lack of servers with room, or
     * it is small and the servers have replicas enough.
     */
    static boolean lacksHeap(Topology seen, GroupEntry shard, int sensors, int serversWithRoom) {
        return (seen.cluster().getFullServersCount() > 0 && serversWithRoom < shard.getWantedCount())
                || (seen.cluster().getCrowdedServersCount() > 0 && sensors < SMALL_SHARD_SENSORS);
    }

    private static boolean isUpperPart(ShardEntry part, ShardEntry whole) {
        return whole.getFromCell() < part.getFromCell()
                && part.getFromCell() < part.getToCell()
                && part.getToCell() == whole.getToCell();
    }

    /**
     * Whether the metadata has promised a child a range that is not its parent's to give, which would make ranges overlap. Up to
     * 0.3.0 a kind's deletion could also leave a child with no parent.
     */
    private static boolean isMisplaced(Topology seen, long childId) {
        GroupEntry child = seen.group(childId);
        if (child == null || !child.getCreated() || !isUnfinished(child)) {
            return false;
        }
        GroupEntry parent = seen.group(child.getShard().getParent());
        return parent == null || !isUpperPart(child.getShard(), parent.getShard());
    }

    /**
     * A parent that is sealed already, for a child that was then lost with all its replicas, keeps that cut. A cut that
     * {@link Presplit} asked for is taken unless it could split off too many. 0 if the parent covers more than the metadata says.
     */
    private static long cutOf(ShardReply parent, long toCell, long asked) {
        ShardInfo info = parent.getInfo();
        if (info.getToCell() > toCell) {
            return 0;
        }
        if (info.getWritableToCell() < toCell) {
            return info.getWritableToCell();
        }
        boolean fits = info.getFromCell() < asked && asked < toCell && info.getSensors() <= ShardCalls.MOST_SPLIT_OFF;
        return fits ? asked : parent.getCut();
    }

    private Command.Builder filling(GroupEntry child, Applied atParent) {
        if (atParent.hasPiece()) {
            return Command.newBuilder().setAdopt(Adopt.newBuilder().setPiece(atParent.getPiece()));
        }
        // The range was dropped, so the child has adopted it and ignores this, unless a forced recovery emptied it.
        return GroupTasks.open(metadata.topology(), child.getShard());
    }

    private static List<Entry> handOver(Topology seen, long childId) {
        GroupEntry child = seen.group(childId);
        GroupEntry parent = child == null ? null : seen.group(child.getShard().getParent());
        if (child == null || parent == null || isMisplaced(seen, childId)) {
            return List.of();
        }
        return afterHandOver(parent, child).stream()
                .map(group -> Entries.of(group.toBuilder()))
                .toList();
    }

    /** The two entries once the child owns its range. */
    static List<GroupEntry> afterHandOver(GroupEntry parent, GroupEntry child) {
        ShardEntry range = child.getShard();
        return List.of(
                child.toBuilder().setShard(range.toBuilder().clearParent()).build(),
                parent.toBuilder()
                        .setShard(parent.getShard().toBuilder().setToCell(range.getFromCell()))
                        .build());
    }

    private CompletableFuture<Boolean> abandon(Topology seen, GroupEntry child) {
        return Futures.discard(metadata.write(seen, deletion(child))).thenApply(_ -> false);
    }

    private static List<Entry> deletion(GroupEntry child) {
        return List.of(Entries.deleted(Entries.of(child.toBuilder())));
    }
}
