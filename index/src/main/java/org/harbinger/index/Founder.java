package org.harbinger.index;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Kind;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWatch;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.ClusterEntry;
import org.harbinger.index.map.wire.Delta;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.map.wire.WatchReply;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.index.placement.PlacementDraft;

/**
 * Creates a cluster: the map's group, and one first change that holds the settings, the founding servers, the built-in
 * kinds and every first group. The map's leader then creates those groups as it would any other.
 */
final class Founder {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final long LISTEN_NANOS = 3_000_000_000L;

    private final Replicas replicas;
    private final MapCache map;
    private final MapWatch watch;
    private final List<String> founders;

    Founder(Replicas replicas, MapCache map, MapWatch watch, NodeConfig config) {
        this.replicas = replicas;
        this.map = map;
        this.watch = watch;
        TreeSet<String> names = new TreeSet<>(config.seeds().keySet());
        names.add(config.name());
        this.founders = List.copyOf(names);
    }

    /** Tries once. It is safe to repeat, and does nothing once any founder knows of a cluster. */
    CompletableFuture<Void> found(Founding founding) {
        if (map.topology().version() > 0) {
            return Futures.done();
        }
        // A server without seeds can learn that it was wiped only from the cluster that calls it.
        return Futures.after(map.loop(), founders.size() == 1 ? LISTEN_NANOS : 0)
                .thenCompose(_ -> Futures.each(founders, watch::consult))
                .thenCompose(replies -> {
                    if (map.topology().version() > 0) {
                        return Futures.done();
                    }
                    List<Entry> entries = firstEntries(founding, replies);
                    List<String> members = draft(entries).membersOf(Topology.MAP_GROUP);
                    return replicas.create(Topology.MAP_GROUP, GroupRole.MAP.descriptor(), members, TIMEOUT)
                            .thenCompose(_ -> Futures.discard(map.write(Topology.EMPTY, entries)));
                });
    }

    private static List<Entry> firstEntries(Founding founding, List<WatchReply> founders) {
        List<Entry> entries = new ArrayList<>();
        entries.add(Entries.of(Entries.withSettings(ClusterEntry.getDefaultInstance(), founding.settings())
                .setOperatorTokenHash(founding.operatorTokenHash())));
        founders.forEach(reply -> entries.add(Entries.of(Entries.server(reply.getServer()))));
        PlacementDraft layout = new PlacementDraft(draft(entries), Map.of(), _ -> true);
        layout.add(GroupEntry.newBuilder().setCreated(true));
        for (int partition = 0; partition < founding.directoryPartitions(); partition++) {
            layout.add(GroupEntry.newBuilder().setDirectoryPartition(partition));
        }
        for (Kind kind : Kind.BUILT_IN) {
            entries.add(Entries.of(kind));
            layout.addKind(kind);
        }
        entries.addAll(layout.changes());
        return entries;
    }

    private static Topology draft(List<Entry> entries) {
        return Topology.EMPTY.with(
                Delta.newBuilder().setVersion(1).addAllEntries(entries).build());
    }
}
