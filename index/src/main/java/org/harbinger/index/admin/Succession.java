package org.harbinger.index.admin;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.ControlSeats;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.OperatorTokens;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.WatchReply;

/**
 * Settles, for one run of a forced recovery, whether the servers that it leaves behind can still serve as the old cluster.
 * They cannot once a majority of the {@link ControlSeats} has saved the recovery. Otherwise the survivors are a new cluster.
 * Two clusters would each spend every sensor's budget, so the new one reads none until the operator says that the old one has stopped.
 */
final class Succession {
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final Restores restores;
    private final boolean saidToBeStopped;
    private final Map<String, WatchReply> repliesBefore = new ConcurrentHashMap<>();
    private volatile boolean shutOut;

    Succession(MetadataCache metadata, MetadataWatch watch, Restores restores, boolean oldClusterStopped) {
        this.metadata = metadata;
        this.watch = watch;
        this.restores = restores;
        this.saidToBeStopped = oldClusterStopped;
    }

    /** Call it before the metadata is forced, which wipes out who its voters were. */
    CompletableFuture<?> countSeats(List<String> survivors, RetryDeadline deadline) {
        if (OperatorTokens.isReplacementDue(metadata.topology())) {
            return Futures.done(); // An interrupted run has forced it already.
        }
        return Futures.each(
                survivors,
                server -> deadline.retry(() -> watch.consult(server))
                        .thenAccept(reply -> repliesBefore.put(server, reply)));
    }

    /** Has the surviving seats save the forced metadata. */
    CompletableFuture<Void> inform(Topology forced) {
        ControlSeats seats = new ControlSeats(forced, repliesBefore);
        return Futures.gather(
                        seats.intact(),
                        seat -> watch.saveOn(seat, forced)
                                .handle((_, failure) -> failure == null ? List.of(seat) : List.<String>of()))
                .thenAccept(informed -> shutOut = seats.shutOutTheRest(informed));
    }

    /** The entries that make the forced metadata that of a new cluster, if it must be. */
    List<Entry> precautions(long epoch, Topology seen) {
        return shutOut || saidToBeStopped
                ? List.of()
                : GatewayWrite.leavingOldCluster(seen, Recoveries.heldBy(epoch, seen));
    }

    /** Resumes the gateways if the operator has confirmed it, and adds to the report how they stand. */
    CompletableFuture<List<String>> conclude(
            List<String> report, RetryDeadline deadline, Consumer<Topology> requireCaller) {
        if (!metadata.topology().cluster().getRepairs().hasOldCluster()) {
            return CompletableFuture.completedFuture(report);
        }
        CompletableFuture<String> line = saidToBeStopped
                ? deadline.retry(metadata::refresh)
                        .thenAccept(requireCaller)
                        .thenCompose(_ -> restores.distrustAgain(deadline))
                        .thenCompose(_ -> metadata.edit(deadline, seen -> {
                            requireCaller.accept(seen);
                            return GatewayWrite.oldClusterStopped(seen);
                        }))
                        .thenApply(
                                _ -> "The gateways that a recovery paused are resumed. Every budget counts as spent.")
                : CompletableFuture.completedFuture(RecoveryReport.NEW_CLUSTER + " " + RecoveryReport.WAY_TO_RESUME);
        return line.thenApply(
                last -> Stream.concat(report.stream(), Stream.of(last)).toList());
    }
}
