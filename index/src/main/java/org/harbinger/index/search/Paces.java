package org.harbinger.index.search;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.runtime.Clock;

/**
 * Tells a server that is slow from one that has stopped. Asking another replica as well cures the second, but doubles
 * the load that caused the first. Thread-safe.
 */
final class Paces {
    private static final long LONGEST_QUIET_NANOS = 1_000_000_000;

    private final Clock clock;
    private final long slowNanos;
    /** For each server whose last reply was slow, until when its silence means nothing. */
    private final Map<String, Long> excusedUntilNanos = new ConcurrentHashMap<>();

    Paces(Clock clock, long slowNanos) {
        this.clock = clock;
        this.slowNanos = slowNanos;
    }

    void answered(String server, long askedAtNanos) {
        long nowNanos = clock.monotonicNanos();
        long tookNanos = nowNanos - askedAtNanos;
        if (tookNanos > slowNanos) {
            excusedUntilNanos.put(server, nowNanos + Math.min(tookNanos, LONGEST_QUIET_NANOS));
        } else {
            excusedUntilNanos.remove(server);
        }
    }

    /** Whether the server is answering, though slowly: its last reply took longer than it has been quiet since. */
    boolean isPlodding(String server) {
        Long untilNanos = excusedUntilNanos.get(server);
        return untilNanos != null && untilNanos - clock.monotonicNanos() > 0;
    }
}
