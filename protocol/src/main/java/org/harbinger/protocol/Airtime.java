package org.harbinger.protocol;

import java.util.ArrayDeque;

/** A gateway's capacity as a sliding window of about a second: bursts pass at once, and no window is ever overfull. */
final class Airtime {
    /** The transmissions of the last window, oldest first. They still count after a change of rate. */
    private final ArrayDeque<Long> sentNanos = new ArrayDeque<>();

    private final double mostReadsPerSecond;
    private int readsPerWindow;
    private long windowNanos;

    Airtime(double mostReadsPerSecond) {
        this.mostReadsPerSecond = mostReadsPerSecond;
        limitTo(mostReadsPerSecond);
    }

    /** Replaces the last such limit. None raises the rate above the one that it began with. */
    void limitTo(double readsPerSecond) {
        double rate = Math.min(mostReadsPerSecond, readsPerSecond);
        readsPerWindow = Math.max(1, (int) rate);
        windowNanos = (long) (readsPerWindow * 1e9 / rate);
    }

    int readsPerWindow() {
        return readsPerWindow;
    }

    /** How long until the next transmission is allowed; zero if it is now. */
    long waitNanos(long nowNanos) {
        while (!sentNanos.isEmpty()
                && (sentNanos.size() > readsPerWindow || nowNanos - sentNanos.getFirst() >= windowNanos)) {
            sentNanos.removeFirst();
        }
        return sentNanos.size() < readsPerWindow ? 0 : windowNanos - (nowNanos - sentNanos.getFirst());
    }

    void use(long nowNanos) {
        sentNanos.addLast(nowNanos);
    }
}
