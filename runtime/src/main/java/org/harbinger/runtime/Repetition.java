package org.harbinger.runtime;

/** A task that schedules itself again. After a pause it runs once, not once for each period missed. */
final class Repetition implements Runnable, Cancellable {
    private final Loop loop;
    private final long periodNanos;
    private final Runnable task;
    private volatile boolean cancelled;

    Repetition(Loop loop, long periodNanos, Runnable task) {
        this.loop = loop;
        this.periodNanos = periodNanos;
        this.task = task;
    }

    @Override
    public void run() {
        if (!cancelled) {
            task.run();
            loop.schedule(periodNanos, this);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
