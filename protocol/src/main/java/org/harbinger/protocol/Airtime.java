package org.harbinger.protocol;

import java.util.Arrays;

/** A gateway's capacity as a sliding window of about a second: bursts pass at once, and no window is ever overfull. */
final class Airtime {
    private final long windowNanos;
    private final long[] freeAtNanos;
    private int oldest;

    Airtime(double readsPerSecond, long nowNanos) {
        freeAtNanos = new long[Math.max(1, (int) readsPerSecond)];
        windowNanos = (long) (freeAtNanos.length * 1e9 / readsPerSecond);
        Arrays.fill(freeAtNanos, nowNanos);
    }

    int readsPerWindow() {
        return freeAtNanos.length;
    }

    /** How long until the next transmission is allowed; zero if it is now. */
    long waitNanos(long nowNanos) {
        return Math.max(0, freeAtNanos[oldest] - nowNanos);
    }

    void use(long nowNanos) {
        freeAtNanos[oldest] = nowNanos + windowNanos;
        oldest = (oldest + 1) % freeAtNanos.length;
    }
}
