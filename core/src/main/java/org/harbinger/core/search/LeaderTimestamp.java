package org.harbinger.core.search;

import org.harbinger.api.Reading;

/**
 * A timestamp from the leader, by which any replica can bound the age of that leader's readings.
 *
 * @param tickMillis shard time, read by the leader
 * @param termStartMillis readings sent before this tick were another process's, and have no known age
 * @param askedAtNanos this process's monotonic clock, no later than when the tick was read
 * @param heldMillis how long after that the search began, under a lease
 */
public record LeaderTimestamp(long tickMillis, long termStartMillis, long askedAtNanos, long heldMillis) {
    /** Five seconds, less slack for two clocks that may each be 0.1% off, and for rounding. */
    private static final long LIFE_MILLIS = Reading.VERIFIED_NANOS / 1_000_000 - 50;

    /** For a search that began before the leader was asked. */
    public LeaderTimestamp(long tickMillis, long termStartMillis, long askedAtNanos) {
        this(tickMillis, termStartMillis, askedAtNanos, 0);
    }

    /** The same timestamp, for a search that begins later. */
    public LeaderTimestamp heldUntil(long nowNanos) {
        return new LeaderTimestamp(
                tickMillis, termStartMillis, askedAtNanos, Math.ceilDiv(nowNanos - askedAtNanos, 1_000_000));
    }

    /** Whether a reading sent at this tick was still fresh when the search began. */
    public boolean covers(long sentTickMillis) {
        return sentTickMillis >= earliestTickWithin(LIFE_MILLIS);
    }

    /** The earliest tick that this {@link #covers}, and that was at most so long before the search began. */
    long earliestTickWithin(long limitMillis) {
        return Math.max(Math.max(1, termStartMillis), tickMillis + heldMillis - Math.min(limitMillis, LIFE_MILLIS - 1));
    }

    /** When a reading that this {@link #covers} runs out, on this process's monotonic clock. */
    public long untilNanos(long sentTickMillis) {
        return askedAtNanos + (LIFE_MILLIS - Math.max(0, tickMillis - sentTickMillis)) * 1_000_000;
    }
}
