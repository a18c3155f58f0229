package org.harbinger.index.search;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.harbinger.cluster.ClusterException;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * The parts that other servers have asked of one loop. A herd on one place arrives from every coordinator at once, none
 * of which sees an overload. So requests, which are small, wait here, and parts, which are large, are made only as fast
 * as they can be sent, in short turns that leave the loop free for its own clients. Confined to its loop.
 */
final class Backlog implements Executor {
    private static final long TURN_NANOS = 2_000_000;
    /** A second copy of a request is refused past this delay: its first is probably waiting just as long. */
    private static final long MOST_DELAY_FOR_HEDGE_NANOS = 20_000_000;

    private static final long MOST_DELAY_NANOS = 2_000_000_000;
    private static final int MOST_UNDER_WAY = 8_192;

    private record Task(Runnable work, long queuedNanos) {}

    private final Loop loop;
    private final Clock clock;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private int underWay;
    private boolean turnDue;

    Backlog(Loop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    Loop loop() {
        return loop;
    }

    /** Starts a request unless there is too much to do already, in which case it fails as {@code BUSY}. */
    <T> CompletableFuture<T> admit(boolean hedge, Supplier<CompletableFuture<T>> request) {
        long delayNanos = tasks.isEmpty() ? 0 : clock.monotonicNanos() - tasks.getFirst().queuedNanos;
        if (underWay >= MOST_UNDER_WAY || delayNanos > (hedge ? MOST_DELAY_FOR_HEDGE_NANOS : MOST_DELAY_NANOS)) {
            return CompletableFuture.failedFuture(
                    new ClusterException(ClusterException.Reason.BUSY, "too many queries are waiting"));
        }
        underWay++;
        return Futures.attempt(request).whenComplete((_, _) -> underWay--);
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
