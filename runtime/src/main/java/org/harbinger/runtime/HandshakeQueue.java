package org.harbinger.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs the costly steps of TLS handshakes, those of the oldest connection first, but a host's second connection only after
 * every other host's first, so that a flood from one place delays only itself. Thread-safe.
 *
 * <p>In order of arrival, a crowd's first steps would all come before any second one, and a crowd that is large enough
 * would time out with none finished. Here a connection that has begun is finished first, and one that stalls holds up nobody.
 */
final class HandshakeQueue {
    private record Step(int rank, long connection, BooleanSupplier isOver, Runnable work) {}

    private final Executor thread;
    private final Queue<Step> steps =
            new PriorityQueue<>(Comparator.comparingInt(Step::rank).thenComparingLong(Step::connection));
    private long connections;

    HandshakeQueue(Executor thread) {
        this.thread = thread;
    }

    /**
     * The executor for a new connection. Its steps are dropped once it {@code isOver}.
     *
     * @param rank how many other handshakes its host has under way here; 0 if this side dialled
     */
    synchronized Executor enter(int rank, BooleanSupplier isOver) {
        long connection = connections++;
        return work -> {
            add(new Step(rank, connection, isOver, work));
            thread.execute(this::runOldest);
        };
    }

    private void runOldest() {
        Step step = take();
        if (!step.isOver().getAsBoolean()) {
            step.work().run();
        }
    }

    private synchronized void add(Step step) {
        steps.add(step);
    }

    private synchronized Step take() {
        return steps.remove();
    }
}
