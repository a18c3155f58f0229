package org.harbinger.runtime;

/**
 * The rhythm that all servers keep: a beat at each multiple of 40 ms on the wall clock. Work that can wait for a beat shares its
 * wake-ups, packets and fsyncs. Clocks that disagree cost only that sharing. For one thread at a time.
 */
public final class Beat {
    public static final long PERIOD_MILLIS = 40;

    private static final long NANOS_PER_MILLI = 1_000_000;
    public static final long PERIOD_NANOS = PERIOD_MILLIS * NANOS_PER_MILLI;

    private final Clock clock;

    /** The wall clock less the monotonic one. */
    private long wallLeadNanos;

    public Beat(Clock clock) {
        this.clock = clock;
    }

    /**
     * How long ago the last beat was. The wall clock rounds down to a millisecond, so the greatest lead that has been seen is the
     * truest, unless that clock has gone back.
     */
    public long sinceLastNanos() {
        long wallNanos = clock.wallMillis() * NANOS_PER_MILLI;
        long nowNanos = clock.monotonicNanos();
        long leadNanos = wallNanos - nowNanos;
        if (leadNanos > wallLeadNanos || leadNanos < wallLeadNanos - 2 * NANOS_PER_MILLI) {
            wallLeadNanos = leadNanos;
        }
        return Math.floorMod(nowNanos + wallLeadNanos, PERIOD_NANOS);
    }
}
