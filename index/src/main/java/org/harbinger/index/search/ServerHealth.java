package org.harbinger.index.search;

import org.harbinger.runtime.Clock;

/**
 * What a coordinator has lately seen of one other server. Above all it tells a server that is slow from one that has
 * stopped: asking another replica as well cures the second, but doubles the load that caused the first. Thread-safe.
 */
final class ServerHealth {
    private static final long SUSPICION_NANOS = 2_000_000_000;
    private static final long LONGEST_QUIET_NANOS = 1_000_000_000;

    private final Clock clock;
    private final long slowNanos;
    private volatile long suspectUntilNanos;
    private volatile long excusedUntilNanos;
    private volatile boolean silent;

    /** A reply that takes longer than {@code slowNanos} is slow. */
    ServerHealth(Clock clock, long slowNanos) {
        this.clock = clock;
        this.slowNanos = slowNanos;
        this.suspectUntilNanos = clock.monotonicNanos();
        this.excusedUntilNanos = suspectUntilNanos;
    }

    /** It has answered, or refused. */
    void heard() {
        silent = false;
    }

    /** It has answered a request of the usual size, which shows its pace. */
    void answered(long askedAtNanos) {
        long nowNanos = clock.monotonicNanos();
        long tookNanos = nowNanos - askedAtNanos;
        excusedUntilNanos = nowNanos + (tookNanos > slowNanos ? Math.min(tookNanos, LONGEST_QUIET_NANOS) : 0);
    }

    /** A server that was asked after it has given the answer. */
    void lostRace() {
        suspectUntilNanos = clock.monotonicNanos() + SUSPICION_NANOS;
    }

    /** A race has ended without a word from it. */
    void outlasted() {
        silent = true;
    }

    /** Whether it lately lost a race. It is asked last. */
    boolean isSuspect() {
        return suspectUntilNanos - clock.monotonicNanos() > 0;
    }

    /** Whether it has answered nothing since a race outlasted it. It is still asked, but not waited for. */
    boolean isSilent() {
        return silent;
    }

    /** Whether it is answering, though slowly: its last reply took longer than it has been quiet since. */
    boolean isSlow() {
        return excusedUntilNanos - clock.monotonicNanos() > 0;
    }
}
