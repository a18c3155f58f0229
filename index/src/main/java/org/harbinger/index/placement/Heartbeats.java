package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.Clock;

/**
 * The heartbeats that the metadata leader has received in one unbroken spell of leading. Silence counts only from the
 * start of the spell, so a leader that is new, or was paused, declares nobody dead at once. For one thread.
 */
final class Heartbeats {
    /** How long a heartbeat stays true: three periods. */
    static final long FRESH_NANOS = 3_000_000_000L;

    private final Clock clock;
    private final long startNanos;
    private final Stragglers stragglers;
    private final Map<String, Heard> heard = new TreeMap<>();

    /** When each server was first found in the metadata. One that has just joined has had no time to be heard. */
    private final Map<String, Long> knownSinceNanos = new TreeMap<>();

    private record Heard(Heartbeat heartbeat, long atNanos) {}

    Heartbeats(Clock clock) {
        this.clock = clock;
        this.stragglers = new Stragglers(clock);
        this.startNanos = clock.monotonicNanos();
    }

    void note(Heartbeat heartbeat) {
        heard.put(heartbeat.getServer(), new Heard(heartbeat, clock.monotonicNanos()));
    }

    /** Whether every server has been heard, or has had the time to be. */
    boolean isComplete(Topology topology) {
        return clock.monotonicNanos() - startNanos > FRESH_NANOS
                || topology.servers().stream().allMatch(server -> server.down() || heard.containsKey(server.name()));
    }

    /** The last heartbeat of each server that is alive. Any thread may read the result. */
    List<Heartbeat> fresh() {
        long nowNanos = clock.monotonicNanos();
        return heard.values().stream()
                .filter(last -> nowNanos - last.atNanos() < FRESH_NANOS)
                .map(Heard::heartbeat)
                .toList();
    }

    /** A draft that gives replicas only to those servers with a {@code fresh} heartbeat whose disk and heap have room. */
    static PlacementDraft layout(Topology topology, Map<Long, GroupLoad> loads, List<Heartbeat> fresh) {
        Set<String> takers = fresh.stream()
                .filter(server -> !server.getDiskFull() && !HeapBudget.isFull(server))
                .map(Heartbeat::getServer)
                .collect(Collectors.toSet());
        return new PlacementDraft(topology, loads, takers::contains, fresh);
    }

    /** Whether a server has just turned out to be starved, which should not wait for the next round. */
    boolean showsNewStraggler(Heartbeat server, Topology topology) {
        return server.getStarvedShare() > 0
                && !topology.isStarved(server.getServer())
                && Stragglers.isStarved(server, fresh());
    }

    /** The entry that lists the servers that are slow or whose heap is full, if that has changed. */
    List<Entry> troubledServers(Topology topology) {
        ClusterEntry.Builder cluster = topology.cluster().toBuilder()
                .clearFullServers()
                .addAllFullServers(running(topology, HeapBudget::isFull))
                .clearOverfullServers()
                .addAllOverfullServers(running(topology, HeapBudget::isOverfull))
                .clearCrowdedServers()
                .addAllCrowdedServers(running(topology, Heartbeat::getCrowded));
        stragglers.list(cluster, fresh());
        return cluster.build().equals(topology.cluster()) ? List.of() : List.of(Entries.of(cluster));
    }

    private List<String> running(Topology topology, Predicate<Heartbeat> test) {
        return heard.values().stream()
                .map(Heard::heartbeat)
                .filter(heartbeat -> !topology.isDown(heartbeat.getServer()) && test.test(heartbeat))
                .map(Heartbeat::getServer)
                .toList();
    }

    /** The entries of the servers that have fallen silent for too long, or have come back. */
    List<Entry> deathsAndReturns(Topology topology) {
        long limitNanos = topology.settings().deadAfterSeconds() * 1_000_000_000L;
        List<Entry> changes = new ArrayList<>();
        knownSinceNanos.keySet().removeIf(name -> topology.server(name) == null);
        for (Server server : topology.servers()) {
            long knownNanos = clock.monotonicNanos()
                    - knownSinceNanos.computeIfAbsent(server.name(), _ -> clock.monotonicNanos());
            if (server.down()
                    ? isAlive(server.name())
                    : Math.min(knownNanos, silenceNanos(server.name())) > limitNanos) {
                changes.add(Entries.of(server.withDown(!server.down())));
            }
        }
        return changes;
    }

    /**
     * A leader that is slow delays the reads of every replica, so none is handed to a process that just began. One
     * whose disk is full would have to hand it on.
     */
    boolean canTakeLead(String server) {
        Heard last = heard.get(server);
        return last != null
                && !last.heartbeat().getWarmingUp()
                && !last.heartbeat().getDiskFull();
    }

    /** Whether {@code heir} can be elected without waiting for a slow disk. Its group serves nothing until it is. */
    boolean canBeElectedQuickly(String heir, List<String> voters) {
        List<String> quick = voters.stream().filter(this::votesQuickly).toList();
        return quick.contains(heir) && 2 * quick.size() > voters.size();
    }

    private boolean votesQuickly(String server) {
        Heard last = heard.get(server);
        return last != null && isAlive(server) && !last.heartbeat().getDiskSlow();
    }

    boolean isAlive(String server) {
        return heard.containsKey(server) && silenceNanos(server) < FRESH_NANOS;
    }

    private long silenceNanos(String server) {
        Heard last = heard.get(server);
        return clock.monotonicNanos() - (last == null ? startNanos : last.atNanos());
    }
}
