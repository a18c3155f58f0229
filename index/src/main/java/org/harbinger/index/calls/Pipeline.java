package org.harbinger.index.calls;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The stamps of the last uncertain writes on a connection that carries out its requests in order. Each came before the
 * one in hand, however late it looks. Thread-safe.
 */
public final class Pipeline {
    /** As many as may await their replies on one connection. */
    private static final int MOST_STAMPS = 128;

    private final LongLinkedOpenHashSet stampsMillis = new LongLinkedOpenHashSet(0);

    synchronized void add(long stampMillis) {
        if (stampsMillis.size() == MOST_STAMPS) {
            stampsMillis.removeFirstLong();
        }
        stampsMillis.add(stampMillis);
    }

    synchronized boolean contains(long stampMillis) {
        return stampsMillis.contains(stampMillis);
    }
}
