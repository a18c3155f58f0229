package org.harbinger.index;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.MetadataCache;

/**
 * Keeps searches away from a server whose code is still being compiled. The server votes and replicates all the while.
 *
 * <p>A restarted server warms up only while most others are warm, and can answer for it. After a power cut they are not. Elections
 * then need all of the CPU, and slow answers are better than none, so the gate opens at once and nothing is rehearsed.
 */
final class WarmUpGate {
    /** An empty ping asks whether a server takes searches. This one asks whether it is also warm. */
    private static final ByteString ASK_IF_WARM = ByteString.copyFromUtf8("warm?");
    /** The reply for "no". That for "yes" is empty. */
    private static final ByteString COLD = ByteString.copyFromUtf8("cold");
    /** A server that skipped its warm-up counts as cold for this long. */
    private static final long COLD_NANOS = 120_000_000_000L;

    private static final long PERIOD_NANOS = 500_000_000;
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
    /** A new process is slow to connect, so silence counts against another server only after this many rounds. */
    private static final int PATIENT_ROUNDS = 3;

    private enum Reply {
        WARM,
        COLD,
        NONE
    }

    private final Rpc rpc;
    private final MetadataCache metadata;
    private final boolean restarted;
    private final CompletableFuture<Void> opened = new CompletableFuture<>();
    private final CompletableFuture<Void> spared = new CompletableFuture<>();
    private volatile boolean servesCold;

    /** Make it before the server has heard from its cluster. It opens at the latest when {@code warmUp} ends, even by failing. */
    WarmUpGate(Rpc rpc, MetadataCache metadata, CompletableFuture<?> warmUp) {
        this.rpc = rpc;
        this.metadata = metadata;
        this.restarted = metadata.topology().version() > 0;
        warmUp.whenComplete((_, _) -> opened.complete(null));
        rpc.register(Service.PING.number(), (_, ping) -> {
            boolean cold = !isOpen() || (servesCold && ping.equals(ASK_IF_WARM));
            return CompletableFuture.completedFuture(cold ? COLD : ByteString.EMPTY);
        });
        if (!restarted) {
            spared.complete(null);
        }
    }

    boolean isOpen() {
        return opened.isDone();
    }

    CompletableFuture<Void> opened() {
        return opened;
    }

    /** Completes once the cluster is known to do without this server. It may never. */
    CompletableFuture<Void> spared() {
        return spared;
    }

    /** Call it once the server could serve. */
    void watchOthers() {
        if (restarted) {
            askOthers(0);
        }
    }

    private void askOthers(int doubtfulRounds) {
        if (isOpen()) {
            return;
        }
        List<String> others = metadata.topology().sampleFor(rpc.self()).stream()
                .filter(server -> !server.equals(rpc.self()))
                .toList();
        Futures.each(others, this::ping).thenAccept(replies -> {
            boolean mostAreWarm = 2 * Collections.frequency(replies, Reply.WARM) > others.size();
            boolean manyAreCold = 2 * Collections.frequency(replies, Reply.COLD) >= others.size();
            if (manyAreCold || (!mostAreWarm && doubtfulRounds == PATIENT_ROUNDS)) {
                openCold();
                return;
            }
            if (mostAreWarm) {
                spared.complete(null);
            }
            metadata.loop().schedule(PERIOD_NANOS, () -> askOthers(mostAreWarm ? 0 : doubtfulRounds + 1));
        });
    }

    private void openCold() {
        servesCold = true;
        metadata.loop().schedule(COLD_NANOS, () -> servesCold = false);
        opened.complete(null);
    }

    private CompletableFuture<Reply> ping(String server) {
        return rpc.call(server, Service.PING.number(), ASK_IF_WARM, PING_TIMEOUT)
                .thenApply(reply -> reply.isEmpty() ? Reply.WARM : Reply.COLD)
                .exceptionally(_ -> Reply.NONE);
    }
}
