package org.harbinger.index.directory;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes, in the partitions that this server leads, the intents whose writers died or gave up. Without it a sensor
 * could stay frozen until someone next asked for its id. An intent counts as abandoned when two sweeps find it. Each sweep also
 * gives the {@link ShareSweeper} its turn.
 */
final class IntentSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(IntentSweeper.class);
    private static final long PERIOD_NANOS = 4_000_000_000L;

    /** The shards of an intent's old home and of its new one. */
    private record Route(long source, long target) {
        static Route of(Row row, Topology topology) {
            return new Route(
                    ShardCalls.ownerOf(row.getHome(), topology),
                    ShardCalls.ownerOf(row.getIntent().getTarget(), topology));
        }
    }

    private final Host host;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final Handover handover;
    private final ShareSweeper shares;

    IntentSweeper(Host host, Replicas replicas, MetadataCache metadata, Handover handover, ShareSweeper shares) {
        this.shares = shares;
        this.host = host;
        this.replicas = replicas;
        this.metadata = metadata;
        this.handover = handover;
    }

    void start() {
        sweepLater(Set.of());
    }

    private void sweepLater(Set<Row> seenBefore) {
        Futures.after(host.loops().getLast(), PERIOD_NANOS)
                .thenCompose(_ -> Futures.gather(
                        replicas.groups().stream()
                                .filter(IntentSweeper::leadsPartition)
                                .toList(),
                        this::visit))
                .thenComposeAsync(rows -> finish(rows, seenBefore), host.background())
                .whenComplete((seen, failure) -> {
                    if (failure != null) {
                        warn(failure);
                    }
                    sweepLater(failure == null ? seen : Set.of());
                });
    }

    /** A batch ends only when all its shards have taken it, so each route has its own: a stuck shard holds up no other. */
    private CompletableFuture<Set<Row>> finish(List<Row> unfinished, Set<Row> seenBefore) {
        Topology topology = metadata.topology();
        Map<Route, List<Row>> abandoned = unfinished.stream()
                .filter(seenBefore::contains)
                .collect(
                        Collectors.groupingBy(row -> Route.of(row, topology), LinkedHashMap::new, Collectors.toList()));
        return Futures.each(abandoned.values(), this::finishSome).handle((_, failure) -> {
            if (failure != null) {
                warn(failure);
            }
            return new HashSet<>(unfinished);
        });
    }

    private CompletableFuture<Void> finishSome(List<Row> rows) {
        List<Row> batch = rows.subList(0, Math.min(rows.size(), Registry.MAX_BATCH));
        return Futures.attempt(() -> handover.finish(batch, new RetryDeadline(host, PERIOD_NANOS)));
    }

    private static void warn(Throwable failure) {
        LOG.warn(
                "Cannot finish abandoned registrations yet: {}",
                Futures.cause(failure).toString());
    }

    private static boolean leadsPartition(Group group) {
        return group.isLeading() && group.machine() instanceof DirectoryMachine;
    }

    /** Gives the partition's unfinished intents. */
    private CompletableFuture<List<Row>> visit(Group group) {
        return CompletableFuture.supplyAsync(
                () -> {
                    shares.takeUp(group);
                    return ((DirectoryMachine) group.machine()).unfinished();
                },
                group.loop());
    }
}
