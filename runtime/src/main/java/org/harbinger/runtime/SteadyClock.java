package org.harbinger.runtime;

import java.util.concurrent.atomic.AtomicReference;

/**
 * Civil time that follows the monotonic clock and ignores jumps of the wall clock. Any thread may read it.
 *
 * <p>It starts at the wall clock's time, then gains or loses at most 1 ms a second to approach the wall clock. That
 * outruns drift and adopts a lasting correction in the end, while a wall clock that is an hour wrong for a minute moves
 * it by 60 ms. It never goes back.
 */
public final class SteadyClock implements Clock {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long STEER_PERIOD_NANOS = 1_000_000_000;
    private static final long SLEW_DIVISOR = 1_000;

    /** From {@code monotonicNanos} on, civil time takes up {@code slewNanos} over one steering period. */
    private record Course(long monotonicNanos, long civilNanos, long slewNanos) {
        long civilNanosAt(long nowNanos) {
            long elapsedNanos = nowNanos - monotonicNanos;
            return civilNanos
                    + elapsedNanos
                    + slewNanos * Math.min(elapsedNanos, STEER_PERIOD_NANOS) / STEER_PERIOD_NANOS;
        }
    }

    private final Clock clock;
    private final AtomicReference<Course> course;

    public SteadyClock(Clock clock) {
        this.clock = clock;
        this.course =
                new AtomicReference<>(new Course(clock.monotonicNanos(), clock.wallMillis() * NANOS_PER_MILLI, 0));
    }

    @Override
    public long monotonicNanos() {
        return clock.monotonicNanos();
    }

    /** Steady milliseconds since 1970. */
    @Override
    @SuppressWarnings("NullAway") // The reference is never null.
    public long wallMillis() {
        Course current = course.get();
        long nowNanos = clock.monotonicNanos();
        long civilNanos = current.civilNanosAt(nowNanos);
        if (nowNanos - current.monotonicNanos >= STEER_PERIOD_NANOS) {
            long limitNanos = STEER_PERIOD_NANOS / SLEW_DIVISOR;
            long errorNanos = (clock.wallMillis() - civilNanos / NANOS_PER_MILLI) * NANOS_PER_MILLI;
            course.compareAndSet(
                    current, new Course(nowNanos, civilNanos, Math.clamp(errorNanos, -limitNanos, limitNanos)));
        }
        return civilNanos / NANOS_PER_MILLI;
    }
}
