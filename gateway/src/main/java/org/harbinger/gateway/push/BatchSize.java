package org.harbinger.gateway.push;

/** How much to send at once: what the link carries in two seconds more than the least batch takes, in any unit. It starts at the least. Thread-safe. */
public final class BatchSize {
    private static final long BATCH_NANOS = 2_000_000_000L;
    private static final long MOST_DELAY_NANOS = 5_000_000_000L;

    private final int least;
    private final int most;
    private int next;

    /** The time that no smaller batch would save. */
    private long delayNanos;

    public BatchSize(int least, int most) {
        this.least = least;
        this.most = most;
        this.next = least;
    }

    public synchronized int next() {
        return next;
    }

    public synchronized void sent(int size, long tookNanos) {
        delayNanos = Math.min(tookNanos, size <= least ? MOST_DELAY_NANOS : delayNanos);
        long allowedNanos = delayNanos + BATCH_NANOS;
        long fitting = size * allowedNanos / Math.max(1, tookNanos);
        // A small batch that was quick says nothing against a large one.
        next = Math.clamp(tookNanos > allowedNanos ? fitting : Math.max(next, fitting), least, most);
    }
}
