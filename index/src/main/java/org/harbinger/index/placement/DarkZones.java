package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * The zones that have no running server, while fewer than three others have. Whatever took their places in a group would give one
 * zone its majority, and would have to be undone when they return. So they keep their places, as long as the group has three running
 * servers. They lose them after ten minutes, or when a server is added. A zone of one server is only a dead server, and is replaced
 * as usual if five others run. For one thread at a time.
 */
public final class DarkZones {
    /** A zone's servers do not all return at the same moment. */
    private static final long GRACE_NANOS = 30_000_000_000L;

    private static final long PATIENCE_NANOS = 600_000_000_000L;

    private final Map<String, Absence> absences = new HashMap<>();

    private static final class Absence {
        final long sinceNanos;
        long lastNanos;
        boolean givenUp;

        Absence(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    DarkZones() {}

    /** Whether this server is in a dark zone, and so may be keeping its places. */
    public static boolean keepsPlaces(Topology topology, Server server) {
        List<String> running = topology.servers().stream()
                .filter(Server::isAvailable)
                .map(Server::name)
                .toList();
        return !server.draining() && darkBeside(running, topology).contains(server.zone());
    }

    private static Set<String> darkBeside(List<String> running, Topology topology) {
        VoterPolicy policy = new VoterPolicy(topology, running);
        if (running.size() < Replicas.SMALLEST_SIZE
                || !policy.hasBlockingZone(policy.mostApart(Replicas.SMALLEST_SIZE))) {
            return Set.of();
        }
        Set<String> lit = running.stream()
                .map(name -> topology.requireServer(name).zone())
                .collect(Collectors.toSet());
        long leastServers = running.size() < Replicas.LARGEST_SIZE ? 1 : 2;
        Map<String, Long> sizes = topology.servers().stream()
                .map(Server::zone)
                .filter(zone -> !zone.isEmpty() && !lit.contains(zone))
                .collect(Collectors.groupingBy(zone -> zone, Collectors.counting()));
        sizes.values().removeIf(size -> size < leastServers);
        return sizes.keySet();
    }

    /** Goes by heartbeats, since the servers of a zone are not all marked as down in one round. */
    void note(PlacementDraft layout, long nowNanos) {
        for (String zone : darkBeside(List.copyOf(layout.available()), layout.topology())) {
            Absence absence = absences.computeIfAbsent(zone, _ -> new Absence(nowNanos));
            absence.lastNanos = nowNanos;
            absence.givenUp |= nowNanos - absence.sinceNanos >= PATIENCE_NANOS || hasSpareServer(layout);
        }
        absences.values().removeIf(absence -> nowNanos - absence.lastNanos >= GRACE_NANOS);
    }

    /** Such a server has usually just been added, in the place of one that will not return. */
    private static boolean hasSpareServer(PlacementDraft layout) {
        Burdens burdens = layout.burdens();
        double average =
                layout.available().stream().mapToDouble(burdens::of).average().orElse(0);
        return layout.available().stream().anyMatch(server -> burdens.of(server) < average / 2);
    }

    /** Whether the group is to stay as it is, though some of its servers are down. */
    boolean spares(GroupEntry group, PlacementDraft layout) {
        if (absences.isEmpty()) {
            return false;
        }
        List<String> wanted = group.getWantedList();
        List<String> down = wanted.stream().filter(layout.topology()::isDown).toList();
        long dark = down.stream()
                .map(server -> absences.get(layout.zoneOf(server)))
                .filter(absence -> absence != null && !absence.givenUp)
                .count();
        return dark > 0
                && (dark == down.size() || wanted.containsAll(layout.available()))
                && wanted.size() - down.size() >= Replicas.SMALLEST_SIZE
                && Members.isSettled(group)
                && !layout.policy().hasBlockingZone(wanted)
                && wanted.stream().noneMatch(server -> mustLeave(server, layout));
    }

    private static boolean mustLeave(String name, PlacementDraft layout) {
        Server server = layout.topology().server(name);
        return server == null || server.draining() || layout.hasFullDisk(name);
    }
}
