package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.map.ShardRange;
import org.harbinger.index.map.Topology;
import org.harbinger.index.search.wire.AskPart;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Answers any query on any server, and serves other coordinators from this server's replicas. Thread-safe. */
public final class Coordinator {
    /** With the life of the shards' own totals, this stays under the second that a count may be old. */
    private static final long COUNT_LIFE_NANOS = 850_000_000;

    /** In a storm a count takes 100 ms or more, since every forecast under it must be made again. */
    private static final long COUNT_RENEWAL_NANOS = 400_000_000;

    private static final int MOST_SHARED_COUNTS = 1_024;

    private final Host host;
    private final Clock clock;
    private final Rpc rpc;
    private final Supplier<Topology> topology;
    private final LocalParts local;
    private final PartFetcher fetcher;
    private final Shared<Query, Answer> counts;
    private final List<Backlog> backlogs;
    private final Room room;
    private final AtomicInteger turn = new AtomicInteger();

    /** {@code clock} must be steady: forecasts are made for its time. */
    public Coordinator(Host host, Clock clock, Rpc rpc, Replicas replicas, Supplier<Topology> topology) {
        this.host = host;
        this.clock = clock;
        this.rpc = rpc;
        this.topology = topology;
        this.local = new LocalParts(replicas, clock, host.background(), topology);
        this.fetcher = new PartFetcher(rpc, local, topology, clock);
        this.counts = new Shared<>(clock, COUNT_RENEWAL_NANOS, COUNT_LIFE_NANOS, MOST_SHARED_COUNTS);
        this.room = new Room(host.heapBytes() / 4);
        this.backlogs = host.queryLoops().stream()
                .map(loop -> new Backlog(loop, clock, rpc.uplink()))
                .toList();
        rpc.register(Service.PART.number(), (_, request) -> serve(request));
    }

    /**
     * Completes on {@code loop}, or fails with a {@link Refusal}. Verified rows carry their expiry on this process's
     * monotonic clock, and whoever sends them must check it last of all.
     */
    public CompletableFuture<Answer> search(Query query, String app, Loop loop) {
        CompletableFuture<Query> given = CompletableFuture.completedFuture(query);
        return loop.inLoop()
                ? given.thenCompose(_ -> start(query, app, loop))
                : given.thenComposeAsync(_ -> start(query, app, loop), loop);
    }

    private CompletableFuture<Answer> start(Query query, String app, Loop loop) {
        Topology map = topology.get();
        map.requireKind(query.kind());
        if (map.shardsOf(query.kind()).isEmpty()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the kind " + query.kind() + " is still being set up");
        }
        Room.Claim claim = room.claim();
        CompletableFuture<Answer> answer = gather(query, map, new Gathering(this, query, app, claim, loop), loop)
                .whenComplete((_, _) -> claim.close());
        return map.cluster().getRestoring() ? answer.thenApply(found -> duringRestore(found, query)) : answer;
    }

    /** Nobody knows where the sensors are that a restore has yet to add. */
    private static Answer duringRestore(Answer found, Query query) {
        return new Answer(
                found.counts(),
                found.expectedMatches(),
                found.rows(),
                false,
                List.of(Cells.bounds(query.area(), 0, Cells.END)),
                found.nextCursor(),
                found.sentAtMillis());
    }

    private CompletableFuture<Answer> gather(Query query, Topology map, Gathering gathering, Loop loop) {
        return switch (query.mode()) {
            case TOP -> new Ranking(this, query, map, gathering).answer();
            case COUNT ->
                isSharedCount(query)
                        ? counts.get(query, loop, () -> count(query, map, gathering))
                        : count(query, map, gathering);
            case RELIABLE -> {
                CompletableFuture<Answer> page = new Listing(this, query, map, gathering).answer();
                // Only a listing in pages leaves the loop.
                boolean mayLeave = query.cursor() != null || !(query.area() instanceof Area.Circle);
                yield mayLeave ? page.whenCompleteAsync((_, _) -> {}, loop) : page;
            }
        };
    }

    private CompletableFuture<Answer> count(Query query, Topology map, Gathering gathering) {
        return Census.take(gathering, query, map, rangesOf(query, map), 0)
                .thenApply(census -> answer(
                        census.counts(),
                        census.expectedMatches(),
                        new Rows(0),
                        census.complete(),
                        census.parts().missing(query.area()),
                        null));
    }

    /** City-wide counts are all alike, so those within a second of each other share their work. */
    static boolean isSharedCount(Query query) {
        return query.mode() == Mode.COUNT && query.waitMillis() == 0 && query.area() instanceof Area.Everywhere;
    }

    /** The shards that a query's area may touch, in order of cell. */
    static List<ShardRange> rangesOf(Query query, Topology map) {
        List<ShardRange> all = map.shardsOf(query.kind());
        if (all.size() == 1 || query.area() instanceof Area.Everywhere) {
            return all;
        }
        Cells.Footprint footprint = new Cells.Footprint(query.area());
        int first = map.shardIndexOf(query.kind(), footprint.firstCell());
        int last = map.shardIndexOf(query.kind(), footprint.lastCell());
        if (first == last) {
            return List.of(all.get(first));
        }
        return all.subList(first, last + 1).stream()
                .filter(range -> footprint.touches(range.fromCell(), range.toCell()))
                .toList();
    }

    /** The shards that hold a range of cells, each cut to it. */
    static List<ShardRange> rangesOf(String kind, long fromCell, long toCell, Topology map) {
        List<ShardRange> ranges = new ArrayList<>();
        for (long cell = fromCell; cell < toCell; cell = ranges.getLast().toCell()) {
            ShardRange shard = map.shardAt(kind, cell);
            ranges.add(new ShardRange(shard.group(), kind, cell, Math.min(toCell, shard.toCell()), shard.members()));
        }
        return ranges;
    }

    private CompletableFuture<ByteString> serve(ByteString message) {
        AskPart ask = Futures.parse(AskPart.parser(), message);
        if (ask.getSecondOpinion() && local.isStalled(ask.getGroup())) {
            Part none = Part.without(Part.Standing.MISSING, ask.getFromCell(), ask.getToCell());
            return CompletableFuture.completedFuture(
                    PartCodec.encode(none, clock.monotonicNanos()).toByteString());
        }
        Backlog backlog = backlogs.get(Math.floorMod(turn.getAndIncrement(), backlogs.size()));
        Room.Claim claim = room.claim();
        Supplier<CompletableFuture<ByteString>> reply =
                () -> local.read(PartCodec.decode(ask), claim, backlog.loop(), backlog)
                        .thenApply(part ->
                                PartCodec.encode(part, clock.monotonicNanos()).toByteString())
                        .whenComplete((_, _) -> claim.close());
        return Futures.done().thenComposeAsync(_ -> backlog.admit(ask.getHedge(), reply), backlog.loop());
    }

    Answer answer(
            Counts counts,
            double expected,
            Rows rows,
            boolean complete,
            List<Area.Box> missing,
            @Nullable String next) {
        return new Answer(counts, expected, rows, complete, missing, next, clock.wallMillis());
    }

    Clock clock() {
        return clock;
    }

    Rpc rpc() {
        return rpc;
    }

    PartFetcher fetcher() {
        return fetcher;
    }

    Executor background() {
        return host.background();
    }
}
