package org.harbinger.index.search;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.map.Topology;
import org.harbinger.index.shard.wire.Successor;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.FairQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gets the parts that cover a range of cells, from this server's replica if it can confirm that it is current and
 * otherwise from the first other replica that can. If none can, an unconfirmed part will do. What nobody answers for
 * comes back as a missing part, and only overload fails it. Thread-safe.
 */
final class PartFetcher {
    private final LocalParts local;
    private final Supplier<Topology> topology;
    private final Peers peers;

    PartFetcher(Rpc rpc, LocalParts local, Supplier<Topology> topology, Clock clock) {
        this.local = local;
        this.topology = topology;
        this.peers = new Peers(rpc, clock);
    }

    Peers peers() {
        return peers;
    }

    /** The parts, in order of cell, tile the request's range exactly. Call it on the job's loop, where it completes. */
    CompletableFuture<List<Part>> fetch(PartRequest request, List<String> servers, FairQueue.Job job) {
        CompletableFuture<Part> first = local.has(request.group())
                ? local.read(request, job)
                        .exceptionally(PartFetcher::refuseIfBusy)
                        .thenCompose(part -> switch (part.standing()) {
                            case MISSING -> new PartCall(peers, request, servers, job).send();
                            case UNCONFIRMED -> new PartCall(peers, request, servers, job).sendAfter(part);
                            case CURRENT, EXPIRED -> CompletableFuture.completedFuture(part);
                        })
                : new PartCall(peers, request, servers, job).send();
        return first.thenCompose(part -> part.toCell() == request.toCell()
                ? CompletableFuture.completedFuture(List.of(part))
                : followSplits(request, part, job));
    }

    private static Part refuseIfBusy(Throwable failure) {
        throw isBusy(failure) ? Refusal.overloaded() : new CompletionException(Futures.cause(failure));
    }

    private static boolean isBusy(@Nullable Throwable failure) {
        return failure != null && ClusterException.of(failure).reason() == ClusterException.Reason.BUSY;
    }

    /** The map was stale: the shard has given part of its range away, and says to whom. */
    private CompletableFuture<List<Part>> followSplits(PartRequest request, Part part, FairQueue.Job job) {
        List<CompletableFuture<List<Part>>> pieces = new ArrayList<>();
        if (part.toCell() > part.fromCell()) {
            pieces.add(CompletableFuture.completedFuture(List.of(part)));
        }
        long cell = part.toCell();
        // A shard gives away the top of its range, so its last successor is the nearest.
        for (Successor successor : part.successors().reversed()) {
            long end = Math.min(successor.getToCell(), request.toCell());
            if (successor.getFromCell() <= cell && cell < end) {
                List<String> known = topology.get().membersOf(successor.getGroup());
                pieces.add(fetch(
                        request.forRange(successor.getGroup(), cell, end),
                        known.isEmpty() ? successor.getServersList() : known,
                        job));
                cell = end;
            }
        }
        if (cell < request.toCell()) {
            pieces.add(CompletableFuture.completedFuture(
                    List.of(Part.without(Part.Standing.MISSING, cell, request.toCell()))));
        }
        return concat(pieces);
    }

    static CompletableFuture<List<Part>> concat(List<CompletableFuture<List<Part>>> pieces) {
        return pieces.size() == 1 ? pieces.getFirst() : Futures.gather(pieces, Function.identity());
    }
}
