package org.harbinger.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link Endpoint} on TCP with mutual TLS. It keeps one connection for each address that it sends to. */
final class TlsEndpoint implements Endpoint {
    /** The most connections that an endpoint opens, and the most that it accepts. */
    static final int MAX_CONNECTIONS = 4_096;

    private static final Logger LOG = LoggerFactory.getLogger(TlsEndpoint.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** What the longest unfinished handshake makes the JDK keep. */
    private static final int STRANGER_BYTES = 40 << 10;

    private static final int FEWEST_STRANGERS = 256;

    /** Five minutes. The listener waits twice as long, so that it is the dialler who hangs up. */
    private static final int MAX_UNUSED_TICKS = 600;

    private final RealHost host;
    private final EventLoopGroup loops;
    private final Credentials credentials;
    private final Receiver receiver;
    private final int maxConnections;
    private final Map<String, TlsConnection> dialled = new ConcurrentHashMap<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Set<TlsConnection> accepted = ConcurrentHashMap.newKeySet();
    private final Strangers<TlsConnection> strangers = new Strangers<>();
    private final NameLookups names = new NameLookups(InetAddress::getByName);
    private final Warnings warnings;

    private volatile @Nullable Channel listener;
    private volatile String address = "";
    private volatile boolean closed;

    TlsEndpoint(RealHost host, EventLoopGroup loops, Credentials credentials, Receiver receiver, int maxConnections) {
        this.host = host;
        this.loops = loops;
        this.credentials = credentials;
        this.receiver = receiver;
        this.maxConnections = maxConnections;
        this.warnings = new Warnings(host.clock(), LOG::warn);
    }

    /** Starts to accept connections. Blocks briefly, or while a name is not yet this machine's, and may be called on a loop. */
    void listen(HostPort wanted) {
        InetSocketAddress local = wanted.resolveOnceOwn(LOG::warn);
        if (local.isUnresolved()) {
            throw cannotListen(wanted, new IOException("the host name is unknown"));
        }
        ChannelFuture bound = new ServerBootstrap()
                .group(host.acceptor(), loops)
                .channel(NettyTransport.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(AcceptQueue.before(new Turnstile()))
                .childHandler(initializer(this::accept))
                .bind(wanted.toListenOn(local))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw cannotListen(wanted, new IOException(bound.cause().getMessage(), bound.cause()));
        }
        listener = bound.channel();
        address =
                new HostPort(wanted.host(), ((InetSocketAddress) bound.channel().localAddress()).getPort()).toString();
    }

    @Override
    public String address() {
        return address;
    }

    @Override
    public void send(String hostPort, @Nullable Identity to, byte[] frame) {
        TlsConnection connection = dialled.get(hostPort);
        if (connection == null || connection.ended().isDone()) {
            connection = reconnect(hostPort);
        }
        if (connection != null) {
            connection.send(to, frame);
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        Channel listening = listener;
        if (listening != null && listening.isOpen()) {
            listening.close().awaitUninterruptibly();
        }
        names.close();
        dialled.values().forEach(TlsConnection::close);
        accepted.forEach(TlsConnection::close);
    }

    boolean isClosed() {
        return closed;
    }

    /** They may take a sixteenth of the heap, and of the descriptors. */
    static long mostStrangers(long heapBytes) {
        return Math.min(Descriptors.forStrangers(), Math.max(FEWEST_STRANGERS, heapBytes / 16 / STRANGER_BYTES));
    }

    private void accept(Channel channel) {
        TlsConnection connection = new TlsConnection(
                host.loopOf(channel.eventLoop()), credentials, this::deliver, 2 * MAX_UNUSED_TICKS, waitingBytes);
        Object origin = channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : channel;
        accepted.add(connection);
        HandshakeQueue.Handshake handshake =
                host.handshakes().enter(strangers.countOf(origin), connection.ended()::isDone);
        strangers.add(origin, connection, () -> handshake.hasStalled(System.nanoTime()));
        connection.established().thenRun(() -> {
            strangers.remove(origin, connection);
            strangers.know(origin);
        });
        connection.ended().whenComplete((_, failure) -> {
            accepted.remove(connection);
            strangers.remove(origin, connection);
            LOG.debug("The connection from {} ended", channel.remoteAddress(), failure);
        });
        connection.attach(channel, credentials.listening(), handshake);
        if (closed) {
            connection.close();
        } else if (accepted.size() > maxConnections || strangers.size() > mostStrangers(host.heapBytes())) {
            Objects.requireNonNullElse(strangers.takeLeastLikely(origin), connection)
                    .close();
        }
    }

    private synchronized @Nullable TlsConnection reconnect(String hostPort) {
        TlsConnection previous = dialled.get(hostPort);
        if (closed || (previous != null && !previous.ended().isDone())) {
            return previous;
        }
        if (previous == null && dialled.size() >= maxConnections) {
            hangUpOnLeastRecentlyUsed();
        }
        boolean retry = previous != null && !previous.wasEstablished();
        NettyLoop loop = host.loopOf(loops.next());
        TlsConnection connection = new TlsConnection(loop, credentials, this::deliver, MAX_UNUSED_TICKS, waitingBytes);
        connection.ended().exceptionally(failure -> {
            if (!retry && !connection.wasEstablished()) {
                warnings.warn("Cannot reach " + hostPort + ": " + failure);
            }
            loop.execute(() -> receiver.unreachable(hostPort));
            return null;
        });
        connection.misdirected().thenAccept(why -> warnings.warn("Not sending to " + hostPort + ": " + why));
        dialled.put(hostPort, connection);
        loop.schedule(retry ? RETRY_DELAY_NANOS : 0, () -> connect(connection, loop, hostPort));
        return connection;
    }

    /** Connections that have ended go first, so that addresses which cannot be reached do not cost others theirs. */
    private void hangUpOnLeastRecentlyUsed() {
        dialled.entrySet().stream()
                .min(Map.Entry.comparingByValue(Comparator.comparing((TlsConnection connection) ->
                                !connection.ended().isDone())
                        .thenComparingLong(TlsConnection::lastUsedNanos)))
                .ifPresent(oldest -> {
                    dialled.remove(oldest.getKey());
                    oldest.getValue().close();
                });
    }

    private void connect(TlsConnection connection, NettyLoop loop, String hostPort) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.eventLoop())
                .channel(NettyTransport.socketChannel())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(initializer(channel -> connection.attach(
                        channel, credentials.dialling(), host.handshakes().enter(0, connection.ended()::isDone))));
        CompletableFuture.completedFuture(hostPort)
                .thenApply(HostPort::parse)
                .thenCompose(named ->
                        names.addressOf(named.host()).thenApply(found -> new InetSocketAddress(found, named.port())))
                .thenAccept(remote -> bootstrap.connect(remote).addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        connection.fail(attempt.cause());
                    } else {
                        connection.established().thenRun(() -> strangers.know(remote.getAddress()));
                    }
                }))
                .exceptionally(failure -> {
                    connection.fail(failure);
                    return null;
                });
    }

    private void deliver(Peer from, byte[] frame) {
        try {
            receiver.receive(from, frame);
        } catch (Throwable failure) {
            host.halt("handling a frame failed", failure);
        }
    }

    private static UncheckedIOException cannotListen(HostPort address, IOException cause) {
        return new UncheckedIOException("cannot listen on " + address + ": " + cause.getMessage(), cause);
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }
}
