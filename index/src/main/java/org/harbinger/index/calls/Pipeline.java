package org.harbinger.index.calls;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The stamps of uncertain writes on a connection that carries out its requests in order. Each came before the one in
 * hand, however late it looks. A client that keeps its socket full needs all since it began. Thread-safe.
 */
public final class Pipeline {
    /** About 8 MB, and only the operator's writes leave stamps. */
    private static final int MOST_STAMPS = 1 << 18;

    private final LongLinkedOpenHashSet stampsMillis = new LongLinkedOpenHashSet(0);

    /** Forgets those from before {@code earliestMillis}, when this write may have come: none looks later than the next. */
    synchronized void add(long stampMillis, long earliestMillis) {
        while (!stampsMillis.isEmpty()
                && (stampsMillis.firstLong() < earliestMillis || stampsMillis.size() >= MOST_STAMPS)) {
            stampsMillis.removeFirstLong();
        }
        stampsMillis.add(stampMillis);
    }

    synchronized boolean contains(long stampMillis) {
        return stampsMillis.contains(stampMillis);
    }
}
