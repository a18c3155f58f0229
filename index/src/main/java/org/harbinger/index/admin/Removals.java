package org.harbinger.index.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deletions of kinds and gateways. The operator's only write is the first, which closes the thing in the metadata. All later
 * steps follow from the metadata and are safe to repeat, so the metadata leader carries on any deletion that its request has left.
 */
record Removals(
        Host host, Replicas replicas, Surveys surveys, ShardCalls shards, Directory directory, Restores restores) {
    private static final Logger LOG = LoggerFactory.getLogger(Removals.class);
    private static final long SWEEP_PERIOD_NANOS = 2_000_000_000L;

    KindRemoval ofKind(String name, RetryDeadline deadline) {
        return new KindRemoval(directory.metadataWriter(), shards, directory, this::runningServers, name, deadline);
    }

    GatewayRemoval ofGateway(String id, RetryDeadline deadline) {
        return new GatewayRemoval(directory.metadataWriter(), shards, directory, restores, id, deadline);
    }

    /** Those that can take a new kind's first shard. */
    CompletableFuture<List<String>> runningServers() {
        return surveys.ofAll(Service.REPORT, Heartbeat.parser()).thenApply(reports -> List.copyOf(reports.keySet()));
    }

    /** A deletion counts as left when two sweeps in a row find it. */
    void sweepFromNowOn() {
        MetadataCache metadata = directory.metadataWriter().metadata();
        ClusterEntry before = metadata.topology().cluster();
        Futures.after(metadata.loop(), SWEEP_PERIOD_NANOS)
                .thenCompose(_ -> leadsMetadata() && !metadata.topology().isRecovering()
                        ? sweep(before, metadata.topology())
                        : Futures.done())
                .whenComplete((_, _) -> sweepFromNowOn());
    }

    private CompletableFuture<Void> sweep(ClusterEntry before, Topology now) {
        return CompletableFuture.allOf(
                carryOn(
                        before.getClosedKindsMap(),
                        now.cluster().getClosedKindsMap(),
                        (name, deadline) -> ofKind(name, deadline).carryOn(now)),
                carryOn(
                        before.getClosedGatewaysMap(),
                        now.cluster().getClosedGatewaysMap(),
                        (id, deadline) -> ofGateway(id, deadline).carryOn(now)));
    }

    private CompletableFuture<?> carryOn(
            Map<String, Long> before,
            Map<String, Long> now,
            BiFunction<String, RetryDeadline, CompletableFuture<?>> step) {
        Map<String, Long> left = new TreeMap<>(now);
        left.entrySet().retainAll(before.entrySet());
        return Futures.each(
                left.keySet(),
                name -> RetryDeadline.run(
                                host,
                                RetryDeadline.USUAL_NANOS,
                                deadline -> Futures.discard(step.apply(name, deadline)))
                        .exceptionally(failure -> {
                            LOG.info(
                                    "Did not delete {}: {}",
                                    name,
                                    Futures.cause(failure).getMessage());
                            return null;
                        }));
    }

    private boolean leadsMetadata() {
        Group replica = replicas.local(Topology.METADATA_GROUP);
        return replica != null && replica.isLeading();
    }
}
