package org.harbinger.runtime;

import java.util.List;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the frames that a loop sends until the loop has run out of tasks, much as {@code TCP_CORK} does for a socket.
 * All that a burst of tasks sends to one peer then shares a TLS record and a packet, and the network's thread wakes once
 * for all peers. Only its loop may use it.
 *
 * <p>A server's loops all do the same thing at the same moment of a beat. So one that is done while another is still busy holds its frames a
 * little longer, and they leave in the other's packets.
 */
final class Cork {
    /** A loop that stays busy lets its frames go when it next looks after this long. */
    private static final long MOST_HELD_NANOS = 2_000_000;

    private static final long MOST_WAIT_FOR_OTHERS_NANOS = 1_000_000;

    private static final ThreadLocal<@Nullable Cork> OF_THREAD = new ThreadLocal<>();

    private final NettyLoop loop;
    private final List<NettyLoop> others;
    private final Set<Runnable> held = new LinkedHashSet<>();
    private long firstLookNanos;

    private Cork(NettyLoop loop, List<NettyLoop> all) {
        this.loop = loop;
        this.others = all.stream().filter(other -> !other.equals(loop)).toList();
    }

    /** Corks all that some loops send from their next tasks on. */
    static void install(List<NettyLoop> loops) {
        loops.forEach(loop -> loop.execute(() -> OF_THREAD.set(new Cork(loop, loops))));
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
        boolean mayHold = System.nanoTime() - firstLookNanos < MOST_HELD_NANOS;
        if (mayHold && loop.hasTasksWaiting()) {
            loop.execute(this::look);
            return;
        }
        if (mayHold && !Knobs.is(Knobs.OWN_CORK) && isAnotherBusy()) {
            List<Runnable> late = List.copyOf(held);
            loop.schedule(Knobs.is(Knobs.LONG_CORK) ? 2_500_000 : MOST_WAIT_FOR_OTHERS_NANOS, () -> late.forEach(Runnable::run));
        } else {
            held.forEach(Runnable::run);
        }
        held.clear();
    }

    private boolean isAnotherBusy() {
        for (NettyLoop other : others) {
            if (other.isBusy()) {
                return true;
            }
        }
        return false;
    }
}
