package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Entry;

/**
 * Deletes a kind that has no sensors, without losing one that is being registered meanwhile.
 *
 * <ol>
 *   <li>Close the kind in the map, so that a server with that map adds no sensor to it.
 *   <li>Fence it in each directory partition, so that no server with an older map can. Each says if it has one already.
 *   <li>Delete the kind and its shards if none has, and otherwise open it again.
 * </ol>
 *
 * <p>If this stops half-way, the kind stays closed until it is deleted or put again.
 */
record KindRemoval(MapCache map, ShardCalls shards, Directory directory, String name, Patience patience) {
    /** Says whether there was such a kind. */
    CompletableFuture<Boolean> run() {
        return patience.retry(map::refresh)
                .thenCompose(topology -> topology.kind(name) == null
                        ? CompletableFuture.completedFuture(false)
                        : requireEmptyShards().thenCompose(_ -> remove()).thenApply(_ -> true));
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

    private CompletableFuture<Void> remove() {
        return map.edit(
                        patience,
                        seen -> List.of(Entries.of(seen.cluster().toBuilder().putClosedKinds(name, seen.version()))))
                .thenCompose(closed -> directory
                        .fence(name, closed.version(), patience)
                        .thenCompose(unused -> map.edit(patience, seen -> ending(seen, attemptIn(closed), unused))))
                .thenAccept(ended -> {
                    if (ended.kind(name) != null) {
                        throw inUse();
                    }
                });
    }

    private List<Entry> ending(Topology seen, long attempt, boolean unused) {
        if (attempt == 0 || attemptIn(seen) != attempt) {
            return List.of();
        }
        List<Entry> entries = new ArrayList<>(reopening(seen, name));
        Kind kind = seen.kind(name);
        if (unused && kind != null) {
            entries.add(Entries.deleted(Entries.of(kind)));
            seen.groups().stream()
                    .filter(group -> group.getShard().getKind().equals(name))
                    .forEach(group -> entries.add(Entries.deleted(Entries.of(group.toBuilder()))));
        }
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
