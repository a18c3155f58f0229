package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.KindEntry;
import org.harbinger.index.placement.PlacementDraft;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.Command;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a kind that has no sensors, without losing one that is being registered meanwhile.
 *
 * <ol>
 *   <li>Close the kind in the metadata, so that a server with that metadata adds no sensor to it.
 *   <li>Fence it in each directory partition, so that no server with older metadata can. Each says if it has one already.
 *   <li>Doom the kind in the metadata if none has, and otherwise open it again.
 *   <li>Retire its shards. They linger for a while, and a server with older metadata would take them for those of the
 *       next kind with this name.
 *   <li>Delete the kind and its shards. If it has a replacement, add that in the same change.
 * </ol>
 *
 * <p>If the request stops after the first step, {@link Removals} takes the others. Putting the kind calls them off until it
 * is doomed.
 */
record KindRemoval(
        MetadataWriter writer,
        ShardCalls shards,
        Directory directory,
        Supplier<CompletableFuture<List<String>>> runningServers,
        String name,
        RetryDeadline deadline) {
    /** Says whether there was such a kind. If there was none, the replacement is not added. */
    CompletableFuture<Boolean> run(@Nullable Kind replacement) {
        return deadline.retry(writer.metadata()::refresh)
                .thenCompose(topology ->
                        topology.kind(name) == null || attemptIn(topology) != 0 ? Futures.done() : requireEmptyShards())
                .thenCompose(_ -> writer.edit(deadline, MetadataWriter.kind(name), seen -> closing(seen, replacement)))
                .thenCompose(closed -> closed.kind(name) == null
                        ? CompletableFuture.completedFuture(false)
                        : carryOn(closed).thenApply(_ -> true));
    }

    /** Ends a removal that can no longer be called off, if there is one. */
    CompletableFuture<Void> finish(Topology topology) {
        if (!isDoomed(topology, name)) {
            return Futures.done();
        }
        List<Long> groups = groupsIn(topology);
        return Futures.each(groups, group -> deadline.retry(() -> retire(group)))
                .thenCompose(_ -> runningServers.get())
                .thenCompose(alive ->
                        writer.metadata().edit(deadline, seen -> deletion(seen, attemptIn(topology), groups, alive)))
                .thenCompose(this::finish);
    }

    static boolean isDoomed(Topology topology, String name) {
        return topology.cluster().containsDoomedKinds(name);
    }

    /** The entry that opens a kind, if it is closed. */
    static List<Entry> reopening(Topology topology, String name) {
        return topology.cluster().containsClosedKinds(name) ? List.of(Entries.of(opened(topology, name))) : List.of();
    }

    private static ClusterEntry.Builder opened(Topology topology, String name) {
        ClusterEntry.Builder cluster = topology.cluster().toBuilder();
        cluster.getRepairsBuilder().removeReplacementKinds(name);
        return cluster.removeClosedKinds(name).removeDoomedKinds(name);
    }

    /** Spares a kind that is plainly in use from being closed for a moment. */
    private CompletableFuture<Void> requireEmptyShards() {
        return shards.readAll(name, ShardRead.newBuilder(), deadline).thenAccept(replies -> {
            if (replies.stream().anyMatch(reply -> reply.getInfo().getSensors() > 0)) {
                throw inUse();
            }
        });
    }

    /** If a deletion is under way already, this joins it, and decides what takes the kind's place. */
    private List<Entry> closing(Topology seen, @Nullable Kind replacement) {
        if (seen.kind(name) == null) {
            return List.of();
        }
        ClusterEntry.Builder cluster = seen.cluster().toBuilder();
        if (attemptIn(seen) == 0) {
            cluster.putClosedKinds(name, seen.version());
        }
        if (replacement == null) {
            cluster.getRepairsBuilder().removeReplacementKinds(name);
        } else {
            cluster.getRepairsBuilder()
                    .putReplacementKinds(name, Entries.of(replacement).getKind().toByteString());
        }
        return List.of(Entries.of(cluster));
    }

    /** The steps after the first. */
    CompletableFuture<Void> carryOn(Topology closed) {
        return directory
                .fence(name, closed.version(), deadline)
                .thenCompose(unused -> writer.metadata().edit(deadline, seen -> verdict(seen, closed, unused)))
                .thenCompose(judged -> {
                    // Its groups leave the metadata only with it, whoever finished the deletion.
                    boolean remains = groupsIn(closed).stream().anyMatch(group -> judged.group(group) != null)
                            || (groupsIn(closed).isEmpty() && judged.kind(name) != null);
                    if (remains && !isDoomed(judged, name)) {
                        throw inUse();
                    }
                    return finish(judged);
                });
    }

    private List<Entry> verdict(Topology seen, Topology closed, boolean unused) {
        if (seen.isRecovering() || seen.epoch() != closed.epoch()) {
            // The directory that answered may have lost the kind's sensors.
            throw new Refusal(Refusal.Code.UNAVAILABLE, "a forced recovery has come between; see status");
        }
        long attempt = attemptIn(closed);
        if (attempt == 0 || attemptIn(seen) != attempt || isDoomed(seen, name)) {
            return List.of();
        }
        return unused
                ? List.of(Entries.of(seen.cluster().toBuilder().putDoomedKinds(name, attempt)))
                : reopening(seen, name);
    }

    /** A group that has left the metadata was retired by someone else, or never served. A split's child can be retired only once it has its range. */
    private CompletableFuture<Void> retire(long group) {
        return writer.metadata().topology().group(group) == null
                ? Futures.done()
                : shards.submit(group, Command.newBuilder().setDistrust(ShardMachine.RETIREMENT))
                        .thenAccept(applied -> {
                            if (applied.getInfo().getToCell() == 0) {
                                throw RetryDeadline.notYet("a shard of the kind is being split");
                            }
                        });
    }

    /** The groups that may have answered for the kind. */
    private List<Long> groupsIn(Topology topology) {
        return topology.groups().stream()
                .filter(group ->
                        group.getCreated() && group.getShard().getKind().equals(name))
                .map(group -> group.getId())
                .toList();
    }

    /** Nothing if a split has brought a group that is not among those {@code retired}. */
    private List<Entry> deletion(Topology seen, long attempt, List<Long> retired, List<String> alive) {
        if (attemptIn(seen) != attempt || !retired.containsAll(groupsIn(seen))) {
            return List.of();
        }
        List<Entry> entries = new ArrayList<>();
        entries.add(Entries.of(opened(seen, name).setDeletedKinds(seen.cluster().getDeletedKinds() + 1)));
        ByteString replacement =
                seen.cluster().getRepairs().getReplacementKindsMap().get(name);
        if (replacement == null) {
            entries.add(Entries.deleted(Entries.of(seen.requireKind(name))));
        } else {
            entries.add(Entry.newBuilder()
                    .setKind(Futures.parse(KindEntry.parser(), replacement))
                    .build());
            PlacementDraft layout = new PlacementDraft(seen, Map.of(), alive::contains);
            layout.addKind(seen.requireKind(name));
            entries.addAll(layout.changes());
        }
        seen.groups().stream()
                .filter(group -> group.getShard().getKind().equals(name))
                .forEach(group -> entries.add(Entries.deleted(Entries.of(group.toBuilder()))));
        return entries;
    }

    private long attemptIn(Topology topology) {
        return topology.cluster().getClosedKindsOrDefault(name, 0);
    }

    private Refusal inUse() {
        return new Refusal(
                Refusal.Code.CONFLICT, "kind " + name + " is in use; remove its sensors, or give them another kind");
    }
}
