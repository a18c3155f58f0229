package org.harbinger.server;

import java.util.concurrent.atomic.AtomicLong;

/** A token bucket that holds one second's requests, and at least one. It is a single timestamp, and thread-safe. */
final class Quota {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final double LONGEST_GAP_NANOS = 86_400e9;

    /** When the bucket will be full again. */
    private final AtomicLong fullAtNanos;

    Quota(long nowNanos) {
        fullAtNanos = new AtomicLong(nowNanos);
    }

    /** The rate is passed in each time, so that a changed quota applies at once. */
    boolean tryTake(double perSecond, long nowNanos) {
        long costNanos = (long) Math.min(SECOND_NANOS / perSecond, LONGEST_GAP_NANOS);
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
