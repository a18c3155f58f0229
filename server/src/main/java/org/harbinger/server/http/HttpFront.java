package org.harbinger.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.search.AppLanes;
import org.harbinger.runtime.AcceptQueue;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Descriptors;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.NettyLoop;
import org.harbinger.runtime.NettyTransport;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Uplink;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP/1.1 and HTTP/2 server on a host's own event loops, with the bounds that its connections share.
 *
 * <p>Every connection begins on the <em>reserve</em>, a loop of the front's own, and stays there while it brings only the
 * operator's requests, writes among them, and health checks. So those never wait among apps' sockets. At its first other
 * request it moves to one of the loops for queries, as it does at once for HTTP/2. {@link LoopBalancer} chooses which.
 */
public final class HttpFront implements AutoCloseable {
    /** An event for a connection's pipeline. */
    static final Object CLOSE_IF_IDLE = new Object();

    static final String STRANGER = ApiKey.STRANGER;

    private static final Logger LOG = LoggerFactory.getLogger(HttpFront.class);
    private static final int MAX_CONNECTIONS = 50_000;
    /** Connections may take this part of the heap between them, beside what they are charged for. */
    private static final int CONNECTIONS_HEAP_PART = 8;

    private static final int CONNECTION_BYTES = 2 * Footprint.FREE_BYTES;
    private static final int TLS_CONNECTION_BYTES = 32 << 10;
    /** Left to itself the kernel would take a whole page, and hide a slow reader. */
    static final int SEND_BUFFER_BYTES = 192 << 10;
    /** Netty's would shrink to fit the last requests, and a slightly longer one would then take two reads and miss the cache. */
    private static final RecvByteBufAllocator READ_BUFFERS =
            new AdaptiveRecvByteBufAllocator(HeadCache.MOST_REQUEST_BYTES, HeadCache.MOST_REQUEST_BYTES, 64 << 10);

    /** Lets a request in and names its caller, or throws a {@link Refusal}. Called on every loop. */
    public interface Guard {
        /** Called once for each request, when it is whole, so that it may spend the caller's quota. */
        String check(Route.Access access, HttpHeaders headers);

        /** The same, but it spends nothing, and may be called at any time. */
        default String identify(Route.Access access, HttpHeaders headers) {
            return check(access, headers);
        }

        /** The {@link ClusterGeneration} to state in the reply to a request that arrives now, if there is any. */
        default @Nullable AsciiString generation() {
            return null;
        }

        /** Whether replies should ask their callers to prefer another server. */
        default boolean isSlow() {
            return false;
        }
    }

    /** Told of each reply once it is sent. Called on every loop. */
    public interface Observer {
        /** {@code route} is null if the request matched none. */
        void served(@Nullable Route route, int status, long tookNanos);
    }

    private final RealHost host;
    private final Router router;
    private final Guard guard;
    private final Observer observer;
    private final List<HttpLane> lanes = new ArrayList<>();
    private final LoopBalancer balancer = new LoopBalancer(lanes);
    private final EventLoopGroup acceptor = NettyTransport.newEventLoops("http-accept", 1);
    private final EventLoopGroup reserveLoop = NettyTransport.newEventLoops("http-reserve", 1);
    private final HttpLane reserve;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final ChannelGroup listeners = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    /** A handshake costs as much as dozens of queries, and hundreds may come at once. */
    private final ExecutorService handshakes;

    private final Dispatcher dispatcher = new Dispatcher();
    private final AppLanes longWork;
    private final ByteBudget budget;
    private final Footprint.Newcomers newcomers = new Footprint.Newcomers();

    private volatile boolean draining;

    /** For routes that have no queues of their own. */
    public HttpFront(RealHost host, List<Route> routes, Guard guard, Observer observer) {
        this(host, queuesOn(host, ByteBudget.ofHeap(host.heapBytes())), routes, guard, observer);
    }

    /** {@code queues} gives that of each loop for queries. They must share one budget. */
    public HttpFront(
            RealHost host, Function<Loop, FairQueue> queues, List<Route> routes, Guard guard, Observer observer) {
        this.budget = queues.apply(host.queryLoops().getFirst()).budget();
        this.host = host;
        this.longWork = new AppLanes(host);
        this.router = new Router(routes);
        this.guard = guard;
        this.observer = observer;
        this.handshakes = Executors.newFixedThreadPool(
                Math.ceilDiv(host.queryLoops().size(), 2),
                new DefaultThreadFactory("https-handshake", true, RealHost.BEHIND_QUERIES));
        EventLoop own = reserveLoop.next();
        this.reserve = new HttpLane(own, queuesOn(host, budget).apply(new NettyLoop(own, host::halt)));
        for (EventExecutor executor : host.eventLoops()) {
            EventLoop loop = (EventLoop) executor;
            lanes.add(new HttpLane(loop, queues.apply(host.loopOf(loop))));
        }
    }

    static Function<Loop, FairQueue> queuesOn(RealHost host, ByteBudget budget) {
        return loop -> new FairQueue(loop, host.clock(), Uplink.ENDLESS, budget);
    }

    /** Starts to serve, over TLS unless {@code tls} is null, and returns the port. */
    public int listen(HostPort address, @Nullable SslContext tls) throws IOException {
        long fitInHeap =
                host.heapBytes() / CONNECTIONS_HEAP_PART / (tls == null ? CONNECTION_BYTES : TLS_CONNECTION_BYTES);
        return listen(address, tls, (int) Math.min(fitInHeap, Math.min(MAX_CONNECTIONS, Descriptors.forClients())));
    }

    int listen(HostPort address, @Nullable SslContext tls, int maxConnections) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor, reserveLoop)
                .channel(NettyTransport.serverChannel())
                .option(ChannelOption.SO_BACKLOG, 4096)
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, READ_BUFFERS)
                .handler(AcceptQueue.before(new ConnectionLimiter(channels, maxConnections, reserve.loop())))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel, tls);
                    }
                })
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String why = Objects.requireNonNullElse(bound.cause().getMessage(), "its host is unknown");
            throw new IOException("cannot serve HTTP on " + address + ": " + why, bound.cause());
        }
        listeners.add(bound.channel());
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    private void accept(Channel channel, @Nullable SslContext tls) {
        channel.pipeline().addLast(new ExpiryGuard(channel));
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc(), step -> shakeHands(channel, step)));
        }
        channel.pipeline().addLast(new Footprint(channel, budget, newcomers), new Versions(this));
    }

    /** The steps of connections that have ended are dropped, so that a flood's backlog does not outlast it. */
    private void shakeHands(Channel channel, Runnable step) {
        Runnable heard = channel.attr(ConnectionLimiter.UNHEARD).get().beginWait(channel);
        handshakes.execute(() -> {
            try {
                if (channel.isOpen()) {
                    step.run();
                }
            } finally {
                heard.run();
            }
        });
    }

    HttpLane reserve() {
        return reserve;
    }

    boolean mayUseReserve(HttpRequest head) {
        try {
            Route route = routeOf(head);
            if (route != null && route.access().isOperatorOnly()) {
                guard.check(route.access(), head.headers());
                return true;
            }
            return route != null && route.isHealthCheck();
        } catch (Refusal refused) {
            return false;
        }
    }

    /** Whose a request will be once its loop gets to it. */
    String callerOf(HttpRequest head) {
        try {
            Route route = routeOf(head);
            return route == null || route.access() == Route.Access.ANYONE
                    ? STRANGER
                    : guard.identify(route.access(), head.headers());
        } catch (Refusal refused) {
            return STRANGER;
        }
    }

    private @Nullable Route routeOf(HttpRequest head) {
        return router.match(Url.parse(head.uri())).routeFor(head.method());
    }

    LoopBalancer balancer() {
        return balancer;
    }

    /**
     * Clients drop connections and fail handshakes all day. One that hangs up just as it moves to another loop shows as an
     * unchecked exception. Anything else is worth a line.
     */
    static void logBroken(Throwable cause) {
        if (!(cause instanceof IOException
                || cause instanceof UncheckedIOException
                || cause instanceof DecoderException)) {
            LOG.error("A connection failed", cause);
        }
    }

    Request.Caller callerOf(String name, Route.Access access, HttpHeaders headers, ExchangeMemory memory) {
        return new Request.Caller(name, () -> guard.identify(access, headers), longWork.of(name), memory::reserve);
    }

    Dispatcher dispatcher() {
        return dispatcher;
    }

    Router router() {
        return router;
    }

    Guard guard() {
        return guard;
    }

    Observer observer() {
        return observer;
    }

    public int connections() {
        return channels.size();
    }

    /** What requests and replies hold of the budget. */
    public long heldBytes() {
        return budget.heldBytes();
    }

    /** Has every loop cut the exchanges that are overdue at a moment, as each does by itself every so often. */
    void cutOverdue(long nowNanos) {
        Stream.concat(Stream.of(reserve), lanes.stream())
                .forEach(lane -> lane.loop().execute(() -> lane.cutOverdue(nowNanos)));
    }

    /** How far behind the slowest loop is. */
    public long lagNanos() {
        return lanes.stream().mapToLong(HttpLane::lagNanos).max().orElse(0);
    }

    /** Stops listening, and ends each connection with its next reply, so that clients go elsewhere and lose nothing. */
    public void beginDraining() {
        draining = true;
        listeners.close();
    }

    /** Closes the idle connections, and waits up to {@code patience} for the others' replies. Not for a loop to call. */
    public void finishDraining(Duration patience) {
        channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(CLOSE_IF_IDLE));
        channels.newCloseFuture().awaitUninterruptibly(patience.toMillis());
    }

    boolean isDraining() {
        return draining;
    }

    /** Stops listening and drops every connection. Not for a loop to call. */
    @Override
    public void close() {
        listeners.close().awaitUninterruptibly();
        channels.forEach(channel -> channel.eventLoop().execute(() -> Transfer.drop(channel)));
        channels.newCloseFuture().awaitUninterruptibly();
        handshakes.shutdown();
        acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        reserveLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        dispatcher.close();
    }
}
