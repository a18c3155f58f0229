package org.harbinger.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs the costly steps of TLS handshakes, those of the oldest connection first. Thread-safe.
 *
 * <p>In order of arrival, a crowd's first steps would all come before any second one, and a crowd that is large enough
 * would time out with none finished. Here a connection that has begun is finished first, and one that stalls holds up nobody.
 */
final class HandshakeQueue {
    private record Step(long connection, BooleanSupplier isOver, Runnable work) {}

    private final Executor thread;
    private final Queue<Step> steps = new PriorityQueue<>(Comparator.comparingLong(Step::connection));
    private long connections;

    HandshakeQueue(Executor thread) {
        this.thread = thread;
    }

    /** The executor for a new connection. Its steps are dropped once it {@code isOver}. */
    synchronized Executor enter(BooleanSupplier isOver) {
        long connection = connections++;
        return work -> {
            add(new Step(connection, isOver, work));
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
