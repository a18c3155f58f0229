package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.harbinger.cluster.ClusterException;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Turnstile;
import org.harbinger.runtime.Uplink;

/**
 * The parts that other servers have asked of one loop. A herd on one place arrives from every coordinator at once, none
 * of which sees an overload. So requests, which are small, wait here, and parts, which are large, are made only as fast
 * as they can be sent, in short turns that leave the loop free for its own clients. Confined to its loop.
 */
final class Backlog implements Executor {
    private static final long TURN_NANOS = 2_000_000;
    /** A second copy of a request is refused past this delay: its first is probably waiting just as long. */
    private static final long MOST_DELAY_FOR_HEDGE_NANOS = 20_000_000;

    private static final long MOST_DELAY_NANOS = 3_000_000_000L;
    private static final int MOST_UNDER_WAY = 8_192;

    /** Wider than the window for apps, since a query that asks for a part is under way already. */
    private static final long WINDOW_BYTES = 1_500_000;

    private record Task(Runnable work, long queuedNanos) {}

    private final Loop loop;
    private final Clock clock;
    private final Turnstile turnstile;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private int underWay;
    private boolean turnDue;

    Backlog(Loop loop, Clock clock, Uplink uplink) {
        this.loop = loop;
        this.clock = clock;
        this.turnstile = new Turnstile(loop, clock, uplink, WINDOW_BYTES);
    }

    Loop loop() {
        return loop;
    }

    /** Starts a request unless there is too much to do already, in which case it fails as {@code BUSY}. */
    CompletableFuture<ByteString> admit(boolean hedge, Supplier<CompletableFuture<ByteString>> request) {
        long delayNanos = tasks.isEmpty() ? 0 : clock.monotonicNanos() - tasks.getFirst().queuedNanos;
        if (underWay >= MOST_UNDER_WAY || delayNanos > (hedge ? MOST_DELAY_FOR_HEDGE_NANOS : MOST_DELAY_NANOS)) {
            return busy();
        }
        if (turnstile.tryPass()) {
            return start(request);
        }
        return hedge ? busy() : turnstile.await().thenCompose(passed -> passed ? start(request) : busy());
    }

    private CompletableFuture<ByteString> start(Supplier<CompletableFuture<ByteString>> request) {
        underWay++;
        return Futures.attempt(request).whenComplete((reply, _) -> {
            underWay--;
            turnstile.replied(reply == null ? 0 : reply.size());
        });
    }

    private static CompletableFuture<ByteString> busy() {
        return CompletableFuture.failedFuture(
                new ClusterException(ClusterException.Reason.BUSY, "too many queries are waiting"));
    }

    @Override
    public void execute(Runnable work) {
        tasks.add(new Task(work, clock.monotonicNanos()));
        if (!turnDue) {
            turnDue = true;
            loop.execute(this::turn);
        }
    }

    private void turn() {
        long startedNanos = clock.monotonicNanos();
        while (!tasks.isEmpty() && clock.monotonicNanos() - startedNanos < TURN_NANOS) {
            tasks.remove().work.run();
        }
        turnDue = !tasks.isEmpty();
        if (turnDue) {
            // A timer, unlike a queued task, runs after the loop has looked at its sockets.
            loop.schedule(0, this::turn);
        }
    }
}
