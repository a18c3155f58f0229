package org.harbinger.server.http;

/**
 * Decides whether one event loop can take another request. Not thread-safe.
 *
 * <p>Counting requests under way cannot show overload, since a healthy one may wait seconds for a sensor. How late the
 * loop's own timer fires can. While it has been late for {@link #GRACE_NANOS}, which a pause or a burst does not cause,
 * the number of requests let in between two ticks shrinks to what would have been on time; whenever it is on time, that
 * number grows. So the loop stays busy with work that it finishes soon, and the excess is refused before it costs
 * anything.
 */
final class Admission {
    static final long TICK_NANOS = 10_000_000;
    static final int MAX_UNDER_WAY = 8192;

    private static final long LATE_NANOS = 50_000_000;
    private static final long GRACE_NANOS = 1_000_000_000;
    /** The loop may be late for reasons that refusing apps would not cure. */
    private static final int MIN_ALLOWANCE = 100;

    private int underWay;
    private int allowance = MAX_UNDER_WAY;
    private int admittedSinceTick;
    private long lastTickNanos;
    private long lateForNanos;
    private volatile long lagNanos;

    Admission(long nowNanos) {
        lastTickNanos = nowNanos;
    }

    /** If this returns true, call {@link #leave} when the request has been answered. */
    boolean tryEnter() {
        if (underWay >= MAX_UNDER_WAY || admittedSinceTick >= allowance) {
            return false;
        }
        underWay++;
        admittedSinceTick++;
        return true;
    }

    void leave() {
        underWay--;
    }

    void tick(long nowNanos) {
        long lateNanos = Math.max(0, nowNanos - lastTickNanos - TICK_NANOS);
        if (lateNanos > LATE_NANOS) {
            lateForNanos += Math.min(lateNanos, GRACE_NANOS / 4); // One long pause is no overload.
            if (lateForNanos >= GRACE_NANOS) {
                allowance = (int) Math.max(MIN_ALLOWANCE, admittedSinceTick * LATE_NANOS / lateNanos);
            }
        } else {
            // Work arrives in waves, so a tick on time between late ones forgives only its own length.
            lateForNanos = Math.max(0, Math.min(lateForNanos, GRACE_NANOS) - (nowNanos - lastTickNanos));
            allowance = Math.min(MAX_UNDER_WAY, allowance + allowance / 32);
        }
        lagNanos = lateNanos;
        lastTickNanos = nowNanos;
        admittedSinceTick = 0;
    }

    /** How late the last tick was. Any thread may ask. */
    long lagNanos() {
        return lagNanos;
    }
}
