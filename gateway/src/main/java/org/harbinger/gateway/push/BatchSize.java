package org.harbinger.gateway.push;

/** How much to send at once: what the link carries in two seconds, in any unit. It starts at the least. Thread-safe. */
public final class BatchSize {
    private static final long BATCH_NANOS = 2_000_000_000L;

    private final int least;
    private final int most;
    private int next;

    public BatchSize(int least, int most) {
        this.least = least;
        this.most = most;
        this.next = least;
    }

    public synchronized int next() {
        return next;
    }

    public synchronized void sent(int size, long tookNanos) {
        long fitting = size * BATCH_NANOS / Math.max(1, tookNanos);
        // A small batch that was quick says nothing against a large one.
        next = Math.clamp(tookNanos > BATCH_NANOS ? fitting : Math.max(next, fitting), least, most);
    }
}
