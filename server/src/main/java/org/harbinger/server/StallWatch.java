package org.harbinger.server;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Notices when one thread has not run, as in a pause, a long collection or a suspend. A request that is read just after
 * that may have lain in its socket all along. One thread ticks, and any asks.
 */
final class StallWatch {
    static final long TICK_NANOS = 25_000_000;

    /** A shorter gap between ticks is taken for a busy machine. */
    static final long LEAST_NANOS = 400_000_000;

    /** The requests that waited through it have all been read by {@code drainedNanos}. */
    record Stall(long startNanos, long lengthNanos, long drainedNanos) {
        /** How long before {@code readNanos} a request that was read then may have come. */
        long waitBefore(long readNanos) {
            return Math.max(0, readNanos - startNanos);
        }
    }

    private record Tick(
            long nanos, long wallMillis, @Nullable Stall last) {}

    private final Clock clock;
    private final long longestDrainNanos;
    private volatile Tick tick;

    /** Reading what a stall has piled up is allowed half its length, up to {@code longestDrainNanos}. */
    StallWatch(Clock clock, long longestDrainNanos) {
        this.clock = clock;
        this.longestDrainNanos = longestDrainNanos;
        this.tick = new Tick(clock.monotonicNanos(), clock.wallMillis(), null);
    }

    /** Call it every {@link #TICK_NANOS}. */
    void tick() {
        tick = next();
    }

    /** The stall that a request may have waited through, if its head was read at {@code readNanos} and it is whole now. */
    Optional<Stall> around(long readNanos) {
        return Optional.ofNullable(next().last).filter(stall -> readNanos - stall.drainedNanos < 0);
    }

    /** What a tick would find now. The asker may have woken before the thread that ticks. */
    private Tick next() {
        Tick known = tick;
        long nowNanos = clock.monotonicNanos();
        long wallMillis = clock.wallMillis();
        long gapNanos = Math.max(nowNanos - known.nanos, TimeUnit.MILLISECONDS.toNanos(wallMillis - known.wallMillis));
        if (gapNanos < LEAST_NANOS) {
            return new Tick(nowNanos, wallMillis, known.last);
        }
        // What an earlier stall left unread has waited through both.
        Stall earlier = known.last;
        long lengthNanos = gapNanos
                + (earlier != null && known.nanos - earlier.drainedNanos < 0 ? known.nanos - earlier.startNanos : 0);
        long drainedNanos = nowNanos + Math.min(longestDrainNanos, lengthNanos / 2);
        return new Tick(nowNanos, wallMillis, new Stall(nowNanos - lengthNanos, lengthNanos, drainedNanos));
    }
}
