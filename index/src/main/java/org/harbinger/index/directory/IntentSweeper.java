package org.harbinger.index.directory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes, in the partitions that this server leads, the intents whose writers died or gave up. Without it a sensor
 * could stay frozen until someone next asked for its id. An intent counts as abandoned when two sweeps find it.
 */
final class IntentSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(IntentSweeper.class);
    private static final long PERIOD_NANOS = 4_000_000_000L;

    private final Host host;
    private final Replicas replicas;
    private final Handover handover;

    IntentSweeper(Host host, Replicas replicas, Handover handover) {
        this.host = host;
        this.replicas = replicas;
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
                        IntentSweeper::unfinished))
                .thenComposeAsync(rows -> finish(rows, seenBefore), host.background())
                .whenComplete((seen, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "Cannot finish abandoned registrations yet: {}",
                                Futures.cause(failure).toString());
                    }
                    sweepLater(failure == null ? seen : Set.of());
                });
    }

    private CompletableFuture<Set<Row>> finish(List<Row> unfinished, Set<Row> seenBefore) {
        List<Row> abandoned = unfinished.stream().filter(seenBefore::contains).toList();
        return handover.finish(abandoned, new Patience(host, PERIOD_NANOS)).thenApply(_ -> new HashSet<>(unfinished));
    }

    private static boolean leadsPartition(Group group) {
        return group.isLeading() && group.machine() instanceof DirectoryMachine;
    }

    private static CompletableFuture<List<Row>> unfinished(Group group) {
        return CompletableFuture.supplyAsync(
                () -> ((DirectoryMachine) group.machine()).unfinished(Registry.MAX_BATCH), group.loop());
    }
}
