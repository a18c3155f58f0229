package org.harbinger.runtime;

/** A scheduled task. */
@FunctionalInterface
public interface Cancellable {
    /** Keeps the task from running, unless it has begun. Any thread may call it, any number of times. */
    void cancel();
}
