package org.harbinger.index.admin;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.wire.SplitReply;
import org.harbinger.index.placement.wire.SplitRequest;

/** Asks the metadata's leader to split the busiest shards now, and waits for those splits. */
record SplitRequests(Rpc rpc, MetadataCache metadata, MetadataWatch watch) {
    private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(10);

    CompletableFuture<Integer> splitBusiest(int count) {
        return metadata.serve(deadline -> {
            Refusal.require(count >= 1, "count", "must be at least 1");
            return deadline.retry(() -> metadata.refresh().thenCompose(topology -> askToSplit(topology, count)))
                    .thenCompose(children ->
                            deadline.retry(metadata::refresh).thenCompose(_ -> awaitSplits(children, deadline)));
        });
    }

    private CompletableFuture<List<Long>> askToSplit(Topology topology, int count) {
        String leader = watch.leader();
        if (leader == null) {
            throw RetryDeadline.notYet("the metadata has no leader");
        }
        SplitRequest request = SplitRequest.newBuilder()
                .setCount(count)
                .setMetadataVersion(topology.version())
                .build();
        return rpc.call(leader, Service.SPLIT_BUSIEST.number(), request.toByteString(), SPLIT_TIMEOUT)
                .thenApply(reply -> Futures.parse(SplitReply.parser(), reply).getNewGroupsList());
    }

    /** Gives the number of {@code children} that took over a range; the others were abandoned. */
    private CompletableFuture<Integer> awaitSplits(List<Long> children, RetryDeadline deadline) {
        return deadline.retry(() -> {
            List<GroupEntry> kept = children.stream()
                    .map(metadata.topology()::group)
                    .filter(Objects::nonNull)
                    .toList();
            return kept.stream().anyMatch(child -> child.getShard().getParent() != 0)
                    ? CompletableFuture.failedFuture(
                            RetryDeadline.notYet("the split has begun, and will finish by itself"))
                    : CompletableFuture.completedFuture(kept.size());
        });
    }
}
