package org.harbinger.client;

import org.harbinger.api.Refusal;
import org.harbinger.api.failover.FadingSum;
import org.jspecify.annotations.Nullable;

/**
 * Turns searches away in the client while servers turn most of them away, so that about two are sent for each that is
 * answered: the adaptive throttling of "Handling Overload" in Google's <i>Site Reliability Engineering</i>. Its memory
 * is short, so it lets go as soon as a surge ends. Not thread-safe.
 */
final class Throttle {
    private static final long MEMORY_NANOS = 100_000_000;
    /** So many refusals more than answers may be luck. */
    private static final double TOLERATED = 10;

    private final FadingSum refused = new FadingSum(MEMORY_NANOS);
    private final FadingSum answered = new FadingSum(MEMORY_NANOS);
    private @Nullable Refusal latest;

    void answered(long nowNanos) {
        answered.add(1, nowNanos);
    }

    void refused(Refusal refusal, long nowNanos) {
        refused.add(1, nowNanos);
        latest = refusal;
    }

    /** The servers' latest refusal, if a new search is to get it too. {@code dice} is uniform from 0 to 1. */
    @Nullable
    Refusal turnAway(double dice, long nowNanos) {
        double no = refused.at(nowNanos);
        double yes = answered.at(nowNanos);
        if (dice * (no + yes) >= no - yes - TOLERATED) {
            return null;
        }
        refused.add(1, nowNanos);
        return latest;
    }
}
