package org.harbinger.index.map;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.Service;
import org.harbinger.index.map.wire.WriteStamp;
import org.harbinger.runtime.Clock;

/**
 * Keeps a write from undoing one that arrived after it. Thread-safe.
 *
 * <p>Every write, even one that changes nothing, leaves on its thing a stamp: the server that took it, and when it
 * arrived by that server's clock. A write commits only while the stamp that it read is still there. That stops one that
 * is delayed after its read. One that is delayed before it finds the later stamp, and gives way. One that is simultaneous
 * with a later write leaves that write's stamp, so that a run of them cannot lead back to a much earlier one.
 *
 * <p>Two servers' clocks are not compared. The stamp's server is asked for its time, which gives the stamp's age, and
 * the reply's delay only makes the stamp look later. Only if that server is silent, or has restarted since, does the
 * age rest on wall clocks.
 */
public final class Precedence {
    /** Writes that arrive within this of one another are simultaneous: both are saved, in either order. */
    public static final long SIMULTANEOUS_MILLIS = 40;

    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

    /** A slow reply can leave the order open, and a quicker one may settle it. */
    private static final int MOST_ASKS = 16;

    /** A stamp that seems further in the future than this came from a clock that was wrong, and says nothing. */
    private static final long MOST_AHEAD_MILLIS = 60_000;

    /** A write that merely follows one of another server must not wait long for that server. */
    private static final Duration QUICK_ASK_TIMEOUT = Duration.ofMillis(250);

    /**
     * How the stamps that a write has read stand to it.
     *
     * @param later those whose writes it must not undo
     * @param kept those that it must leave in place of its own
     */
    public record Order(Set<WriteStamp> later, Set<WriteStamp> kept) {}

    private final Clock clock;
    private final Rpc rpc;
    private final MapCache map;
    /** Stamps count from the wall clock at the start, and never jump while the process lives. */
    private final long originMillis;

    private final AtomicLong lastUncertainMillis = new AtomicLong();

    public Precedence(Clock clock, Rpc rpc, MapCache map) {
        this.clock = clock;
        this.rpc = rpc;
        this.map = map;
        this.originMillis = clock.wallMillis() - TimeUnit.NANOSECONDS.toMillis(clock.monotonicNanos());
        rpc.register(
                Service.STAMP_TIME.number(),
                (_, _) -> CompletableFuture.completedFuture(
                        Int64Value.of(nowMillis()).toByteString()));
    }

    /** The failure of a write that has to give way. Repeating it makes a new write, which comes last. */
    public static Refusal overtaken(String thing) {
        return new Refusal(
                Refusal.Code.UNAVAILABLE,
                "a write to " + thing + " that arrived later was saved first; repeat this one if it is still wanted");
    }

    public WriteStamp stampOf(RequestArrival arrival) {
        return WriteStamp.newBuilder()
                .setServer(rpc.self())
                .setArrivedMs(arrival.stampMillis(() -> chooseMillis(arrival), this::millisAt))
                .build();
    }

    /**
     * Requests with one stamp count as one, which is right only if they truly came together. So certain arrivals share
     * the even milliseconds, and each uncertain one has an odd one to itself.
     */
    private long chooseMillis(RequestArrival arrival) {
        long millis = millisAt(arrival.latestNanos());
        return arrival.isUncertain()
                ? lastUncertainMillis.updateAndGet(last -> Math.max(last + 1, millis) | 1)
                : millis + (millis & 1);
    }

    /** Call it once {@code stamps} have been read. */
    public CompletableFuture<Order> order(RequestArrival arrival, Collection<WriteStamp> stamps) {
        return later(arrival, stamps).thenCombine(kept(stampOf(arrival), stamps), Order::new);
    }

    /** The stamps that are surely later than {@code own}. Wall clocks only choose which are worth a question. */
    private CompletableFuture<Set<WriteStamp>> kept(WriteStamp own, Collection<WriteStamp> stamps) {
        Stream<WriteStamp> recent =
                stamps.stream().filter(stamp -> stamp.getArrivedMs() > own.getArrivedMs() - EvidenceAge.SKEW_MILLIS);
        return Futures.gather(byServer(recent), ofOneServer -> keptOfOneServer(own, ofOneServer))
                .thenApply(Set::copyOf);
    }

    private CompletableFuture<List<WriteStamp>> keptOfOneServer(WriteStamp own, List<WriteStamp> stamps) {
        String server = stamps.getFirst().getServer();
        long nowMillis = nowMillis();
        long ageMillis = nowMillis - own.getArrivedMs();
        if (server.equals(rpc.self()) || map.topology().isDown(server)) {
            return CompletableFuture.completedFuture(
                    server.equals(rpc.self()) ? youngerThan(ageMillis, nowMillis, stamps) : List.of());
        }
        return askTime(server, QUICK_ASK_TIMEOUT)
                .thenApply(theirMillis -> youngerThan(ageMillis, theirMillis, stamps))
                .exceptionally(_ -> List.of());
    }

    /** A stamp is rounded up by a millisecond at most. One that is further ahead is of an earlier start, with another clock. */
    private static List<WriteStamp> youngerThan(long ageMillis, long theirMillis, List<WriteStamp> stamps) {
        return stamps.stream()
                .filter(stamp ->
                        stamp.getArrivedMs() > theirMillis - ageMillis && stamp.getArrivedMs() <= theirMillis + 1)
                .toList();
    }

    private CompletableFuture<Long> askTime(String server, Duration timeout) {
        return rpc.call(server, Service.STAMP_TIME.number(), ByteString.EMPTY, timeout)
                .thenApply(reply -> Futures.parse(Int64Value.parser(), reply).getValue());
    }

    private static Collection<List<WriteStamp>> byServer(Stream<WriteStamp> stamps) {
        return stamps.distinct()
                .filter(stamp -> !stamp.getServer().isEmpty())
                .collect(Collectors.groupingBy(WriteStamp::getServer, TreeMap::new, Collectors.toList()))
                .values();
    }

    /**
     * Those of {@code stamps}, which have been read already, whose writes may have come after {@code arrival}. There are
     * only 500 odd milliseconds a second, so it first waits until the clock has reached the arrival's own stamp.
     */
    private CompletableFuture<Set<WriteStamp>> later(RequestArrival arrival, Collection<WriteStamp> stamps) {
        long aheadMillis = stampOf(arrival).getArrivedMs() - nowMillis();
        if (aheadMillis > 1) {
            return Futures.after(map.loop(), TimeUnit.MILLISECONDS.toNanos(aheadMillis))
                    .thenCompose(_ -> later(arrival, stamps));
        }
        if (arrival.waitedMillis() <= SIMULTANEOUS_MILLIS) {
            return CompletableFuture.completedFuture(Set.of());
        }
        WriteStamp own = stampOf(arrival);
        Stream<WriteStamp> others = stamps.stream()
                .filter(stamp -> !stamp.equals(own))
                .filter(stamp -> !(stamp.getServer().equals(rpc.self()) && arrival.follows(stamp.getArrivedMs())));
        return Futures.gather(byServer(others), ofOneServer -> later(arrival, ofOneServer, MOST_ASKS))
                .thenApply(Set::copyOf);
    }

    private CompletableFuture<List<WriteStamp>> later(RequestArrival arrival, List<WriteStamp> stamps, int asksLeft) {
        String server = stamps.getFirst().getServer();
        if (server.equals(rpc.self()) || map.topology().isDown(server)) {
            return CompletableFuture.completedFuture(laterAt(nowMillis(), arrival, stamps));
        }
        long askedMillis = nowMillis();
        return askTime(server, ASK_TIMEOUT)
                .thenCompose(theirMillis -> {
                    long tookMillis = nowMillis() - askedMillis;
                    List<WriteStamp> later = laterAt(theirMillis, arrival, stamps);
                    boolean open = tookMillis > SIMULTANEOUS_MILLIS / 2
                            && laterAt(theirMillis + tookMillis, arrival, later).size() < later.size();
                    return open && asksLeft > 1
                            ? later(arrival, later, asksLeft - 1)
                            : CompletableFuture.completedFuture(later);
                })
                .exceptionally(_ -> laterAt(nowMillis(), arrival, stamps));
    }

    /** {@code theirMillis} is a time that the stamps' server has already reached. */
    private static List<WriteStamp> laterAt(long theirMillis, RequestArrival arrival, List<WriteStamp> stamps) {
        long afterMillis = theirMillis - arrival.waitedMillis() + SIMULTANEOUS_MILLIS;
        return stamps.stream()
                .filter(stamp ->
                        stamp.getArrivedMs() > afterMillis && stamp.getArrivedMs() < theirMillis + MOST_AHEAD_MILLIS)
                .toList();
    }

    private long nowMillis() {
        return millisAt(clock.monotonicNanos());
    }

    private long millisAt(long monotonicNanos) {
        return Math.max(0, originMillis + TimeUnit.NANOSECONDS.toMillis(monotonicNanos));
    }
}
