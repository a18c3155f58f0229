package org.harbinger.gateway.push;

/** How much to send at once: what the link carries in twice the time of the least batch, or in two seconds more, in any unit. It starts at the least. Thread-safe. */
public final class BatchSize {
    private static final long BATCH_NANOS = 2_000_000_000L;

    /** Well within the 30 s that a request may take. */
    private static final long LONGEST_NANOS = 24_000_000_000L;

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
        delayNanos = size <= least ? tookNanos : Math.min(tookNanos, delayNanos);
        long allowedNanos = Math.min(LONGEST_NANOS, delayNanos + Math.max(delayNanos, BATCH_NANOS));
        long fitting = size * allowedNanos / Math.max(1, tookNanos);
        // A small batch that was quick says nothing against a large one.
        next = Math.clamp(tookNanos > allowedNanos ? fitting : Math.max(next, fitting), least, most);
    }
}
