package org.harbinger.cluster.replica;

import java.util.Arrays;

/**
 * Tells a network that loses packets from a leader that has stopped. TCP takes 200 ms or more to make good a loss, and
 * holds up all that follows it; but then the answer comes, in the same term. While that keeps happening, a silence is
 * worth sitting out. One thread writes, and any reads.
 */
final class Lossiness {
    private static final long SLOW_NANOS = 180_000_000;
    private static final long MEMORY_NANOS = 60_000_000_000L;
    /** Enough for one packet to be lost four times running. */
    private static final long EXCUSED_NANOS = 3_300_000_000L;

    /** When the last few delays ended, the oldest first. One or two may be pauses. */
    private final long[] endedNanos = new long[3];

    private volatile long lossyUntilNanos;

    Lossiness(long nowNanos) {
        Arrays.fill(endedNanos, nowNanos - MEMORY_NANOS);
        lossyUntilNanos = nowNanos;
    }

    void answered(long askedNanos, long nowNanos) {
        int last = endedNanos.length - 1;
        // All the questions that one delay held up count once.
        if (nowNanos - askedNanos > SLOW_NANOS && askedNanos - endedNanos[last] > 0) {
            System.arraycopy(endedNanos, 1, endedNanos, 0, last);
            endedNanos[last] = nowNanos;
            lossyUntilNanos = endedNanos[0] + MEMORY_NANOS;
        }
    }

    /** How much of a silence the network may explain. */
    long excusedNanos(long nowNanos) {
        return lossyUntilNanos - nowNanos > 0 ? EXCUSED_NANOS : 0;
    }

    long excusedTicks(long nowNanos) {
        return excusedNanos(nowNanos) / ReplicaLane.TICK_NANOS;
    }
}
