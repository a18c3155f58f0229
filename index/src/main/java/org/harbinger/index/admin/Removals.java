package org.harbinger.index.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.Surveys;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.ClusterEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deletions of kinds and gateways. The operator's only write is the first, which closes the thing in the map. All later
 * steps follow from the map and are safe to repeat, so the map's leader carries on any deletion that its request has left.
 */
record Removals(Host host, Replicas replicas, Surveys surveys, ShardCalls shards, Directory directory) {
    private static final Logger LOG = LoggerFactory.getLogger(Removals.class);
    private static final long SWEEP_PERIOD_NANOS = 2_000_000_000L;

    KindRemoval ofKind(String name, Patience patience) {
        return new KindRemoval(directory.mapWriter(), shards, directory, this::runningServers, name, patience);
    }

    GatewayRemoval ofGateway(String id, Patience patience) {
        return new GatewayRemoval(directory.mapWriter(), shards, directory, id, patience);
    }

    /** Those that can take a new kind's first shard. */
    CompletableFuture<List<String>> runningServers() {
        return surveys.ofAll(Service.REPORT, Heartbeat.parser()).thenApply(reports -> List.copyOf(reports.keySet()));
    }

    /** A deletion counts as left when two sweeps in a row find it. */
    void sweepFromNowOn() {
        MapCache map = directory.mapWriter().map();
        ClusterEntry before = map.topology().cluster();
        Futures.after(map.loop(), SWEEP_PERIOD_NANOS)
                .thenCompose(_ ->
                        leadsMap() && !map.topology().isRecovering() ? sweep(before, map.topology()) : Futures.done())
                .whenComplete((_, _) -> sweepFromNowOn());
    }

    private CompletableFuture<Void> sweep(ClusterEntry before, Topology now) {
        return CompletableFuture.allOf(
                carryOn(
                        before.getClosedKindsMap(),
                        now.cluster().getClosedKindsMap(),
                        (name, patience) -> ofKind(name, patience).carryOn(now)),
                carryOn(
                        before.getClosedGatewaysMap(),
                        now.cluster().getClosedGatewaysMap(),
                        (id, patience) -> ofGateway(id, patience).carryOn(now)));
    }

    private CompletableFuture<?> carryOn(
            Map<String, Long> before, Map<String, Long> now, BiFunction<String, Patience, CompletableFuture<?>> step) {
        Map<String, Long> left = new TreeMap<>(now);
        left.entrySet().retainAll(before.entrySet());
        return Futures.each(
                left.keySet(),
                name -> Patience.run(
                                host, Patience.USUAL_NANOS, patience -> Futures.discard(step.apply(name, patience)))
                        .exceptionally(failure -> {
                            LOG.info(
                                    "Did not delete {}: {}",
                                    name,
                                    Futures.cause(failure).getMessage());
                            return null;
                        }));
    }

    private boolean leadsMap() {
        Group replica = replicas.local(Topology.MAP_GROUP);
        return replica != null && replica.isLeading();
    }
}
