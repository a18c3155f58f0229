package org.harbinger.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Runs the costly steps of TLS handshakes, those of the oldest connection first, but a host's second connection only after
 * every other host's first, so that a flood from one place delays only itself. Thread-safe.
 *
 * <p>In order of arrival, a crowd's first steps would all come before any second one, and a crowd that is large enough
 * would time out with none finished. Here a connection that has begun is finished first, and one that stalls holds up nobody.
 */
final class HandshakeQueue {
    /** Several round trips between continents. */
    private static final long TURN_NANOS = 1_000_000_000;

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
    synchronized Handshake enter(int rank, BooleanSupplier isOver) {
        return new Handshake(rank, connections++, isOver);
    }

    /** Takes one connection's steps, and knows whose turn it is. */
    final class Handshake implements Executor {
        private final int rank;
        private final long connection;
        private final BooleanSupplier isOver;
        private final AtomicInteger stepsDue = new AtomicInteger();
        private volatile long steppedNanos = System.nanoTime();

        private Handshake(int rank, long connection, BooleanSupplier isOver) {
            this.rank = rank;
            this.connection = connection;
            this.isOver = isOver;
        }

        @Override
        public void execute(Runnable work) {
            stepsDue.incrementAndGet();
            add(new Step(rank, connection, isOver, () -> {
                work.run();
                steppedNanos = System.nanoTime();
                stepsDue.decrementAndGet();
            }));
            thread.execute(HandshakeQueue.this::runOldest);
        }

        /** Whether the other side has let its turn pass. Time in this queue is never held against it. */
        boolean hasStalled(long nowNanos) {
            return stepsDue.get() == 0 && nowNanos - steppedNanos >= TURN_NANOS;
        }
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
