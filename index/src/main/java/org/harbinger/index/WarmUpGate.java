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
import org.harbinger.index.metadata.Server;

/**
 * Keeps searches away from a server whose code is still being compiled. The server votes and replicates all the while.
 *
 * <p>A restarted server stays out of the way only while most others can answer for it. After a power cut they cannot, and slow
 * answers are better than none, so the gate then opens at once.
 */
final class WarmUpGate {
    /** The reply to a ping while the gate is shut. Any other server's is empty. */
    private static final ByteString WARMING_UP = ByteString.copyFromUtf8("warming up");

    private static final long PERIOD_NANOS = 500_000_000;
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
    private static final int MOST_ASKED = 15;
    /** A new process is slow to connect, so silence counts against another server only after this many rounds. */
    private static final int PATIENT_ROUNDS = 3;

    private enum Reply {
        SERVING,
        WARMING_UP,
        NONE
    }

    private final Rpc rpc;
    private final MetadataCache metadata;
    private final boolean restarted;
    private final CompletableFuture<Void> opened = new CompletableFuture<>();

    /** Make it before the server has heard from its cluster. It opens at the latest when {@code warmUp} ends, even by failing. */
    WarmUpGate(Rpc rpc, MetadataCache metadata, CompletableFuture<?> warmUp) {
        this.rpc = rpc;
        this.metadata = metadata;
        this.restarted = metadata.topology().version() > 0;
        warmUp.whenComplete((_, _) -> opened.complete(null));
        rpc.register(
                Service.PING.number(),
                (_, _) -> CompletableFuture.completedFuture(isOpen() ? ByteString.EMPTY : WARMING_UP));
    }

    boolean isOpen() {
        return opened.isDone();
    }

    CompletableFuture<Void> opened() {
        return opened;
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
        List<String> others = metadata.topology().servers().stream()
                .filter(server -> !server.down() && !server.name().equals(rpc.self()))
                .map(Server::name)
                .limit(MOST_ASKED)
                .toList();
        Futures.each(others, this::ping).thenAccept(replies -> {
            boolean mostServe = 2 * Collections.frequency(replies, Reply.SERVING) > others.size();
            boolean manyAreCold = 2 * Collections.frequency(replies, Reply.WARMING_UP) >= others.size();
            if (manyAreCold || (!mostServe && doubtfulRounds == PATIENT_ROUNDS)) {
                opened.complete(null);
            } else {
                metadata.loop().schedule(PERIOD_NANOS, () -> askOthers(mostServe ? 0 : doubtfulRounds + 1));
            }
        });
    }

    private CompletableFuture<Reply> ping(String server) {
        return rpc.call(server, Service.PING.number(), ByteString.EMPTY, PING_TIMEOUT)
                .thenApply(reply -> reply.isEmpty() ? Reply.SERVING : Reply.WARMING_UP)
                .exceptionally(_ -> Reply.NONE);
    }
}
