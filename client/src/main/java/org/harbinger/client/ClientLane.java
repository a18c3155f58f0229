package org.harbinger.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Refusal;
import org.harbinger.api.SuspendWatch;
import org.harbinger.api.failover.Caller;
import org.harbinger.api.failover.Latency;
import org.harbinger.api.failover.Link;
import org.harbinger.client.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One thread with its own links to every server. Lanes share nothing, so nothing is locked. Only {@link #submit} and
 * {@link #callUntilGivenUp} may be called from another thread.
 */
final class ClientLane {
    private static final int MAX_CALLS = 8192;

    private static final long FIRST_LATE_NANOS = 70_000_000;

    /** A server is crowded with this many more requests under way than twice the average. */
    private static final int CROWD_SURPLUS = 3;

    private static final long SPREAD_NANOS = 5_000_000_000L;

    final Transport transport;
    private final SuspendWatch suspends;
    private final GenerationFence generations;
    private final List<ServerLink> links = new ArrayList<>();
    private final Caller caller;
    private final Holders holders;
    private final Throttle throttle = new Throttle();
    private final SendPacer pacer;
    private final Latency nearbySearches = new Latency(FIRST_LATE_NANOS);
    private final Latency wideSearches = new Latency(FIRST_LATE_NANOS);

    /** Whether answers cost so much to encode that it is worth a second server's time to take that from a crowded holder. */
    private final boolean overflows;

    private final Set<Watch> watches = new LinkedHashSet<>();
    private int nextLink;
    private long spreadUntilNanos;
    private boolean closed;

    ClientLane(
            Transport transport,
            SuspendWatch suspends,
            GenerationFence generations,
            List<URI> servers,
            long timeoutNanos,
            boolean overflows) {
        this.overflows = overflows;
        this.transport = transport;
        this.suspends = suspends;
        this.generations = generations;
        this.caller = new Caller(transport::monotonicNanos, transport::schedule, transport.random());
        this.pacer = new SendPacer(transport);
        this.holders = new Holders(servers);
        servers.forEach(server -> links.add(new ServerLink(server, transport, caller, timeoutNanos)));
        spreadUntilNanos = nowNanos();
        nextLink = random().nextInt(links.size());
    }

    /** Runs {@code start} on this lane, and passes on its outcome. */
    <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> start) {
        try {
            return CompletableFuture.supplyAsync(start, transport).thenCompose(Function.identity());
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(closedRefusal());
        }
    }

    /** Makes a {@link #call} on this lane. If the app ends {@code outcome} first, the call is cancelled soon after. */
    <T> CompletableFuture<T> callUntilGivenUp(CompletableFuture<T> outcome, ApiRequest<T> request) {
        return submit(() -> {
            CompletableFuture<T> call = call(request);
            outcome.whenComplete((value, cause) -> {
                if (!call.isDone()) {
                    submit(() -> CompletableFuture.completedFuture(call.cancel(false)));
                }
            });
            return call;
        });
    }

    <T> CompletableFuture<T> call(ApiRequest<T> request) {
        return request.kind() == ApiRequest.Kind.SEARCH && !closed
                ? pacer.awaitTurn().thenCompose(heldNanos -> start(request, heldNanos))
                : start(request, 0);
    }

    private <T> CompletableFuture<T> start(ApiRequest<T> request, long heldNanos) {
        if (closed) {
            return CompletableFuture.failedFuture(closedRefusal());
        }
        if (caller.callsUnderWay() >= MAX_CALLS) {
            return CompletableFuture.failedFuture(
                    new Refusal(Refusal.Code.OVER_QUOTA, "this client has too many requests under way"));
        }
        long nowNanos = nowNanos();
        Refusal turnedAway =
                request.kind() == ApiRequest.Kind.SEARCH ? throttle.turnAway(random().nextDouble(), nowNanos) : null;
        if (turnedAway != null) {
            return CompletableFuture.failedFuture(turnedAway);
        }
        return new HttpCall<>(this, request, heldNanos).send();
    }

    /** Keeps a watch, to end it when the client closes. */
    void add(Watch watch) {
        if (closed) {
            throw closedRefusal();
        }
        watches.add(watch);
    }

    void remove(Watch watch) {
        watches.remove(watch);
    }

    long wallMillis() {
        return transport.wallMillis();
    }

    long nowNanos() {
        return transport.monotonicNanos();
    }

    void schedule(long delayNanos, Runnable task) {
        transport.schedule(delayNanos, task);
    }

    boolean hasOneServer() {
        return links.size() == 1;
    }

    RandomGenerator random() {
        return transport.random();
    }

    SuspendWatch suspends() {
        return suspends;
    }

    /** The whole client's, so that what one lane has seen protects them all. */
    GenerationFence generations() {
        return generations;
    }

    Caller caller() {
        return caller;
    }

    /** Other requests are too few, and too unlike one another, to be measured together. */
    Latency latencyOf(ApiRequest<?> request) {
        if (request.kind() != ApiRequest.Kind.SEARCH) {
            return new Latency(FIRST_LATE_NANOS);
        }
        Holders.Place place = request.place();
        return place == null || place.isEverywhere() ? wideSearches : nearbySearches;
    }

    Throttle throttle() {
        return throttle;
    }

    Holders holders() {
        return holders;
    }

    /** A server that is not {@code excluded}: a healthy one that holds the place, or else the next in turn. Near ones come first. */
    @Nullable
    ServerLink pick(List<ServerLink> excluded, Holders.@Nullable Place place, long nowNanos) {
        int[] holding = holders.of(place);
        List<ServerLink> far = farAmong(holding, excluded, nowNanos);
        if (far.isEmpty()) {
            return pick(excluded, holding, links.size(), nowNanos);
        }
        int sharing = links.size() - far.size();
        far.addAll(excluded);
        return pick(far, holding, sharing, nowNanos);
    }

    /** The near servers may be too few for the load, so distance counts for nothing for a while. */
    void noteOverload() {
        spreadUntilNanos = nowNanos() + SPREAD_NANOS;
    }

    /** The servers that are far, beside the nearest good one of those {@code holding} the place, or of all if none is known to. */
    private List<ServerLink> farAmong(int[] holding, List<ServerLink> excluded, long nowNanos) {
        long nearestNanos = RoundTrip.UNKNOWN;
        int candidates = holding.length == 0 ? links.size() : holding.length;
        for (int i = 0; i < candidates; i++) {
            ServerLink link = links.get(holding.length == 0 ? i : holding[i]);
            if (link.roundTrip().nanos() < nearestNanos && !excluded.contains(link) && link.isPreferred(nowNanos)) {
                nearestNanos = link.roundTrip().nanos();
            }
        }
        List<ServerLink> far = new ArrayList<>(0);
        for (int i = 0; i < links.size() && nowNanos - spreadUntilNanos >= 0; i++) {
            if (links.get(i).isFar(nearestNanos)) {
                links.get(i).passOver(nowNanos);
                far.add(links.get(i));
            }
        }
        return far;
    }

    /** {@code sharing} servers are meant to have the requests that are under way. */
    private @Nullable ServerLink pick(List<ServerLink> excluded, int[] holding, int sharing, long nowNanos) {
        ServerLink holder = pickHolder(excluded, holding, sharing, nowNanos);
        if (holder != null) {
            return holder;
        }
        ServerLink next = Link.best(links, nextLink, excluded, nowNanos);
        nextLink = links.indexOf(next) + 1;
        return next;
    }

    /**
     * The least busy holder, unless it is crowded, as in a herd. The overflow goes to the servers that follow the first holder in the
     * list, so that all clients choose the same few, and the holders need not open a connection to every server.
     *
     * <p>A holder that has just come back is spared only by a server that has not. After a power cut all are cold, and
     * passing searches between them would double their work.
     */
    private @Nullable ServerLink pickHolder(List<ServerLink> excluded, int[] holding, int sharing, long nowNanos) {
        if (holding.length == 0) {
            return null;
        }
        int crowd = overflows ? 2 * caller.callsUnderWay() / sharing + CROWD_SURPLUS : Integer.MAX_VALUE;
        int first = random().nextInt(holding.length);
        ServerLink best = null;
        ServerLink cold = null;
        for (int i = 0; i < holding.length; i++) {
            ServerLink link = links.get(holding[(first + i) % holding.length]);
            if (isOpen(link, excluded, best == null ? crowd : best.underWay(), nowNanos)) {
                best = link;
            } else if (link.isCold(nowNanos)
                    && !link.isDown()
                    && !excluded.contains(link)
                    && (cold == null || link.underWay() < cold.underWay())) {
                cold = link;
            }
        }
        for (int i = 0; best == null && i < links.size(); i++) {
            ServerLink link = links.get((holding[0] + i) % links.size());
            boolean helps = cold == null || !link.isCold(nowNanos);
            best = helps && isOpen(link, excluded, crowd, nowNanos) ? link : null;
        }
        return best == null ? cold : best;
    }

    private static boolean isOpen(ServerLink link, List<ServerLink> excluded, int crowd, long nowNanos) {
        return !excluded.contains(link) && link.underWay() < crowd && link.isPreferred(nowNanos);
    }

    /** Fails every call, present and future, and ends the thread. Any thread may call it. */
    void close() {
        submit(() -> {
            closed = true;
            pacer.releaseAll();
            List.copyOf(watches).forEach(watch -> watch.end(closedRefusal()));
            caller.calls().forEach(call -> call.fail(closedRefusal()));
            return CompletableFuture.allOf();
        });
        transport.close();
    }

    static Refusal closedRefusal() {
        return new Refusal(Refusal.Code.UNAVAILABLE, "the client is closed");
    }
}
