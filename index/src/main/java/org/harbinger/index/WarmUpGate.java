package org.harbinger.index;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.MetadataCache;

/**
 * Keeps searches away from a server whose code is still being compiled. The server votes and replicates all the while.
 *
 * <p>A restarted server warms up only while most others are warm, and can answer for it. After a power cut they are not. Elections
 * then need all of the CPU, and slow answers are better than none, so nothing is rehearsed. The gate opens as soon as the server's
 * groups have leaders, and for a while its queues refuse at once what they cannot start soon. See journal/cold-starts.md.
 */
final class WarmUpGate {
    /** An empty ping asks whether a server takes searches. This one asks whether it is also warm. */
    private static final ByteString ASK_IF_WARM = ByteString.copyFromUtf8("warm?");
    /** The reply for "no". That for "yes" is empty. */
    private static final ByteString COLD = ByteString.copyFromUtf8("cold");
    /** A server that skipped its warm-up counts as cold for this long. */
    private static final long COLD_NANOS = 120_000_000_000L;

    /** Some group may lack a majority for good, and the others must be served. */
    private static final long MOST_ELECTION_NANOS = 10_000_000_000L;

    private static final long ELECTION_LOOK_NANOS = 100_000_000;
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
    private final BooleanSupplier groupsAreLed;
    private final Consumer<Boolean> setCold;
    private final boolean restarted;
    private final CompletableFuture<Void> opened = new CompletableFuture<>();
    private final CompletableFuture<Void> spared = new CompletableFuture<>();
    private volatile boolean servesCold;

    /** Make it before the server has heard from its cluster. It opens at the latest when {@code warmUp} ends, even by failing. */
    WarmUpGate(
            Rpc rpc,
            MetadataCache metadata,
            CompletableFuture<?> warmUp,
            BooleanSupplier groupsAreLed,
            Consumer<Boolean> setCold) {
        this.groupsAreLed = groupsAreLed;
        this.setCold = setCold;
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
        Futures.each(others, server -> ping(server, ASK_IF_WARM)).thenAccept(replies -> {
            boolean mostAreWarm = 2 * Collections.frequency(replies, Reply.WARM) > others.size();
            boolean manyAreCold = 2 * Collections.frequency(replies, Reply.COLD) >= others.size();
            if (manyAreCold || (!mostAreWarm && doubtfulRounds == PATIENT_ROUNDS)) {
                beginCold();
                if (replies.contains(Reply.NONE)) {
                    opened.complete(null); // There may be no election to wait for.
                } else {
                    openAfterElections(others);
                }
                return;
            }
            if (mostAreWarm) {
                spared.complete(null);
            }
            metadata.loop().schedule(PERIOD_NANOS, () -> askOthers(mostAreWarm ? 0 : doubtfulRounds + 1));
        });
    }

    private void beginCold() {
        servesCold = true;
        setCold.accept(true);
        metadata.loop().schedule(COLD_NANOS, () -> {
            servesCold = false;
            setCold.accept(false);
        });
    }

    /** It does not wait if another server already serves, and so needs help. */
    private void openAfterElections(List<String> others) {
        Futures.each(others, server -> ping(server, ByteString.EMPTY)).thenAccept(replies -> {
            if (replies.stream().allMatch(Reply.COLD::equals)) {
                metadata.loop().schedule(MOST_ELECTION_NANOS, () -> opened.complete(null));
                openOnceLed();
            } else {
                opened.complete(null);
            }
        });
    }

    private void openOnceLed() {
        if (groupsAreLed.getAsBoolean()) {
            opened.complete(null);
        } else if (!isOpen()) {
            metadata.loop().schedule(ELECTION_LOOK_NANOS, this::openOnceLed);
        }
    }

    private CompletableFuture<Reply> ping(String server, ByteString question) {
        return rpc.call(server, Service.PING.number(), question, PING_TIMEOUT)
                .thenApply(reply -> reply.isEmpty() ? Reply.WARM : Reply.COLD)
                .exceptionally(_ -> Reply.NONE);
    }
}
