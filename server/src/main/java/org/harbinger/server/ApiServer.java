package org.harbinger.server;

import io.micrometer.core.instrument.Counter;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.harbinger.index.IndexNode;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.ShapeIntake;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.StandInToken;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Route;
import org.harbinger.server.ogc.OgcRoutes;
import org.harbinger.server.routes.AccessRoutes;
import org.harbinger.server.routes.CatalogRoutes;
import org.harbinger.server.routes.ClusterRoutes;
import org.harbinger.server.routes.FeedRoute;
import org.harbinger.server.routes.OverviewRoute;
import org.harbinger.server.routes.QualityRoute;
import org.harbinger.server.routes.ReadingsRoute;
import org.harbinger.server.routes.RestoreRoutes;
import org.harbinger.server.routes.SearchRoute;
import org.harbinger.server.routes.SensorRoutes;
import org.harbinger.server.routes.ShapeBodies;
import org.harbinger.server.routes.ShapeSearchRoute;
import org.harbinger.server.routes.SourceRoutes;
import org.harbinger.server.routes.StaticFiles;
import org.harbinger.server.routes.StopNotice;
import org.harbinger.server.routes.UpgradeRoute;
import org.harbinger.server.routes.UsageRoute;
import org.harbinger.server.routes.WatchRoute;
import org.harbinger.server.tiles.TileRoute;
import org.jspecify.annotations.Nullable;

/** The HTTP API of one index server: its routes, who may call them, and its metrics. */
public final class ApiServer implements AutoCloseable {
    private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(10);
    private static final long METADATA_PAUSE_NANOS = 100_000_000;

    private final List<Route> routes = new ArrayList<>();
    private final StopNotice stopNotice = new StopNotice(System::nanoTime);
    private final HttpFront front;
    private final WatchRoute watches;
    private final FeedRoute feed;
    private final IndexNode node;
    private final OperatorRequests operators;

    /** The node must run on {@code host}'s loops. */
    public ApiServer(RealHost host, IndexNode node, StandInToken standIn, Origins origins, CreationRoute.Plan plan) {
        this(host, host.clock(), node, standIn, origins, plan);
    }

    /** The same, for a server that cannot be asked to create a cluster. */
    public ApiServer(RealHost host, IndexNode node, StandInToken standIn, Origins origins) {
        this(host, host.clock(), node, standIn, origins);
    }

    /** Stalls are noticed by {@code clock}, whose monotonic time must be the host's. */
    ApiServer(RealHost host, Clock clock, IndexNode node, StandInToken standIn, Origins origins) {
        this(host, clock, node, standIn, origins, CreationRoute.Plan.NONE);
    }

    private ApiServer(
            RealHost host,
            Clock clock,
            IndexNode node,
            StandInToken standIn,
            Origins origins,
            CreationRoute.Plan plan) {
        this.node = node;
        Metrics metrics = new Metrics();
        Counter incomplete = metrics.counter("answers.incomplete", "Answers to searches that said complete: false");
        SearchRoute searches = new SearchRoute(node, incomplete::increment);
        routes.add(searches.route());
        ShapeBodies shapes = new ShapeBodies(node, new ShapeIntake(host));
        routes.add(new ShapeSearchRoute(searches, shapes).route());
        routes.addAll(new SensorRoutes(node).routes());
        routes.addAll(new CatalogRoutes(node).routes());
        routes.addAll(new AccessRoutes(node, standIn).routes());
        routes.addAll(new ClusterRoutes(node, stopNotice).routes());
        routes.addAll(new RestoreRoutes(node, host.credentialsId()).routes());
        routes.add(new OverviewRoute(node).route());
        routes.add(QualityRoute.of(node));
        routes.add(UsageRoute.of(node));
        routes.add(UpgradeRoute.of(node));
        routes.addAll(new OgcRoutes(node).routes());
        routes.add(new TileRoute(node::search).route());
        routes.add(metrics.route());
        routes.add(StaticFiles.route());
        Gatekeeper gatekeeper = new Gatekeeper(node, standIn, origins);
        routes.add(new CreationRoute(node, gatekeeper, plan).route());
        routes.add(ReadingsRoute.of(node, gatekeeper::keyOfPush));
        routes.addAll(new SourceRoutes(node, gatekeeper::keyOfPush).routes());
        Counter fed = metrics.counter("feed.readings", "Readings given to readers of the feed");
        feed = new FeedRoute(
                node, fed::increment, metrics.counter("feed.gaps", "Gaps stated to readers of the feed")::increment);
        routes.add(feed.route());
        watches = new WatchRoute(node, shapes, gatekeeper::permitWatch, WatchMetrics.register(node, metrics));
        routes.addAll(watches.routes());

        operators = new OperatorRequests(clock, host.queryLoops(), node, gatekeeper);
        routes.replaceAll(operators::guard);
        front = new HttpFront(host, node::queueOf, routes, gatekeeper, metrics);

        metrics.gauge("http.connections", "Open connections from clients", front::connections);
        metrics.gauge("http.held.bytes", "Memory held by requests and replies under way", front::heldBytes);
        metrics.gauge("loop.lag.seconds", "How far behind the slowest event loop is", () -> front.lagNanos() / 1e9);
        metrics.showQuality(node.quality());
        metrics.countContacts(node.audit());
        metrics.watchField(node);
        new ClusterMetrics(node, metrics).register();
        metrics.gauge(
                "feed.files.lacking",
                "Files of the feed that this server has yet to copy",
                () -> node.feed().lackingChunks());
        metrics.gauge("disk.full", "1 if this server's disk takes no writes", () -> node.isDiskFull() ? 1 : 0);
        metrics.gauge("cluster.version", "The cluster version that this server uses", node::clusterVersion);
        metrics.gauge("caught.up", "1 if every replica here is up to date", () -> node.isCaughtUp() ? 1 : 0);
        metrics.gauge("ready", "1 once this server can serve", () -> ClusterRoutes.isReady(node) ? 1 : 0);
        metrics.gauge(
                "map.version",
                "The version of this server's metadata",
                () -> node.topology().version());
        metrics.gauge(
                "servers.down",
                "Servers that the metadata counts as dead",
                () -> node.topology().servers().stream().filter(Server::down).count());
    }

    /** Starts to serve, over TLS unless {@code tls} is null, and returns the port. */
    public int listen(HostPort address, @Nullable SslContext tls) throws IOException {
        awaitCurrentMetadata();
        return front.listen(address, tls);
    }

    /** Stored metadata may hold keys and a token that have been revoked since, so it is used only if its group is down. */
    private void awaitCurrentMetadata() {
        long deadlineNanos = System.nanoTime() + METADATA_TIMEOUT.toNanos();
        while (node.topology().version() > 0 && deadlineNanos - System.nanoTime() > 0) {
            CompletableFuture<Topology> current = node.admin().currentTopology();
            current.orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (current.handle((_, failure) -> failure == null).join()) {
                return;
            }
            LockSupport.parkNanos(METADATA_PAUSE_NANOS);
        }
    }

    /** Warns load balancers, sends clients elsewhere, hands over the node's leaderships, and answers the requests under way. Blocks. */
    public void drain() {
        GracefulStop.run(new StopSteps(), System::nanoTime);
    }

    private final class StopSteps implements GracefulStop.Steps {
        private CompletableFuture<Void> handover = new CompletableFuture<>();

        @Override
        public void warnLoadBalancers() {
            if (node.topology().servers().size() > 1) {
                stopNotice.give(time -> after(time).join());
            }
        }

        @Override
        public void stopListening() {
            front.beginDraining();
            watches.stop();
            feed.stop();
            handover = node.leave();
        }

        @Override
        public void awaitHandover(Duration patience) {
            CompletableFuture.anyOf(handover, after(patience)).join();
        }

        @Override
        public void answerRequestsUnderWay(Duration patience) {
            front.finishDraining(patience);
        }

        private static CompletableFuture<Boolean> after(Duration time) {
            return new CompletableFuture<Boolean>().completeOnTimeout(true, time.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    List<Route> routes() {
        return routes;
    }

    @Override
    public void close() {
        front.close();
        operators.close();
    }
}
