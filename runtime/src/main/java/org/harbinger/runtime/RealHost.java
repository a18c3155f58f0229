package org.harbinger.runtime;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Host} of a real process: the system's clocks, Netty's event loops, TCP with mutual TLS, and a data folder.
 * All of its endpoints share its loops, and all of its threads are daemons.
 */
public final class RealHost implements Host, Network, Closeable {
    /** The exit status of a process that halted itself. */
    public static final int HALTED = 70;

    /** The system's clocks. */
    public static final Clock CLOCK = new Clock() {
        @Override
        public long monotonicNanos() {
            return System.nanoTime();
        }

        @Override
        public long wallMillis() {
            return System.currentTimeMillis();
        }
    };

    private static final Logger LOG = LoggerFactory.getLogger(RealHost.class);
    private static final int RESOLVER_THREADS = 4;
    private static final long SHUTDOWN_SECONDS = 2;

    private final Credentials credentials;
    private final @Nullable FileDisk disk;
    private final EventLoopGroup eventLoops;
    private final EventLoopGroup acceptor = Transport.newEventLoops("accept", 1);
    private final List<NettyLoop> loops = new ArrayList<>();
    private final List<Loop> publicLoops;
    private final ExecutorService background;
    private final ExecutorService resolver = newPool("resolve", RESOLVER_THREADS);
    private final Set<TlsEndpoint> endpoints = ConcurrentHashMap.newKeySet();
    private final SecureRandom seeds = new SecureRandom();
    private final AtomicInteger connections = new AtomicInteger();

    private RealHost(int threads, Credentials credentials, @Nullable FileDisk disk) {
        this.credentials = credentials;
        this.disk = disk;
        this.eventLoops = Transport.newEventLoops("loop", threads);
        this.background = newPool("background", Math.max(2, threads));
        eventLoops.forEach(eventLoop -> loops.add(new NettyLoop((EventLoop) eventLoop, this::halt)));
        this.publicLoops = List.copyOf(loops);
    }

    /** Starts {@code threads} loops. Fails with a message for the operator if the folder is in use or foreign. */
    public static RealHost start(int threads, Credentials credentials, Path dataFolder) throws IOException {
        return new RealHost(threads, credentials, FileDisk.open(dataFolder, credentials.clusterId()));
    }

    /** Starts a host that stores nothing, such as a gateway's. */
    public static RealHost startWithoutDisk(int threads, Credentials credentials) {
        return new RealHost(threads, credentials, null);
    }

    /** The event loops behind {@link #loops}, for other Netty servers to share. Their channels come from {@link Transport}. */
    public EventLoopGroup eventLoops() {
        return eventLoops;
    }

    /** The loop that wraps one of {@link #eventLoops}. */
    public NettyLoop loopOf(EventLoop eventLoop) {
        return loops.stream()
                .filter(loop -> loop.eventLoop().equals(eventLoop))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public Clock clock() {
        return CLOCK;
    }

    @Override
    public List<Loop> loops() {
        return publicLoops;
    }

    @Override
    public Executor background() {
        return task -> background.execute(NettyLoop.guarded(task, this::halt));
    }

    @Override
    public RandomGenerator newRandom() {
        return new SplittableRandom(seeds.nextLong());
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public Endpoint listen(String hostPort, Receiver receiver) {
        TlsEndpoint endpoint = newEndpoint(receiver, TlsEndpoint.MAX_CONNECTIONS);
        endpoint.listen(HostPort.parse(hostPort));
        return endpoint;
    }

    @Override
    public Endpoint dial(Receiver receiver) {
        return newEndpoint(receiver, TlsEndpoint.MAX_CONNECTIONS);
    }

    @Override
    public Disk disk() {
        if (disk == null) {
            throw new IllegalStateException("this host was started without a disk");
        }
        return disk;
    }

    @Override
    public void halt(String why, Throwable cause) {
        try {
            LOG.error("Halting: {}", why, cause);
        } finally {
            Runtime.getRuntime().halt(HALTED);
        }
    }

    /** Closes every connection, stops the threads and unlocks the folder. Not for a loop to call. */
    @Override
    public void close() throws IOException {
        endpoints.forEach(TlsEndpoint::close);
        resolver.shutdownNow();
        acceptor.shutdownGracefully(0, SHUTDOWN_SECONDS, TimeUnit.SECONDS);
        eventLoops.shutdownGracefully(0, SHUTDOWN_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
        background.close();
        if (disk != null) {
            disk.close();
        }
    }

    TlsEndpoint newEndpoint(Receiver receiver, int maxConnections) {
        endpoints.removeIf(TlsEndpoint::isClosed);
        TlsEndpoint endpoint = new TlsEndpoint(this, credentials, receiver, maxConnections);
        endpoints.add(endpoint);
        return endpoint;
    }

    NettyLoop nextLoop() {
        return loops.get(Math.floorMod(connections.getAndIncrement(), loops.size()));
    }

    /** A thread apart from the loops, so that a loop can wait for a port to be bound. */
    EventLoopGroup acceptor() {
        return acceptor;
    }

    /** Threads for name look-ups, which block. */
    Executor resolver() {
        return resolver;
    }

    /** A pool that drops the tasks given to it after it has shut down. */
    private static ExecutorService newPool(String name, int threads) {
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true),
                new ThreadPoolExecutor.DiscardPolicy());
    }
}
