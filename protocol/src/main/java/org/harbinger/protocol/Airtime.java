package org.harbinger.protocol;

import java.util.PriorityQueue;

/** A gateway's capacity as a sliding window of about a second: bursts pass at once, and no window is ever overfull. */
final class Airtime {
    /** The latest that each transmission of the last window can have left. They still count after a change of rate. */
    private final PriorityQueue<Long> sentNanos = new PriorityQueue<>();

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
                && (sentNanos.size() > readsPerWindow || nowNanos - sentNanos.element() >= windowNanos)) {
            sentNanos.remove();
        }
        return sentNanos.size() < readsPerWindow ? 0 : windowNanos - (nowNanos - sentNanos.element());
    }

    /** Counts a transmission that will have left by then. */
    void use(long latestNanos) {
        sentNanos.add(latestNanos);
    }

    /** That transmission has left by now. */
    void left(long latestNanos, long nowNanos) {
        if (nowNanos < latestNanos && sentNanos.remove(latestNanos)) {
            sentNanos.add(nowNanos);
        }
    }
}
