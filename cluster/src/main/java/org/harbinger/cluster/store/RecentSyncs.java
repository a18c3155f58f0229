package org.harbinger.cluster.store;

import java.util.Arrays;

/** How long the log's last few fsyncs took. Those that have yet to happen count as instant. Thread-safe. */
final class RecentSyncs {
    private final long[] nanos = new long[15];
    private int next;
    private volatile long lastNanos;

    synchronized void add(long tookNanos) {
        lastNanos = tookNanos;
        nanos[next] = tookNanos;
        next = (next + 1) % nanos.length;
    }

    long lastNanos() {
        return lastNanos;
    }

    synchronized long medianNanos() {
        long[] sorted = nanos.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length / 2];
    }
}
