package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.runtime.Clock;

/** The servers that this one has lately found too slow to lead. Thread-safe. */
final class SlowServers {
    private static final long MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

    private final Clock clock;
    private final Map<String, Long> notedNanos = new ConcurrentHashMap<>();

    SlowServers(Clock clock) {
        this.clock = clock;
    }

    void note(String server) {
        notedNanos.keySet().removeIf(known -> !contains(known));
        notedNanos.put(server, clock.monotonicNanos());
    }

    boolean contains(String server) {
        Long noted = notedNanos.get(server);
        return noted != null && clock.monotonicNanos() - noted < MEMORY_NANOS;
    }
}
