package org.harbinger.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The system's clocks, and HTTP on one of Netty's event loops. */
public final class HttpTransport implements Transport {
    static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int LARGEST_READ_BYTES = 256 << 10;

    private final EventLoop loop = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("harbinger-client", true), NioIoHandler.newFactory())
            .next();
    private final Bootstrap bootstrap = new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(
                    ChannelOption.RECVBUF_ALLOCATOR,
                    new AdaptiveRecvByteBufAllocator(1024, 16 << 10, LARGEST_READ_BYTES));
    private final RandomGenerator random = new SplittableRandom();
    private final Body.Spares spares = new Body.Spares();
    private final Lookups lookups;
    private final boolean http2;
    private final @Nullable Path trusted;
    private final int mostConnections;

    /**
     * @param http2 whether reads try HTTP/2 first
     * @param trusted a PEM file of the certificates to trust, or null for those that the JVM does
     * @param mostConnections of HTTP/1.1, to each server
     */
    public HttpTransport(boolean http2, @Nullable Path trusted, int mostConnections) {
        this(http2, trusted, mostConnections, InetAddress::getAllByName);
    }

    HttpTransport(boolean http2, @Nullable Path trusted, int mostConnections, Lookups.Names names) {
        this.lookups = new Lookups(names);
        bootstrap.resolver(lookups);
        this.http2 = http2;
        this.trusted = trusted;
        this.mostConnections = mostConnections;
    }

    @Override
    public long monotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public Line lineTo(URI server, Runnable onHeard) {
        Line http1 = new Http1Line(dialer(server, onHeard, ApplicationProtocolNames.HTTP_1_1), mostConnections);
        return http2
                ? new Http2Line(
                        dialer(server, onHeard, ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1),
                        http1)
                : http1;
    }

    private Dialer dialer(URI server, Runnable onHeard, String... protocols) {
        SslContext tls = server.getScheme().equals("https") ? tls(protocols) : null;
        return new Dialer(server, bootstrap, lookups, loop, tls, spares, onHeard);
    }

    private SslContext tls(String... protocols) {
        // Netty's own default for checking names can be turned off for a whole JVM, and some frameworks do so.
        SslContextBuilder tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .endpointIdentificationAlgorithm("HTTPS")
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        protocols));
        try {
            return (trusted == null ? tls : tls.trustManager(trusted.toFile())).build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
