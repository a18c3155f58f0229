package org.harbinger.runtime;

import java.util.function.LongSupplier;

/** A task that schedules itself again. After a pause it runs once, not once for each period missed. */
final class Repetition implements Runnable, Cancellable {
    private final Loop loop;
    private final LongSupplier delayNanos;
    private final Runnable task;
    private volatile boolean cancelled;

    private Repetition(Loop loop, LongSupplier delayNanos, Runnable task) {
        this.loop = loop;
        this.delayNanos = delayNanos;
        this.task = task;
    }

    static Cancellable start(Loop loop, LongSupplier delayNanos, Runnable task) {
        Repetition repetition = new Repetition(loop, delayNanos, task);
        loop.schedule(delayNanos.getAsLong(), repetition);
        return repetition;
    }

    @Override
    public void run() {
        if (!cancelled) {
            task.run();
            loop.schedule(delayNanos.getAsLong(), this);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
