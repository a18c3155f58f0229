package org.harbinger.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelMatchers;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HTTP/1.1 server on a host's own event loops, with the bounds that its connections share. */
public final class HttpFront implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpFront.class);
    private static final int MAX_CONNECTIONS = 50_000;
    private static final int MAX_HEADER_BYTES = 8 << 10;
    /** A cursor grows with the shards that its query touches. */
    private static final int MAX_LINE_BYTES = 32 << 10;

    private static final long MAX_BODY_BYTES_HELD = 256 << 20;
    private static final int MIN_COMPRESSED_BYTES = 1024;
    /** Left to itself the kernel would take a whole page, and hide a slow reader. */
    private static final int SEND_BUFFER_BYTES = 192 << 10;

    /** Lets a request in and names its caller, or throws a {@link Refusal}. Called on every loop. */
    public interface Guard {
        String check(Route.Access access, HttpHeaders headers);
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
    private final Map<Loop, HttpLane> lanes = new HashMap<>();
    private final EventLoopGroup acceptor = Transport.newEventLoops("http-accept", 1);
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Dispatcher dispatcher = new Dispatcher();
    private final AtomicLong bodyBytesHeld = new AtomicLong();

    private volatile boolean draining;

    public HttpFront(RealHost host, List<Route> routes, Guard guard, Observer observer) {
        this.host = host;
        this.router = new Router(routes);
        this.guard = guard;
        this.observer = observer;
        host.queryLoops().forEach(loop -> lanes.put(loop, new HttpLane(loop)));
    }

    /** Starts to serve, over TLS unless {@code tls} is null, and returns the port. */
    public int listen(HostPort address, @Nullable SslContext tls) throws IOException {
        return listen(address, tls, connectionLimit());
    }

    /** Clients may take three quarters of the process's descriptors. The rest are for the log, snapshots and peers. */
    private static int connectionLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? (int) Math.min(MAX_CONNECTIONS, system.getMaxFileDescriptorCount() / 4 * 3)
                : MAX_CONNECTIONS;
    }

    int listen(HostPort address, @Nullable SslContext tls, int maxConnections) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor, host.eventLoops())
                .channel(Transport.serverChannel())
                .option(ChannelOption.SO_BACKLOG, 4096)
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .handler(new Door(maxConnections))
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
        channels.add(bound.channel());
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Counts connections on the accepting thread. A busy loop would let them pile up before it closed any. */
    private final class Door extends ChannelInboundHandlerAdapter {
        private final int maxConnections;

        Door(int maxConnections) {
            this.maxConnections = maxConnections;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            Channel channel = (Channel) accepted;
            if (connections() >= maxConnections) {
                channel.unsafe().closeForcibly(); // It has no loop yet, which close() needs.
            } else {
                context.fireChannelRead(channel);
                channels.add(channel);
            }
        }
    }

    private void accept(Channel channel, @Nullable SslContext tls) {
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(Content.PIECE_BYTES);
        HttpLane lane = Objects.requireNonNull(lanes.get(host.loopOf(channel.eventLoop())));
        channel.pipeline()
                .addLast(new HttpServerCodec(limits))
                .addLast(new HttpContentCompressor(MIN_COMPRESSED_BYTES, StandardCompressionOptions.gzip(1, 15, 8)))
                .addLast(new ClientConnection(this, lane));
    }

    void reserveBodyBytes(long bytes) {
        if (bodyBytesHeld.addAndGet(bytes) > MAX_BODY_BYTES_HELD) {
            releaseBodyBytes(bytes);
            throw Dispatcher.overloaded();
        }
    }

    void releaseBodyBytes(long bytes) {
        bodyBytesHeld.addAndGet(-bytes);
    }

    /** Clients drop connections and fail handshakes all day. Anything else is worth a line. */
    static void logBroken(Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.error("A connection failed", cause);
        }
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
        return Math.max(0, channels.size() - 1);
    }

    /** How far behind the slowest loop is. */
    public long lagNanos() {
        return lanes.values().stream().mapToLong(HttpLane::lagNanos).max().orElse(0);
    }

    /** Stops listening, and ends each connection with its next reply, so that clients go elsewhere and lose nothing. */
    public void beginDraining() {
        draining = true;
        channels.close(ChannelMatchers.isServerChannel());
    }

    /** Closes the idle connections, and waits up to {@code patience} for the others' replies. Not for a loop to call. */
    public void finishDraining(Duration patience) {
        channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(ClientConnection.CLOSE_IF_IDLE));
        channels.newCloseFuture().awaitUninterruptibly(patience.toMillis());
    }

    boolean isDraining() {
        return draining;
    }

    /** Stops listening and drops every connection. Not for a loop to call. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
        acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        dispatcher.close();
    }
}
