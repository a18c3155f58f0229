package org.harbinger.server;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A token bucket that holds one second's requests, and at least one. Each open watch takes a little of its rate for as long as
 * it lasts. Thread-safe.
 */
final class Quota {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final double LONGEST_GAP_NANOS = 86_400e9;

    /** What a watch costs where nothing else keeps its sensors fresh. See journal/cost-of-watches.md. */
    private static final double QUERIES_PER_SECOND_A_WATCH = 0.25;

    private final AtomicInteger watches = new AtomicInteger();

    /** When the bucket will be full again. */
    private final AtomicLong fullAtNanos;

    Quota(long nowNanos) {
        fullAtNanos = new AtomicLong(nowNanos);
    }

    /** Watches may take half of a quota, so that the app can still search, and start a watch again. */
    static long mostWatches(double perSecond) {
        return Math.max(1, Math.round(perSecond / 2 / QUERIES_PER_SECOND_A_WATCH));
    }

    /** Counts one more watch, or one fewer, and returns how many there are now. */
    int addWatches(int change) {
        return watches.addAndGet(change);
    }

    /** The rate is passed in each time, so that a changed quota applies at once. */
    boolean tryTake(double perSecond, long nowNanos) {
        double leftPerSecond = Math.max(perSecond / 2, perSecond - watches.get() * QUERIES_PER_SECOND_A_WATCH);
        long costNanos = (long) Math.min(SECOND_NANOS / leftPerSecond, LONGEST_GAP_NANOS);
        long depthNanos = Math.max(SECOND_NANOS, costNanos);
        while (true) {
            long before = fullAtNanos.get();
            long debtNanos = Math.max(0, before - nowNanos);
            // A debt far deeper than the bucket was run up under a lower quota, and is forgiven.
            long afterNanos = (debtNanos > 2 * depthNanos ? 0 : debtNanos) + costNanos;
            if (afterNanos > depthNanos) {
                return false;
            }
            if (fullAtNanos.compareAndSet(before, nowNanos + afterNanos)) {
                return true;
            }
        }
    }
}
