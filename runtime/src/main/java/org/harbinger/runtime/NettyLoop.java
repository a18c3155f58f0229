package org.harbinger.runtime;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A {@link Loop} on a Netty event loop. Tasks added after that has shut down are dropped, as in a dead process. */
public final class NettyLoop implements Loop {
    private static final long GRID_NANOS = 100_000_000;

    private final EventLoop eventLoop;
    private final BiConsumer<String, Throwable> halt;

    /** Wraps {@code eventLoop}; {@code halt}, usually {@link Host#halt}, gets the exceptions that escape tasks. */
    public NettyLoop(EventLoop eventLoop, BiConsumer<String, Throwable> halt) {
        this.eventLoop = eventLoop;
        this.halt = halt;
    }

    public EventLoop eventLoop() {
        return eventLoop;
    }

    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(guarded(task, halt));
        } catch (RejectedExecutionException shutDown) {
            // The process is ending.
        }
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        try {
            ScheduledFuture<?> future = eventLoop.schedule(guarded(task, halt), delayNanos, TimeUnit.NANOSECONDS);
            return () -> future.cancel(false);
        } catch (RejectedExecutionException shutDown) {
            return () -> {};
        }
    }

    /** Slow repetitions run at multiples of 100 ms, so that a server's hundreds of them share a few wake-ups. */
    @Override
    public Cancellable repeat(long periodNanos, Runnable task) {
        return periodNanos < 2 * GRID_NANOS
                ? Loop.super.repeat(periodNanos, task)
                : Repetition.start(this, () -> toNearestGridLine(periodNanos), task);
    }

    private static long toNearestGridLine(long delayNanos) {
        return delayNanos + GRID_NANOS / 2 - Math.floorMod(System.nanoTime() + delayNanos + GRID_NANOS / 2, GRID_NANOS);
    }

    @Override
    public boolean inLoop() {
        return eventLoop.inEventLoop();
    }

    static Runnable guarded(Runnable task, BiConsumer<String, Throwable> halt) {
        return () -> {
            try {
                task.run();
            } catch (Throwable failure) {
                halt.accept("a task failed", failure);
            }
        };
    }
}
