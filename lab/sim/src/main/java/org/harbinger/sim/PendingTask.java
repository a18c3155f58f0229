package org.harbinger.sim;

import org.harbinger.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** A task waiting for its turn on a loop. */
final class PendingTask implements Cancellable {
    /** What made the task, which decides its place in the backlog of a paused process. */
    enum Cause {
        TASK,
        TIMER,
        FRAME
    }

    final SimLoop loop;
    final Cause cause;

    /** Null once cancelled, so that a dead timer holds on to nothing. */
    @Nullable
    Runnable task;

    /** Breaks ties in time: first queued, first run. */
    long order;

    /** For a timer, when it is due on {@link SimClock#awakeNanos}. */
    long dueAwakeNanos;

    PendingTask(SimLoop loop, Cause cause, Runnable task) {
        this.loop = loop;
        this.cause = cause;
        this.task = task;
    }

    @Override
    public void cancel() {
        task = null;
    }
}
