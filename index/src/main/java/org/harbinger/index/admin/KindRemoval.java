package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapWriter;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.Command;

/**
 * Deletes a kind that has no sensors, without losing one that is being registered meanwhile.
 *
 * <ol>
 *   <li>Close the kind in the map, so that a server with that map adds no sensor to it.
 *   <li>Fence it in each directory partition, so that no server with an older map can. Each says if it has one already.
 *   <li>Doom the kind in the map if none has, and otherwise open it again.
 *   <li>Retire its shards. They linger for a while, and a server with an older map would take them for those of the
 *       next kind with this name.
 *   <li>Delete the kind and its shards.
 * </ol>
 *
 * <p>If this stops half-way, the kind stays closed until it is deleted or put again. Either finishes off a doomed one.
 */
record KindRemoval(MapWriter writer, ShardCalls shards, Directory directory, String name, Patience patience) {
    /** Says whether there was such a kind. */
    CompletableFuture<Boolean> run() {
        return patience.retry(writer.map()::refresh)
                .thenCompose(topology ->
                        topology.kind(name) == null || attemptIn(topology) != 0 ? Futures.done() : requireEmptyShards())
                .thenCompose(_ -> writer.edit(patience, MapWriter.kind(name), this::closing))
                .thenCompose(closed -> closed.kind(name) == null
                        ? CompletableFuture.completedFuture(false)
                        : remove(closed).thenApply(_ -> true));
    }

    /** Ends a removal that can no longer be called off, if there is one. */
    CompletableFuture<Void> finish(Topology topology) {
        if (!isDoomed(topology, name)) {
            return Futures.done();
        }
        List<Long> groups = groupsIn(topology);
        return Futures.each(groups, group -> patience.retry(() -> retire(group)))
                .thenCompose(_ -> writer.map().edit(patience, seen -> deletion(seen, attemptIn(topology), groups)))
                .thenCompose(this::finish);
    }

    static boolean isDoomed(Topology topology, String name) {
        return topology.cluster().containsDoomedKinds(name);
    }

    /** The entry that opens a kind, if it is closed. */
    static List<Entry> reopening(Topology topology, String name) {
        return topology.cluster().containsClosedKinds(name)
                ? List.of(Entries.of(topology.cluster().toBuilder().removeClosedKinds(name)))
                : List.of();
    }

    /** Spares a kind that is plainly in use from being closed for a moment. */
    private CompletableFuture<Void> requireEmptyShards() {
        return shards.readAll(name, ShardRead.newBuilder(), patience).thenAccept(replies -> {
            if (replies.stream().anyMatch(reply -> reply.getInfo().getSensors() > 0)) {
                throw inUse();
            }
        });
    }

    private List<Entry> closing(Topology seen) {
        return seen.kind(name) == null || attemptIn(seen) != 0
                ? List.of()
                : List.of(Entries.of(seen.cluster().toBuilder().putClosedKinds(name, seen.version())));
    }

    private CompletableFuture<Void> remove(Topology closed) {
        return directory
                .fence(name, closed.version(), patience)
                .thenCompose(unused ->
                        writer.edit(patience, MapWriter.kind(name), seen -> verdict(seen, attemptIn(closed), unused)))
                .thenCompose(judged -> {
                    if (judged.kind(name) != null && !isDoomed(judged, name)) {
                        throw inUse();
                    }
                    return finish(judged);
                });
    }

    private List<Entry> verdict(Topology seen, long attempt, boolean unused) {
        if (attempt == 0 || attemptIn(seen) != attempt || isDoomed(seen, name)) {
            return List.of();
        }
        return unused
                ? List.of(Entries.of(seen.cluster().toBuilder().putDoomedKinds(name, attempt)))
                : reopening(seen, name);
    }

    /** A group that has left the map was retired by someone else, or never served. */
    private CompletableFuture<Void> retire(long group) {
        return writer.map().topology().group(group) == null
                ? Futures.done()
                : Futures.discard(shards.submit(group, Command.newBuilder().setDistrust(ShardMachine.RETIREMENT)));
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
    private List<Entry> deletion(Topology seen, long attempt, List<Long> retired) {
        if (attemptIn(seen) != attempt || !retired.containsAll(groupsIn(seen))) {
            return List.of();
        }
        List<Entry> entries = new ArrayList<>();
        entries.add(
                Entries.of(seen.cluster().toBuilder().removeClosedKinds(name).removeDoomedKinds(name)));
        entries.add(Entries.deleted(Entries.of(seen.requireKind(name))));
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
