package org.harbinger.runtime;

import java.util.concurrent.Executor;

/**
 * One thread's queue of tasks. Any thread may add tasks; those from one thread run in order, and never inside the call
 * that adds them. Tasks must not block. An exception that escapes a task halts the process.
 */
public interface Loop extends Executor {
    /** Runs {@code task} once, no sooner than {@code delayNanos} from now by the monotonic clock. */
    Cancellable schedule(long delayNanos, Runnable task);

    /** Whether the caller runs on this loop. */
    boolean inLoop();

    /** Runs {@code task} again and again until it is cancelled, waiting about {@code periodNanos} before each run. */
    default Cancellable repeat(long periodNanos, Runnable task) {
        return Repetition.start(this, () -> periodNanos, task);
    }
}
