package org.harbinger.index.probe;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * Runs tasks on a loop at the next multiple of 40 ms on the wall clock. Thread-safe.
 *
 * <p>A sensor takes three times that to answer, so what leaders hear and propose can wait for it. All loops of all servers
 * keep the same beat, so one wake-up, frame and fsync serves many contacts. Clocks
 * that disagree cost only that sharing, and at most one more beat for a query that waits.
 */
public final class BatchTimer implements Executor {
    static final long PERIOD_MILLIS = 40;

    private static final long NANOS_PER_MILLI = 1_000_000;
    public static final long PERIOD_NANOS = PERIOD_MILLIS * NANOS_PER_MILLI;

    private final Loop loop;
    private final Clock clock;
    private final long earlyNanos;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> lastTasks = new ArrayDeque<>();
    private final AtomicBoolean due = new AtomicBoolean();
    /** The wall clock less the monotonic one. Whoever has set {@link #due} may use it. */
    private long wallLeadNanos;

    /** It strikes {@code earlyNanos} before the servers' common beat. */
    public BatchTimer(Loop loop, Clock clock, long earlyNanos) {
        this.loop = loop;
        this.clock = clock;
        this.earlyNanos = earlyNanos;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        awaitBeat();
    }

    /**
     * Runs {@code task} at the end of a beat, so that it can send off together what the other tasks led to. One that is added from there
     * runs at the next. Only for the loop.
     */
    public void executeLast(Runnable task) {
        lastTasks.add(task);
        awaitBeat();
    }

    private void awaitBeat() {
        if (!due.get() && due.compareAndSet(false, true)) {
            setTimer();
        }
    }

    /** The wall clock rounds down to a millisecond, so the greatest lead is the truest, unless that clock has gone back. */
    private void setTimer() {
        long wallNanos = clock.wallMillis() * NANOS_PER_MILLI;
        long nowNanos = clock.monotonicNanos();
        long leadNanos = wallNanos - nowNanos;
        if (leadNanos > wallLeadNanos || leadNanos < wallLeadNanos - 2 * NANOS_PER_MILLI) {
            wallLeadNanos = leadNanos;
        }
        loop.schedule(PERIOD_NANOS - Math.floorMod(nowNanos + wallLeadNanos + earlyNanos, PERIOD_NANOS), this::strike);
    }

    /** A busy beat sets the next itself, since another thread would have to wake the loop to do that. */
    private void strike() {
        if (tasks.isEmpty() && lastTasks.isEmpty()) {
            due.set(false);
            if (!tasks.isEmpty()) {
                awaitBeat();
            }
            return;
        }
        runWaiting(tasks);
        runWaiting(lastTasks);
        setTimer();
    }

    private static void runWaiting(Queue<Runnable> queue) {
        for (int left = queue.size(); left > 0; left--) {
            queue.remove().run();
        }
    }
}
