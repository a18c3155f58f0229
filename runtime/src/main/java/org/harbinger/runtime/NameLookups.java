package org.harbinger.runtime;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the names that one endpoint dials. A name server that is silent holds a thread for ten seconds or more, so each endpoint has
 * threads of its own, and gateways' names never delay a connection between servers. Thread-safe.
 *
 * <p>A number needs no look-up, and a name has one at a time. Names whose last look-up failed wait apart from the others. While a name
 * gets no answer, its last address serves. That is safe, since whoever answers there must show its certificate.
 */
final class NameLookups implements AutoCloseable {
    private static final int THREADS = 64;
    private static final int THREADS_FOR_FAILED = 16;
    private static final long IDLE_SECONDS = 10;
    private static final long PATIENCE_MILLIS = 500;

    /** Past this the names that were dialled longest ago are forgotten. */
    private static final int MOST_NAMES = 2 * TlsEndpoint.MAX_CONNECTIONS;

    /** It may block. */
    interface Names {
        InetAddress addressOf(String host) throws UnknownHostException;
    }

    private record Known(
            CompletableFuture<InetAddress> lookUp, @Nullable InetAddress earlier) {}

    private final Names names;
    private final ExecutorService usual = newPool(THREADS);
    private final ExecutorService forFailed = newPool(THREADS_FOR_FAILED);
    /** Guarded by this. */
    private final SequencedMap<String, Known> known = new LinkedHashMap<>();

    NameLookups(Names names) {
        this.names = names;
    }

    /** Completes on any thread. */
    CompletableFuture<InetAddress> addressOf(String host) {
        InetAddress number = NetUtil.createInetAddressFromIpAddressString(host);
        if (number != null) {
            return CompletableFuture.completedFuture(number);
        }
        Known name = lookUp(host);
        InetAddress earlier = name.earlier;
        return earlier == null
                ? name.lookUp.copy()
                : name.lookUp
                        .exceptionally(_ -> earlier)
                        .completeOnTimeout(earlier, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private synchronized Known lookUp(String host) {
        Known name = known.get(host);
        if (name == null) {
            name = new Known(begin(host, usual), null);
        } else if (name.lookUp.isCompletedExceptionally()) {
            name = new Known(begin(host, forFailed), name.earlier);
        } else if (name.lookUp.isDone()) {
            name = new Known(
                    begin(host, usual), name.lookUp.exceptionally(_ -> null).join());
        }
        known.putLast(host, name);
        if (known.size() > MOST_NAMES) {
            known.pollFirstEntry().getValue().lookUp.cancel(false);
        }
        return name;
    }

    private CompletableFuture<InetAddress> begin(String host, ExecutorService threads) {
        CompletableFuture<InetAddress> found = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                if (!found.isDone()) {
                    found.complete(names.addressOf(host));
                }
            } catch (UnknownHostException | RuntimeException e) {
                found.completeExceptionally(e);
            }
        });
        return found;
    }

    @Override
    public void close() {
        usual.shutdownNow();
        forFailed.shutdownNow();
    }

    private static ExecutorService newPool(int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("resolve", true, Thread.NORM_PRIORITY),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
