package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.Area;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.map.Topology;
import org.harbinger.index.search.wire.AskPart;
import org.harbinger.index.search.wire.PartReply;
import org.harbinger.index.shard.wire.Successor;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gets the parts that cover a range of cells, from this server's replica if it can confirm that it is current and
 * otherwise from the first other replica that can. If none can, an unconfirmed part will do. What nobody answers for
 * comes back as a missing part, and only overload fails it. Thread-safe.
 */
final class PartFetcher {
    /** A replica that is slower than this may be paused or cut off, so the next is asked as well. */
    private static final long HEDGE_NANOS = 40_000_000;

    private static final long LARGE_HEDGE_NANOS = 250_000_000;
    /** Even a server that answers others may have lost this request. */
    private static final long LATEST_HEDGE_NANOS = 2_000_000_000;

    private static final long REPLY_MILLIS = 4_000;

    private final Rpc rpc;
    private final LocalParts local;
    private final Supplier<Topology> topology;
    private final Clock clock;
    private final AtomicInteger turn = new AtomicInteger();
    private final Map<String, ServerHealth> healths = new ConcurrentHashMap<>();

    PartFetcher(Rpc rpc, LocalParts local, Supplier<Topology> topology, Clock clock) {
        this.rpc = rpc;
        this.local = local;
        this.topology = topology;
        this.clock = clock;
    }

    /** The parts, in order of cell, tile the request's range exactly. Call it on the job's loop, where it completes. */
    CompletableFuture<List<Part>> fetch(PartRequest request, List<String> servers, FairQueue.Job job) {
        CompletableFuture<Part> first = local.has(request.group())
                ? local.read(request, job)
                        .exceptionally(PartFetcher::refuseIfBusy)
                        .thenCompose(part -> switch (part.standing()) {
                            case MISSING -> new Race(request, servers, job).start();
                            case UNCONFIRMED -> new Race(request.withoutWait(), servers, job).improveOn(part);
                            case CURRENT, EXPIRED -> CompletableFuture.completedFuture(part);
                        })
                : new Race(request, servers, job).start();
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

    private ServerHealth health(String server) {
        ServerHealth known = healths.get(server);
        return known != null ? known : healths.computeIfAbsent(server, _ -> new ServerHealth(clock, HEDGE_NANOS));
    }

    /** Asks other servers one after another, without waiting long for any. Confined to its loop. */
    private final class Race {
        private final PartRequest request;
        private final FairQueue.Job job;
        private final Loop loop;
        private final AskPart ask;
        private final List<String> servers = new ArrayList<>();
        private final CompletableFuture<Part> result = new CompletableFuture<>();

        /** The servers that have been asked and have yet to answer. */
        private final List<String> pending = new ArrayList<>();

        private Cancellable timer = () -> {};
        private @Nullable Part unconfirmed;
        private int asked;
        private boolean busy;

        Race(PartRequest request, List<String> members, FairQueue.Job job) {
            this.job = job;
            this.request = request;
            this.loop = job.loop();
            this.ask = PartCodec.encode(request);
            members.stream().filter(server -> !server.equals(rpc.self())).forEach(servers::add);
            Collections.rotate(servers, turn.getAndIncrement());
            askSuspectsLast();
        }

        private void askSuspectsLast() {
            for (int next = 0, left = servers.size(); left > 0; left--) {
                if (health(servers.get(next)).isSuspect()) {
                    servers.add(servers.remove(next));
                } else {
                    next++;
                }
            }
        }

        CompletableFuture<Part> start() {
            askNext();
            return result;
        }

        /** Asks the rest at once, and waits only briefly: one replica's patience has been spent already. */
        CompletableFuture<Part> improveOn(Part part) {
            unconfirmed = part;
            timer.cancel();
            timer = loop.schedule(hedgeNanos(), () -> {
                pending.forEach(server -> health(server).outlasted());
                finish(part);
            });
            while (asked < servers.size()) {
                ask(false);
            }
            finishIfHopeless();
            return result;
        }

        private void askNext() {
            timer.cancel();
            if (job.isClosed()) {
                result.completeExceptionally(Refusal.overloaded());
                return;
            }
            while (asked < servers.size()) {
                if (!ask(awaitsAny()).isSilent()) {
                    hedgeLater(clock.monotonicNanos());
                    return;
                }
            }
            finishIfHopeless();
        }

        private void hedgeLater(long askedAtNanos) {
            timer = loop.schedule(hedgeNanos(), () -> {
                if (pending.stream().anyMatch(server -> health(server).isSlow())
                        && clock.monotonicNanos() - askedAtNanos < LATEST_HEDGE_NANOS) {
                    hedgeLater(askedAtNanos);
                } else {
                    askNext();
                }
            });
        }

        /** Asks the next server, and gives what is known of it. */
        private ServerHealth ask(boolean hedge) {
            String server = servers.get(asked++);
            ServerHealth health = health(server);
            pending.add(server);
            ByteString message = ask.toBuilder()
                    .setHedge(hedge)
                    .setSecondOpinion(unconfirmed != null)
                    .build()
                    .toByteString();
            long askedAtNanos = clock.monotonicNanos();
            Duration timeout = Duration.ofMillis(LocalParts.patienceMillis(request) + REPLY_MILLIS);
            CompletableFuture<ByteString> call =
                    rpc.call(server, Service.PART.number(), message, timeout).thenApply(this::keep);
            Futures.continueOn(loop, call, result, (reply, failure) -> {
                boolean refused = isBusy(failure);
                busy |= refused;
                pending.remove(server);
                if (failure == null || refused) {
                    health.heard();
                }
                if (failure == null && request.query().area() instanceof Area.Circle) {
                    health.answered(askedAtNanos);
                }
                if (!result.isDone()) {
                    hear(
                            reply == null
                                    ? null
                                    : PartCodec.decode(Futures.parse(PartReply.parser(), reply), askedAtNanos),
                            server);
                }
            });
            return health;
        }

        /** Whether some server that has yet to answer is worth waiting for. */
        private boolean awaitsAny() {
            for (String server : pending) {
                if (!health(server).isSilent()) {
                    return true;
                }
            }
            return false;
        }

        /** On the network's thread, so that replies cannot pile up before a busy loop. Decoding doubles their size. */
        private ByteString keep(ByteString reply) {
            if (!job.hold(2L * reply.size())) {
                throw LocalParts.busy();
            }
            return reply;
        }

        private void hear(@Nullable Part part, String server) {
            if (part != null
                    && part.standing() != Part.Standing.MISSING
                    && part.standing() != Part.Standing.UNCONFIRMED) {
                for (String earlier : servers.subList(0, servers.indexOf(server))) {
                    ServerHealth loser = health(earlier);
                    loser.lostRace();
                    if (pending.contains(earlier) && !loser.isSlow()) {
                        loser.outlasted();
                    }
                }
                finish(part);
            } else if (unconfirmed != null) {
                finishIfHopeless();
            } else if (part != null && part.standing() == Part.Standing.UNCONFIRMED) {
                improveOn(part);
            } else {
                askNext();
            }
        }

        /** Call it once every server has been asked. */
        private void finishIfHopeless() {
            if (unconfirmed != null && !awaitsAny()) {
                finish(unconfirmed);
            } else if (pending.isEmpty() && busy) {
                result.completeExceptionally(Refusal.overloaded());
            } else if (pending.isEmpty()) {
                finish(Part.without(Part.Standing.MISSING, request.fromCell(), request.toCell()));
            }
        }

        private void finish(Part part) {
            timer.cancel();
            result.complete(part);
        }

        private long hedgeNanos() {
            return request.query().area() instanceof Area.Circle ? HEDGE_NANOS : LARGE_HEDGE_NANOS;
        }
    }
}
