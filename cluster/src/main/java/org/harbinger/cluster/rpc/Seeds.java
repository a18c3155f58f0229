package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster an empty folder may join. An earlier cluster with the same credentials calls on it just as its own does, so
 * only its seeds can tell. A silent seed may belong to another than the caller's. Thread-safe.
 */
final class Seeds {
    private static final Logger LOG = LoggerFactory.getLogger(Seeds.class);

    /** A server without a cluster asks each seed once a second. */
    private static final long FRESH_NANOS = Duration.ofSeconds(3).toNanos();

    private final Clock clock;
    private final List<String> names;
    private final long startedNanos;

    /** When each seed was last heard to belong to no cluster. */
    private final Map<String, Long> emptyNanos = new HashMap<>();

    private boolean warned;

    Seeds(Clock clock, List<String> names) {
        this.clock = clock;
        this.names = names;
        this.startedNanos = clock.monotonicNanos();
    }

    synchronized void heardWithoutCluster(String server) {
        if (names.contains(server)) {
            emptyNanos.put(server, clock.monotonicNanos());
        }
    }

    /** Whether to join the cluster of {@code caller}: it is a seed, or no seed has any cluster. */
    synchronized boolean allowJoining(String caller) {
        long nowNanos = clock.monotonicNanos();
        List<String> silent = names.stream()
                .filter(seed -> !emptyNanos.containsKey(seed) || nowNanos - emptyNanos.get(seed) > FRESH_NANOS)
                .toList();
        if (names.contains(caller) || silent.isEmpty()) {
            return true;
        }
        if (!warned && nowNanos - startedNanos > FRESH_NANOS) {
            warned = true;
            LOG.warn(
                    "This server's data folder is empty, and its seeds {} do not answer. {} has called, but may be of another"
                            + " cluster. Start a seed, or start this server again with a running one as --seed.",
                    silent,
                    caller);
        }
        return false;
    }
}
