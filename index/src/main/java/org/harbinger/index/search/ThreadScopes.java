package org.harbinger.index.search;

import java.util.ArrayDeque;
import java.util.Deque;
import org.harbinger.core.search.Scope;

/**
 * The {@link Scope} that a thread's searches use, and a few spare ones. A count of a city holds a large scope for each of its shards at once, and
 * making those afresh was a fifth of all that a busy server allocated.
 */
final class ThreadScopes {
    /** That is a dozen whole shards. No budget counts it. */
    private static final long MOST_SPARE_BYTES = 6 << 20;

    private static final int MOST_SPARES = 16;
    private static final ThreadLocal<ThreadScopes> OWN = ThreadLocal.withInitial(ThreadScopes::new);

    private final Deque<Scope> spares = new ArrayDeque<>();
    private long spareBytes;
    private Scope current = new Scope();

    static ThreadScopes own() {
        return OWN.get();
    }

    /** It is the caller's until the thread does other work. */
    Scope current() {
        return current;
    }

    /** Lets the caller keep the {@link #current} scope. Nobody has to give it back. */
    void keep() {
        Scope spare = spares.pollLast();
        spareBytes -= spare == null ? 0 : spare.heapBytes();
        current = spare == null ? new Scope() : spare;
    }

    /** Makes a scope that was kept the {@link #current} one again. If it is that already it must not become a spare too. */
    void giveBack(Scope kept) {
        if (kept.equals(current)) {
            return;
        }
        if (spares.size() < MOST_SPARES && spareBytes + current.heapBytes() <= MOST_SPARE_BYTES) {
            spares.add(current);
            spareBytes += current.heapBytes();
        }
        current = kept;
    }
}
