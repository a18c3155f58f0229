package org.harbinger.lab.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;

/**
 * Counts the packets that the servers of a replay send, and to how many others. A real server spends most of its background
 * time on those, and they can be counted for more servers than one machine could run.
 */
final class PacketCount {
    /** Frames that leave for one machine within this time would share a packet. */
    private static final long SHARED_NANOS = 100_000;

    /** A server's peers are those that it sends more packets a second than this, which heartbeats and clocks alone do not reach. */
    private static final double PEER_RATE = 5;

    private record Route(Machine from, Machine to) {}

    private static final class Sent {
        long packets;
        long lastNanos;
    }

    private final Rig rig;
    private final Map<Route, Sent> routes = new HashMap<>();
    private Map<Long, GroupEntry> groups = Map.of();
    private long startNanos;
    private double seconds;
    private long moved;
    private long newLeaders;

    PacketCount(Rig rig) {
        this.rig = rig;
    }

    void start() {
        startNanos = rig.simulation().nowNanos();
        groups = groupsNow();
        rig.simulation().network().tap(this::note);
    }

    void stop() {
        rig.simulation().network().tap((_, _) -> {});
        seconds = (rig.simulation().nowNanos() - startNanos) / 1e9;
        moved = changed((one, other) -> Set.copyOf(one).equals(Set.copyOf(other)));
        newLeaders = changed((one, other) -> one.getFirst().equals(other.getFirst()));
    }

    void describe(ReportFiles files) {
        double servers = rig.servers().size();
        var peers = routes.entrySet().stream()
                .filter(route -> route.getKey().to.role() == Role.SERVER)
                .filter(route -> route.getValue().packets > PEER_RATE * seconds)
                .collect(Collectors.groupingBy(route -> route.getKey().from, Collectors.counting()))
                .values()
                .stream()
                .mapToLong(count -> count)
                .summaryStatistics();
        long gatewayRoutes = routes.keySet().stream()
                .filter(route -> route.to.role() == Role.GATEWAY)
                .count();
        files.remark(
                "packets",
                String.format(
                        Locale.ROOT,
                        "a server sends %.0f a second to servers and %.0f to gateways; it has %.1f peers, at most %d; a gateway"
                                + " hears %.2f servers; of %d groups, %d moved and %d were given another leader",
                        packetsTo(Role.SERVER) / seconds / servers,
                        packetsTo(Role.GATEWAY) / seconds / servers,
                        peers.getSum() / servers,
                        Math.max(0, peers.getMax()),
                        (double) gatewayRoutes / rig.gateways().size(),
                        groups.size(),
                        moved,
                        newLeaders));
    }

    private void note(Machine from, Machine to) {
        if (from.role() == Role.SERVER && from != to) {
            Sent sent = routes.computeIfAbsent(new Route(from, to), _ -> new Sent());
            long nowNanos = rig.simulation().nowNanos();
            if (nowNanos - sent.lastNanos > SHARED_NANOS) {
                sent.packets++;
                sent.lastNanos = nowNanos;
            }
        }
    }

    private long packetsTo(Role role) {
        return routes.entrySet().stream()
                .filter(route -> route.getKey().to.role() == role)
                .mapToLong(route -> route.getValue().packets)
                .sum();
    }

    private long changed(BiPredicate<List<String>, List<String>> same) {
        return groupsNow().values().stream()
                .filter(now -> !same.test(
                        now.getWantedList(),
                        groups.getOrDefault(now.getId(), now).getWantedList()))
                .count();
    }

    private Map<Long, GroupEntry> groupsNow() {
        return rig.servers().stream()
                .map(SimServer::life)
                .filter(Objects::nonNull)
                .limit(1)
                .flatMap(life -> life.node().topology().groups().stream())
                .collect(Collectors.toMap(GroupEntry::getId, group -> group));
    }
}
