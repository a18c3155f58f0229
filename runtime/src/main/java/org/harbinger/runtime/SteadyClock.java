package org.harbinger.runtime;

import java.util.concurrent.atomic.AtomicReference;

/**
 * Civil time that follows the monotonic clock and ignores jumps of the wall clock. Any thread may read it.
 *
 * <p>It starts at the wall clock's time, then gains or loses at most 1 ms a second to approach the wall clock. That
 * outruns drift, while a wall clock that is an hour wrong for a minute moves it by 60 ms. Only when the two have been
 * far apart for a quarter of an hour does it step, perhaps backwards: the process began before its clock was set.
 */
public final class SteadyClock implements Clock {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long STEER_PERIOD_NANOS = 1_000_000_000;
    private static final long MAX_SLEW_NANOS = STEER_PERIOD_NANOS / 1_000;
    private static final long FAR_APART_NANOS = 2_000_000_000;
    private static final long STEP_AFTER_NANOS = 15 * 60_000_000_000L;

    /**
     * From {@code monotonicNanos} on, civil time takes up {@code slewNanos} over one steering period.
     *
     * @param agreedNanos when it was last close to the wall clock
     */
    private record Course(long monotonicNanos, long civilNanos, long slewNanos, long agreedNanos) {
        static Course startingAt(long nowNanos, long wallMillis) {
            return new Course(nowNanos, wallMillis * NANOS_PER_MILLI, 0, nowNanos);
        }

        Course steer(long nowNanos, long wallMillis) {
            long civilNowNanos = civilNanosAt(nowNanos);
            long errorNanos = (wallMillis - civilNowNanos / NANOS_PER_MILLI) * NANOS_PER_MILLI;
            long lastAgreedNanos = Math.abs(errorNanos) < FAR_APART_NANOS ? nowNanos : agreedNanos;
            return nowNanos - lastAgreedNanos > STEP_AFTER_NANOS
                    ? startingAt(nowNanos, wallMillis)
                    : new Course(
                            nowNanos,
                            civilNowNanos,
                            Math.clamp(errorNanos, -MAX_SLEW_NANOS, MAX_SLEW_NANOS),
                            lastAgreedNanos);
        }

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
        this.course = new AtomicReference<>(Course.startingAt(clock.monotonicNanos(), clock.wallMillis()));
    }

    @Override
    public long monotonicNanos() {
        return clock.monotonicNanos();
    }

    /** Takes the wall clock's time at once. */
    public void step() {
        course.set(Course.startingAt(clock.monotonicNanos(), clock.wallMillis()));
    }

    /** Moves ahead at once, and stays as far from its next step as it was. */
    @SuppressWarnings("NullAway") // The reference is never null.
    public void advance(long millis) {
        course.updateAndGet(old -> new Course(
                old.monotonicNanos, old.civilNanos + millis * NANOS_PER_MILLI, old.slewNanos, old.agreedNanos));
    }

    /** Steady milliseconds since 1970. */
    @Override
    @SuppressWarnings("NullAway") // The reference is never null.
    public long wallMillis() {
        Course current = course.get();
        long nowNanos = clock.monotonicNanos();
        if (nowNanos - current.monotonicNanos >= STEER_PERIOD_NANOS) {
            Course steered = current.steer(nowNanos, clock.wallMillis());
            course.compareAndSet(current, steered);
            current = steered;
        }
        return current.civilNanosAt(nowNanos) / NANOS_PER_MILLI;
    }
}
