package org.harbinger.runtime;

import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the frames that a loop sends until the loop has run out of tasks, much as {@code TCP_CORK} does for a socket.
 * All that a burst of tasks sends to one peer then shares a TLS record and a packet, and the network's thread wakes once
 * for all peers. Only its loop may use it.
 */
final class Cork {
    /** A loop that stays busy lets its frames go when it next looks after this long. */
    private static final long MOST_HELD_NANOS = 2_000_000;

    private static final ThreadLocal<@Nullable Cork> OF_THREAD = new ThreadLocal<>();

    private final Loop loop;
    private final SingleThreadEventExecutor tasks;
    private final Set<Runnable> held = new LinkedHashSet<>();
    private long firstLookNanos;

    private Cork(NettyLoop loop) {
        this.loop = loop;
        this.tasks = (SingleThreadEventExecutor) loop.eventLoop();
    }

    /** Corks all that {@code loop} sends from its next task on. */
    static void install(NettyLoop loop) {
        loop.execute(() -> OF_THREAD.set(new Cork(loop)));
    }

    /** Runs a connection's {@code flush}: at once, or on a corked loop once for all its calls of this burst. */
    static void flushSoon(Runnable flush) {
        Cork cork = OF_THREAD.get();
        if (cork == null) {
            flush.run();
        } else if (cork.held.add(flush) && cork.held.size() == 1) {
            cork.loop.execute(cork::lookFirst);
        }
    }

    private void lookFirst() {
        firstLookNanos = System.nanoTime();
        look();
    }

    private void look() {
        if (tasks.pendingTasks() > 0 && System.nanoTime() - firstLookNanos < MOST_HELD_NANOS) {
            loop.execute(this::look);
        } else {
            held.forEach(Runnable::run);
            held.clear();
        }
    }
}
