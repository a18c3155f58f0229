package org.harbinger.cluster.replica;

/**
 * Tells a first failure, which reads do not wait for, from trouble that goes on. Stalls come in runs: TCP takes 200 ms or
 * more to make good each lost packet, a server that has paused does so again, and a failure is followed by its repair. So
 * for a while after one, the next is worth sitting out. Thread-safe.
 */
final class RecentStalls {
    /** A wait that is nearly as long as a query's patience. */
    static final long STALL_NANOS = 180_000_000;

    private static final long MEMORY_NANOS = 60_000_000_000L;
    /** Enough for one packet to be lost four times running, or for a slow leader to be replaced. */
    private static final long EXCUSED_NANOS = 3_300_000_000L;

    private volatile long patientUntilNanos;

    RecentStalls(long nowNanos) {
        patientUntilNanos = nowNanos;
    }

    void note(long nowNanos) {
        patientUntilNanos = nowNanos + MEMORY_NANOS;
    }

    /** How much of a silence to sit out. */
    long excusedNanos(long nowNanos) {
        return patientUntilNanos - nowNanos > 0 ? EXCUSED_NANOS : 0;
    }

    long excusedTicks(long nowNanos) {
        return excusedNanos(nowNanos) / ReplicaLane.TICK_NANOS;
    }
}
