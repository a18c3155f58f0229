package org.harbinger.index.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.Server;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Entry;

/**
 * Keeps the map's list of the servers that may not be given the map. One is listed once it is idle, and stays so for a
 * while after its return. So no server that a recent copy of the map has as idle and listed can have held the map since,
 * which lets {@link MapWitnesses} go on without it. For the map's loop.
 */
final class IdleServers {
    /** The 35 s for which a folder counts as no old copy, and slack for the map in it to have lagged. */
    private static final long BARRED_NANOS = Duration.ofSeconds(45).toNanos();

    /** When each listed server was first seen to be back, under the entry that it has now. */
    private final Map<String, Return> returns = new HashMap<>();

    private record Return(long entryVersion, long atNanos) {}

    /** Whether a server holds nothing of the map, and takes no replicas. */
    static boolean isIdle(Topology topology, Server server) {
        return !server.isAvailable()
                && !MapWitnesses.serversOf(topology, Topology.MAP_GROUP).contains(server.name());
    }

    static boolean isBarred(Topology topology, String server) {
        return topology.cluster().getBarredServersList().contains(server);
    }

    /** The entry with the list, if that should change. A map with under three copies bars no more of those who could give it one. */
    List<Entry> changes(Topology topology, long nowNanos) {
        boolean whole = MapWitnesses.serversOf(topology, Topology.MAP_GROUP).size() >= Replicas.SMALLEST_SIZE;
        List<String> barred = topology.servers().stream()
                .filter(server -> isBarred(topology, server.name())
                        ? isIdle(topology, server) || backForNanos(topology, server, nowNanos) < BARRED_NANOS
                        : whole && isIdle(topology, server))
                .map(Server::name)
                .toList();
        returns.keySet().removeIf(name -> !isBarred(topology, name));
        return barred.equals(topology.cluster().getBarredServersList())
                ? List.of()
                : List.of(Entries.of(
                        topology.cluster().toBuilder().clearBarredServers().addAllBarredServers(barred)));
    }

    /** Any change to its entry starts the count again, since it may have been idle in between, under another leader. */
    private long backForNanos(Topology topology, Server server, long nowNanos) {
        Return now = new Return(topology.versionOf(Entries.of(server)), nowNanos);
        return nowNanos
                - returns.merge(server.name(), now, (old, _) -> old.entryVersion == now.entryVersion ? old : now)
                        .atNanos;
    }
}
