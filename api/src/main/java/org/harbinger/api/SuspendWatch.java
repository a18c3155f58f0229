package org.harbinger.api;

import java.util.function.LongSupplier;

/**
 * Notices that this machine may have been suspended. Thread-safe.
 *
 * <p>A suspend stops the monotonic clock, and the wall clock is put right on waking. So any time that the wall clock
 * suddenly gains is taken for one. It may as well be a wall clock that was set ahead, so it may end a verification or a
 * deadline, and must never refill a budget. A step back could hide a suspend, so it counts as a short one.
 * Each method looks at both clocks, so none can miss a suspend that is over.
 */
public final class SuspendWatch {
    /** A verified reading has more slack than this. */
    private static final long LEAST_GAIN_MILLIS = 20;
    /** Comparing the clocks afresh this often keeps their drift from adding up to a gain. */
    private static final long COMPARE_PERIOD_NANOS = 1_000_000_000;

    private static final long NANOS_PER_MILLI = 1_000_000;

    /** {@code leadMillis} is the wall clock less the monotonic one, at {@code atNanos}. */
    private record Comparison(long atNanos, long leadMillis, long sleptMillis, long wokeNanos) {}

    private final LongSupplier monotonicNanos;
    private final LongSupplier wallMillis;
    private volatile Comparison last;

    public SuspendWatch(LongSupplier monotonicNanos, LongSupplier wallMillis) {
        this.monotonicNanos = monotonicNanos;
        this.wallMillis = wallMillis;
        this.last = compare(0, monotonicNanos.getAsLong() - Reading.VERIFIED_NANOS);
    }

    /** The length of all suspected suspends so far. */
    public long sleptMillis() {
        return look().sleptMillis;
    }

    /**
     * Verifications that end by this moment of the monotonic clock are over. It is the present, unless there was a
     * suspend: then it is past the end of every verification that was held at the time.
     */
    public long expiredThroughNanos() {
        long nowNanos = monotonicNanos.getAsLong();
        return nowNanos + Math.max(0, look().wokeNanos + Reading.VERIFIED_NANOS - nowNanos);
    }

    private Comparison look() {
        Comparison known = last;
        long wall = wallMillis.getAsLong();
        long nowNanos = monotonicNanos.getAsLong();
        boolean steady = Math.abs(wall - nowNanos / NANOS_PER_MILLI - known.leadMillis) < LEAST_GAIN_MILLIS;
        return steady && nowNanos - known.atNanos < COMPARE_PERIOD_NANOS ? known : compareAgain();
    }

    private synchronized Comparison compareAgain() {
        Comparison next = compare(last.sleptMillis, last.wokeNanos);
        long gainMillis = next.leadMillis - last.leadMillis;
        long lostMillis = gainMillis > 0 ? gainMillis : Reading.VERIFIED_NANOS / NANOS_PER_MILLI;
        last = Math.abs(gainMillis) < LEAST_GAIN_MILLIS
                ? next
                : new Comparison(next.atNanos, next.leadMillis, next.sleptMillis + lostMillis, next.atNanos);
        return last;
    }

    /** Reads again if the thread stalled between the two clocks. */
    private Comparison compare(long sleptMillis, long wokeNanos) {
        while (true) {
            long wall = wallMillis.getAsLong();
            long nowNanos = monotonicNanos.getAsLong();
            if (Math.abs(wallMillis.getAsLong() - wall) <= 1) {
                return new Comparison(nowNanos, wall - nowNanos / NANOS_PER_MILLI, sleptMillis, wokeNanos);
            }
        }
    }
}
