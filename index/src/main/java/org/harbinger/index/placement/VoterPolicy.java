package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Zones;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * How many voters each group should have: five, or as many as there are servers, and never fewer than three. The settings
 * can hold groups to three. So do zones, where more voters would let the loss of a zone stop a group
 * that three would carry through it. journal/five-voters.md has the reasons.
 */
public final class VoterPolicy {
    private final Zones zones;
    private final Settings settings;
    private final int servers;
    private final List<String> mostApart;
    private final int affordable;

    /** For the servers that are neither down nor draining. */
    public VoterPolicy(Topology topology) {
        this(
                topology,
                topology.servers().stream()
                        .filter(Server::isAvailable)
                        .map(Server::name)
                        .toList());
    }

    VoterPolicy(Topology topology, List<String> candidates) {
        this.zones = zonesOf(topology);
        this.settings = topology.settings();
        this.servers = candidates.size();
        this.mostApart = mostApartFirst(candidates);
        this.affordable = safePrefix(mostApart);
    }

    /** As it will be when the servers that are down have returned. */
    static VoterPolicy withNoneDown(Topology topology) {
        return new VoterPolicy(
                topology,
                topology.servers().stream()
                        .filter(server -> !server.draining())
                        .map(Server::name)
                        .toList());
    }

    static Zones zonesOf(Topology topology) {
        return new Zones(name -> {
            Server server = topology.server(name);
            return server == null ? "" : server.zone();
        });
    }

    /** How many voters the metadata's entry for a group asks for, or would if there were three servers. */
    static int plannedFor(GroupEntry group) {
        return Math.max(Replicas.SMALLEST_SIZE, group.getWantedCount());
    }

    public int votersOf(GroupEntry group) {
        return Math.clamp(affordable, Replicas.SMALLEST_SIZE, limitOf(group));
    }

    /** Judges groups by the best that this policy could give them. */
    public Survival survival() {
        return new Survival(zones, this);
    }

    /** How many voters the group would have if its servers had no zones. */
    public int votersWithoutZonesOf(GroupEntry group) {
        return Math.clamp(servers, Replicas.SMALLEST_SIZE, limitOf(group));
    }

    /** How many of these servers to take, from the first on, so that no more zones can stop them than can stop the first three. */
    int safePrefix(List<String> voters) {
        int count = voters.size();
        while (count > Replicas.SMALLEST_SIZE
                && zones.blocking(voters.subList(0, count))
                        > zones.blocking(voters.subList(0, Replicas.SMALLEST_SIZE))) {
            count--;
        }
        return count;
    }

    boolean hasBlockingZone(List<String> voters) {
        return zones.blocking(voters) > 0;
    }

    /** Whether no more zones can stop {@code voters} than can stop {@code others}. */
    boolean bearsZoneLossesAsWell(List<String> voters, List<String> others) {
        return zones.blocking(voters) <= zones.blocking(others);
    }

    /** Up to {@code count} of the servers, which share zones as little as any can. */
    List<String> mostApart(int count) {
        return mostApart.subList(0, Math.min(count, mostApart.size()));
    }

    /** How many of a group's voters one zone may have: less than half, or as few as the zones allow. */
    int mostInAZone(int voters) {
        List<String> best = mostApart(voters);
        return Math.max(
                (voters - 1) / 2,
                1
                        + best.stream()
                                .mapToInt(server -> zones.beside(server, best))
                                .max()
                                .orElse(0));
    }

    private int limitOf(GroupEntry group) {
        return group.hasShard() ? settings.replicas() : settings.metadataReplicas();
    }

    /** Up to five servers: one of each zone, then a second of each, and so on. */
    private List<String> mostApartFirst(List<String> candidates) {
        Map<String, Integer> taken = new HashMap<>();
        Map<String, Integer> turns = new HashMap<>();
        for (String server : candidates) {
            String zone = zones.zoneOf().apply(server);
            turns.put(server, zone.isEmpty() ? 1 : taken.merge(zone, 1, Integer::sum));
        }
        List<String> ordered = new ArrayList<>(candidates);
        ordered.sort(Comparator.comparing(server -> turns.getOrDefault(server, 0)));
        return ordered.subList(0, Math.min(ordered.size(), Replicas.LARGEST_SIZE));
    }
}
