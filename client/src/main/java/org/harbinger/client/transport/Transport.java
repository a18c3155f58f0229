package org.harbinger.client.transport;

import java.net.URI;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread, with its clocks and its ways to servers: all that a client uses of the world. Only {@link #execute},
 * {@link #close} and the clocks may be called from another thread.
 */
public interface Transport extends Executor {
    long monotonicNanos();

    long wallMillis();

    RandomGenerator random();

    void schedule(long delayNanos, Runnable task);

    /** A way to a server, which connects when it is first used. {@code onHeard} runs whenever bytes come from there. */
    Line lineTo(URI server, Runnable onHeard);

    /** Ends the thread, after the tasks that it has been given. */
    void close();
}
