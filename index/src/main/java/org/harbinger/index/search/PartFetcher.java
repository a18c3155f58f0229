package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gets the parts that cover a range of cells, from this server's replica if it has one and otherwise from the first
 * other replica to answer. What nobody answers for comes back as a missing part, and only overload fails it. Thread-safe.
 */
final class PartFetcher {
    /** A replica that is slower than this may be paused or cut off, so the next is asked as well. */
    private static final long HEDGE_NANOS = 40_000_000;

    private static final long LARGE_HEDGE_NANOS = 250_000_000;
    private static final long SUSPICION_NANOS = 2_000_000_000;
    private static final long REPLY_MILLIS = 4_000;

    private final Rpc rpc;
    private final LocalParts local;
    private final Supplier<Topology> topology;
    private final Clock clock;
    private final AtomicInteger turn = new AtomicInteger();
    /** Servers that lately lost a race, with the time. They are asked last. */
    private final Map<String, Long> suspects = new ConcurrentHashMap<>();

    PartFetcher(Rpc rpc, LocalParts local, Supplier<Topology> topology, Clock clock) {
        this.rpc = rpc;
        this.local = local;
        this.topology = topology;
        this.clock = clock;
    }

    /** The parts, in order of cell, tile the request's range exactly. Call it on {@code loop}, where it completes. */
    CompletableFuture<List<Part>> fetch(PartRequest request, List<String> servers, Loop loop) {
        CompletableFuture<Part> first = local.has(request.group())
                ? local.read(request, loop, loop)
                        .thenCompose(part -> part.standing() == Part.Standing.MISSING
                                ? new Race(request, servers, loop).start()
                                : CompletableFuture.completedFuture(part))
                : new Race(request, servers, loop).start();
        return first.thenCompose(part -> part.toCell() == request.toCell()
                ? CompletableFuture.completedFuture(List.of(part))
                : followSplits(request, part, loop));
    }

    /** The map was stale: the shard has given part of its range away, and says to whom. */
    private CompletableFuture<List<Part>> followSplits(PartRequest request, Part part, Loop loop) {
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
                        loop));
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

    /** Asks other servers one after another, without waiting long for any. Confined to its loop. */
    private final class Race {
        private final PartRequest request;
        private final Loop loop;
        private final AskPart ask;
        private final List<String> servers = new ArrayList<>();
        private final CompletableFuture<Part> result = new CompletableFuture<>();
        private @Nullable Cancellable hedge;
        private int asked;
        private int answered;
        private boolean busy;

        Race(PartRequest request, List<String> members, Loop loop) {
            this.request = request;
            this.loop = loop;
            this.ask = PartCodec.encode(request);
            members.stream().filter(server -> !server.equals(rpc.self())).forEach(servers::add);
            Collections.rotate(servers, turn.getAndIncrement());
            if (!suspects.isEmpty()) {
                long nowNanos = clock.monotonicNanos();
                suspects.values().removeIf(sinceNanos -> nowNanos - sinceNanos > SUSPICION_NANOS);
                Set<String> last = Set.copyOf(suspects.keySet());
                servers.sort(Comparator.comparing(last::contains));
            }
        }

        CompletableFuture<Part> start() {
            askNext();
            return result;
        }

        private void askNext() {
            if (hedge != null) {
                hedge.cancel();
            }
            if (asked == servers.size()) {
                if (answered == asked && busy) {
                    result.completeExceptionally(
                            new Refusal(Refusal.Code.UNAVAILABLE, "the servers that hold this area are overloaded"));
                } else if (answered == asked) {
                    result.complete(Part.without(Part.Standing.MISSING, request.fromCell(), request.toCell()));
                }
                return;
            }
            ByteString message =
                    ask.toBuilder().setHedge(asked > answered).build().toByteString();
            int index = asked++;
            long askedAtNanos = clock.monotonicNanos();
            Duration timeout = Duration.ofMillis(LocalParts.patienceMillis(request) + REPLY_MILLIS);
            CompletableFuture<ByteString> call = rpc.call(servers.get(index), Service.PART.number(), message, timeout);
            Futures.continueOn(loop, call, result, (reply, failure) -> {
                busy |= failure != null && ClusterException.of(failure).reason() == ClusterException.Reason.BUSY;
                hear(index, reply, askedAtNanos);
            });
            boolean large = !(request.query().area() instanceof Area.Circle);
            hedge = loop.schedule(large ? LARGE_HEDGE_NANOS : HEDGE_NANOS, this::askNext);
        }

        private void hear(int index, @Nullable ByteString reply, long askedAtNanos) {
            answered++;
            if (result.isDone()) {
                return;
            }
            Part part = reply == null ? null : PartCodec.decode(Futures.parse(PartReply.parser(), reply), askedAtNanos);
            if (part == null || part.standing() == Part.Standing.MISSING) {
                askNext();
                return;
            }
            // An unconfirmed part comes only after its replica's patience ran out, and the others were asked long ago.
            for (int earlier = 0; earlier < index; earlier++) {
                suspects.put(servers.get(earlier), clock.monotonicNanos());
            }
            if (hedge != null) {
                hedge.cancel();
            }
            result.complete(part);
        }
    }
}
