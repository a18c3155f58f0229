package org.harbinger.index.admin;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.map.ControlSeats;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.MapWatch;
import org.harbinger.index.map.OperatorTokens;
import org.harbinger.index.map.Recoveries;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.map.wire.WatchReply;

/**
 * Settles, for one run of a forced recovery, whether the servers that it leaves behind can still serve as the old cluster.
 * They cannot once a majority of the {@link ControlSeats} has saved the recovery. Otherwise the survivors are a new cluster.
 * Two clusters would each spend every sensor's budget, so the new one reads none until the operator says that the old one has stopped.
 */
final class Succession {
    private final MapCache map;
    private final MapWatch watch;
    private final Restores restores;
    private final boolean saidToBeStopped;
    private final Map<String, WatchReply> repliesBefore = new ConcurrentHashMap<>();
    private volatile boolean shutOut;

    Succession(MapCache map, MapWatch watch, Restores restores, boolean oldClusterStopped) {
        this.map = map;
        this.watch = watch;
        this.restores = restores;
        this.saidToBeStopped = oldClusterStopped;
    }

    /** Call it before the map is forced, which wipes out who its voters were. */
    CompletableFuture<?> countSeats(List<String> survivors, Patience patience) {
        if (OperatorTokens.isReplacementDue(map.topology())) {
            return Futures.done(); // An interrupted run has forced it already.
        }
        return Futures.each(
                survivors,
                server -> patience.retry(() -> watch.consult(server))
                        .thenAccept(reply -> repliesBefore.put(server, reply)));
    }

    /** Has the surviving seats save the forced map. */
    CompletableFuture<Void> inform(Topology forced) {
        ControlSeats seats = new ControlSeats(forced, repliesBefore);
        return Futures.gather(
                        seats.intact(),
                        seat -> watch.saveOn(seat, forced)
                                .handle((_, failure) -> failure == null ? List.of(seat) : List.<String>of()))
                .thenAccept(informed -> shutOut = seats.shutOutTheRest(informed));
    }

    /** The entries that make the forced map that of a new cluster, if it must be. */
    List<Entry> precautions(long epoch, Topology seen) {
        return shutOut || saidToBeStopped
                ? List.of()
                : GatewayWrite.leavingOldCluster(seen, Recoveries.heldBy(epoch, seen));
    }

    /** Resumes the gateways if the operator has given the word, and adds to the report how they stand. */
    CompletableFuture<List<String>> conclude(List<String> report, Patience patience) {
        if (!map.topology().cluster().getRepairs().hasOldCluster()) {
            return CompletableFuture.completedFuture(report);
        }
        CompletableFuture<String> line = saidToBeStopped
                ? restores.distrustAgain(patience)
                        .thenCompose(_ -> map.edit(patience, GatewayWrite::oldClusterStopped))
                        .thenApply(
                                _ -> "The gateways that a recovery paused are resumed. Every budget counts as spent.")
                : CompletableFuture.completedFuture(RecoveryReport.NEW_CLUSTER + " " + RecoveryReport.WAY_TO_RESUME);
        return line.thenApply(
                last -> Stream.concat(report.stream(), Stream.of(last)).toList());
    }
}
