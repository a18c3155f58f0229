package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.harbinger.api.Query;
import org.harbinger.api.failover.Caller;
import org.harbinger.api.failover.Latency;
import org.harbinger.api.failover.Link;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/** The other servers, as each of this one's query loops has found them. Thread-safe. */
final class PeerLinks {
    /** A link gives up on a ping before this, unless its loop has no more calls. */
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);

    private final Rpc rpc;
    private final Clock clock;
    private final Supplier<Topology> topology;
    private final Map<Loop, View> views = new ConcurrentHashMap<>();

    PeerLinks(Rpc rpc, Clock clock, Supplier<Topology> topology) {
        this.topology = topology;
        this.rpc = rpc;
        this.clock = clock;
    }

    Rpc rpc() {
        return rpc;
    }

    boolean isStarved(PeerLink link) {
        return topology.get().isStarved(link.server);
    }

    View seenFrom(Loop loop) {
        View known = views.get(loop);
        return known != null ? known : views.computeIfAbsent(loop, View::new);
    }

    /** One loop's links. Confined to it. */
    final class View {
        private final Loop loop;
        private final Caller caller;
        private final Map<String, PeerLink> links = new HashMap<>();
        private final Latency nearbyQueries = new Latency(40_000_000);
        private final Latency wideQueries = new Latency(250_000_000);

        private View(Loop loop) {
            this.loop = loop;
            this.caller =
                    new Caller(clock::monotonicNanos, loop::schedule, new SplittableRandom(clock.monotonicNanos()));
        }

        Caller caller() {
            return caller;
        }

        Latency latencyOf(Query query) {
            return query.area().hasDistances() ? nearbyQueries : wideQueries;
        }

        PeerLink linkTo(String server) {
            return links.computeIfAbsent(server, _ -> new PeerLink(this, server));
        }
    }

    final class PeerLink extends Link {
        private final Loop loop;
        private final String server;

        private PeerLink(View view, String server) {
            super(view.caller, USUAL_TIMEOUT_NANOS);
            this.loop = view.loop;
            this.server = server;
        }

        String server() {
            return server;
        }

        @Override
        protected Runnable ping() {
            CompletableFuture<ByteString> pong =
                    rpc.call(server, Service.PING.number(), ByteString.EMPTY, PING_TIMEOUT);
            pong.whenCompleteAsync(
                    (reply, failure) -> {
                        // A server that is warming up says so, and counts as down until it has finished.
                        boolean serves = failure == null && reply.isEmpty();
                        if (!pong.isCancelled()) {
                            pingEnded(serves);
                        }
                        if (serves) {
                            heard();
                        }
                    },
                    loop);
            return () -> pong.cancel(false);
        }

        @Override
        public String toString() {
            return server;
        }
    }
}
