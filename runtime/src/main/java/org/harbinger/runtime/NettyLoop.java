package org.harbinger.runtime;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A {@link Loop} on a Netty event loop. Tasks added after that has shut down are dropped, as in a dead process. */
public final class NettyLoop implements Loop {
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
