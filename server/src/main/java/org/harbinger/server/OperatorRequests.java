package org.harbinger.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.server.StallWatch.Stall;
import org.harbinger.server.http.Receipt;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.server.routes.TicketRoute;

/**
 * Stands before each of the operator's handlers. A request was let in by its head, perhaps long ago and by an old map.
 * So once it is whole its token is judged again, and its writes carry its {@link RequestArrival} to where they commit.
 */
final class OperatorRequests implements AutoCloseable {
    /**
     * A write without a ticket that waited through a stall this long is refused. After a shorter one it counts as having
     * come at its start.
     */
    private static final long LONG_STALL_NANOS = 1_000_000_000;

    /** A process that wakes has connections to accept, and handshakes to finish. */
    private static final long PROCESS_DRAIN_NANOS = 1_000_000_000;

    /** After this a request goes by the server's own copy of the map, as a recovery must. */
    private static final long REFRESH_MILLIS = 3_000;

    private final IndexNode node;
    private final Gatekeeper gatekeeper;
    private final Clock clock;
    private final ScheduledExecutorService watcher =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("stall-watch", true));
    private final StallWatch process;
    /** The loops that also serve queries, and so can fall behind by themselves. */
    private final Map<Loop, StallWatch> loops = new HashMap<>();

    OperatorRequests(Clock clock, List<Loop> queryLoops, IndexNode node, Gatekeeper gatekeeper) {
        this.node = node;
        this.gatekeeper = gatekeeper;
        this.clock = clock;
        this.process = new StallWatch(clock, PROCESS_DRAIN_NANOS);
        var _ = watcher.scheduleWithFixedDelay(process::tick, 0, StallWatch.TICK_NANOS, TimeUnit.NANOSECONDS);
        for (Loop loop : queryLoops) {
            StallWatch stalls = new StallWatch(clock, 0);
            loops.put(loop, stalls);
            // A loop polls its sockets between one round of timers and the next, so this tick comes after that.
            loop.repeat(StallWatch.TICK_NANOS, () -> loop.schedule(0, () -> loop.schedule(0, stalls::tick)));
        }
    }

    /** The route with this before its handler, if it is the operator's, and with an entity tag in its replies. */
    Route guard(Route untagged) {
        Route route = WriteHeaders.tagging(untagged);
        if (!route.access().isOperatorOnly() || !(route.handler() instanceof Route.Blocking handler)) {
            return route;
        }
        boolean writes = !route.method().equals(HttpMethod.GET) && !route.path().equals(TicketRoute.PATH);
        Route.Blocking guarded = request -> admit(route, request, writes).during(() -> handler.handle(request));
        return new Route(
                route.method(), route.path(), route.access(), route.parameters(), route.maxBodyBytes(), guarded);
    }

    private RequestArrival admit(Route route, Request request, boolean writes) {
        RequestArrival.Terms terms = writes ? WriteHeaders.termsOf(route, request) : RequestArrival.Terms.NONE;
        Receipt receipt = request.receipt();
        long readNanos = receipt.readNanos();
        Optional<Stall> paused = process.around(receipt.earliestNanos());
        if (writes
                && terms.ticket() == null
                && paused.filter(stall -> stall.lengthNanos() >= LONG_STALL_NANOS)
                        .isPresent()) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "this server stalled, so the request may be one that was given up; repeat it if it is still wanted");
        }
        Optional<Stall> lagged = loops.getOrDefault(request.loop(), process).around(receipt.earliestNanos());
        long unseenNanos = Stream.concat(paused.stream(), lagged.stream())
                .mapToLong(stall -> stall.waitBefore(readNanos))
                .reduce(readNanos - receipt.earliestNanos(), Math::max);
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        Consumer<String> tokenCheck = hash -> gatekeeper.checkOperator(route.access(), hash, authorization);
        long agoNanos = clock.monotonicNanos() - readNanos;
        RequestArrival arrival = new RequestArrival(node.clock(), agoNanos + unseenNanos, tokenCheck, terms);
        if (writes) {
            node.admin()
                    .currentTopology()
                    .orTimeout(REFRESH_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> null)
                    .join();
        }
        arrival.requireToken(node.topology().operatorTokenHash());
        return arrival.byCredentials(gatekeeper.holdsStandIn(authorization));
    }

    @Override
    public void close() {
        watcher.shutdownNow();
    }
}
