package org.harbinger.runtime;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the writes that a set of loops start, to sockets and to the log, until all of those loops have run out of tasks.
 * Thread-safe.
 *
 * <p>A server's loops wake together, for a beat, a frame or an fsync. What they send then shares one system call for each peer and one
 * fsync, and so wakes the next server's loops together too. A lone write is not delayed. While a loop stays busy, the others' writes wait
 * {@link #MOST_HELD_NANOS} at most, and its own wait for the end of a task.
 */
final class Cork {
    static final long MOST_HELD_NANOS = 4_000_000;

    private static final ThreadLocal<@Nullable Cork> OF_THREAD = new ThreadLocal<>();

    private final List<SingleThreadEventExecutor> loops = new CopyOnWriteArrayList<>();
    private final AtomicInteger running = new AtomicInteger();

    // Guarded by this.
    private final List<Runnable> held = new ArrayList<>();
    private long heldSinceNanos;
    private @Nullable Future<?> timer;

    /** Whether {@link #hold} would hold anything back on this thread. */
    static boolean isOn() {
        return OF_THREAD.get() != null;
    }

    /** {@code start} must only hand the write to another thread. Outside the tasks of corked loops it runs at once. */
    static void hold(Runnable start) {
        Cork cork = OF_THREAD.get();
        if (cork == null) {
            start.run();
        } else {
            cork.add(start);
        }
    }

    /** Adds a loop, each of whose tasks must then go through {@link #run}. */
    void join(EventLoop loop) {
        loops.add((SingleThreadEventExecutor) loop);
    }

    void run(EventLoop loop, Runnable task) {
        OF_THREAD.set(this);
        running.incrementAndGet();
        try {
            task.run();
        } finally {
            running.decrementAndGet();
            OF_THREAD.set(null);
            afterTask((SingleThreadEventExecutor) loop);
        }
    }

    private synchronized void add(Runnable start) {
        if (held.isEmpty()) {
            heldSinceNanos = System.nanoTime();
        }
        held.add(start);
    }

    private synchronized void afterTask(SingleThreadEventExecutor loop) {
        if (held.isEmpty()) {
            return;
        }
        long leftNanos = heldSinceNanos + MOST_HELD_NANOS - System.nanoTime();
        if (leftNanos <= 0 || isQuiet()) {
            release();
        } else if (timer == null || loop.pendingTasks() == 0) {
            setTimer(loop, leftNanos);
        }
    }

    private boolean isQuiet() {
        for (SingleThreadEventExecutor loop : loops) {
            if (loop.pendingTasks() > 0) {
                return false;
            }
        }
        return running.get() == 0;
    }

    /** On the loop that fell idle last, since one that did so earlier may have begun a long task. */
    private void setTimer(SingleThreadEventExecutor loop, long delayNanos) {
        cancelTimer();
        try {
            timer = loop.schedule(this::release, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException shutDown) {
            release();
        }
    }

    private synchronized void release() {
        cancelTimer();
        held.forEach(Runnable::run);
        held.clear();
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }
}
