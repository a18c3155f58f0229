package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.HeapRoom;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.placement.PlacementDraft;

/** Adds kinds, each with its first shard, and changes them. {@link KindRemoval} deletes them. */
record KindWriter(MetadataCache metadata, MetadataWriter writer, Removals removals, ShardNotices notices) {
    private static final int MAX_KINDS = 1_000;

    CompletableFuture<Void> put(Kind kind) {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh)
                .thenCompose(removals.ofKind(kind.name(), deadline)::finish)
                .thenCompose(_ -> removals.runningServers())
                .thenCompose(alive -> write(kind.name(), _ -> kind, alive, deadline))
                .thenCompose(_ -> awaitFirstShard(kind.name(), deadline)));
    }

    CompletableFuture<Void> replace(Kind kind) {
        return metadata.serve(deadline -> removals.ofKind(kind.name(), deadline)
                .run(kind)
                .thenCompose(existed -> existed
                        ? Futures.done()
                        : removals.runningServers()
                                .thenCompose(alive -> write(kind.name(), _ -> kind, alive, deadline))
                                .thenAccept(_ -> {}))
                .thenCompose(_ -> awaitFirstShard(kind.name(), deadline)));
    }

    CompletableFuture<Kind> change(String name, UnaryOperator<Kind> change) {
        return metadata.serve(deadline -> write(name, seen -> change.apply(seen.requireKind(name)), List.of(), deadline)
                .thenApply(topology -> topology.requireKind(name)));
    }

    /** The shards are told even of a write that changes nothing, since it may repeat one that they never heard of. */
    private CompletableFuture<Topology> write(
            String name, Function<Topology, Kind> kind, List<String> alive, RetryDeadline deadline) {
        AtomicBoolean existed = new AtomicBoolean();
        return writer.edit(deadline, MetadataWriter.kind(name), seen -> {
                    existed.set(seen.kind(name) != null);
                    return entries(seen, kind.apply(seen), alive);
                })
                .thenCompose(saved -> (existed.get() ? notices.redefine(name, saved, deadline) : Futures.done())
                        .thenApply(_ -> saved));
    }

    private static List<Entry> entries(Topology topology, Kind kind, List<String> alive) {
        if (KindRemoval.isDoomed(topology, kind.name())) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "kind " + kind.name() + " is being deleted; put it again");
        }
        List<Entry> entries = new ArrayList<>(List.of(Entries.of(kind)));
        entries.addAll(KindRemoval.reopening(topology, kind.name()));
        Kind old = topology.kind(kind.name());
        if (old == null) {
            Refusal.require(topology.kinds().size() < MAX_KINDS, "kind", "cannot be added: the limit is " + MAX_KINDS);
            HeapRoom.GROUP.require(topology);
            PlacementDraft layout = new PlacementDraft(topology, Map.of(), alive::contains);
            layout.addKind(kind);
            entries.addAll(layout.changes());
        } else if (old.family() != kind.family()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "the family of " + kind.name() + " is fixed; delete the kind first, or add another");
        }
        return entries;
    }

    private CompletableFuture<Void> awaitFirstShard(String kind, RetryDeadline deadline) {
        return deadline.retry(() -> metadata.topology().groups().stream()
                        .anyMatch(group -> !group.getCreated()
                                && group.getShard().getKind().equals(kind))
                ? CompletableFuture.failedFuture(RetryDeadline.notYet("the kind's first shard is not created yet"))
                : Futures.done());
    }
}
