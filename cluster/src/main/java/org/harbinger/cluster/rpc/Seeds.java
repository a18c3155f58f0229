package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster an empty folder may join. An earlier cluster with the same credentials calls on it just as its own does, so
 * only its seeds can tell. A silent seed may belong to another cluster than the caller's. But if the operator has removed that
 * seed from the caller's cluster, then the command line was written for that cluster, and is only out of date. Thread-safe.
 */
final class Seeds {
    private static final Logger LOG = LoggerFactory.getLogger(Seeds.class);
    /** A server without a cluster asks each seed once a second. */
    private static final long FRESH_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long QUESTION_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final List<String> names;
    /** When each server, seed or not, was last heard to belong to no cluster. */
    private final Map<String, Long> emptyNanos = new HashMap<>();

    private long nextQuestionNanos;
    private boolean warned;

    Seeds(Clock clock, List<String> names) {
        this.clock = clock;
        this.names = names;
        this.nextQuestionNanos = clock.monotonicNanos() + FRESH_NANOS;
    }

    List<String> names() {
        return names;
    }

    synchronized void heardWithoutCluster(String server) {
        emptyNanos.put(server, clock.monotonicNanos());
    }

    /** The servers that have just been heard to belong to no cluster. */
    synchronized Set<String> withoutCluster() {
        long nowNanos = clock.monotonicNanos();
        emptyNanos.values().removeIf(heardNanos -> nowNanos - heardNanos > FRESH_NANOS);
        return Set.copyOf(emptyNanos.keySet());
    }

    /** Whether to join the cluster of {@code caller}: it is a seed, or every seed has no cluster or was {@code removed} from that one. */
    boolean allowJoining(String caller, List<String> removed) {
        return names.contains(caller) || removed.containsAll(silent());
    }

    /** The seeds to ask a caller about, once they have had time to answer for themselves. None if one has just been asked. */
    synchronized List<String> toAskAbout(String caller) {
        long nowNanos = clock.monotonicNanos();
        if (nowNanos - nextQuestionNanos < 0) {
            return List.of();
        }
        nextQuestionNanos = nowNanos + QUESTION_GAP_NANOS;
        if (!warned) {
            warned = true;
            LOG.warn(
                    "This server's data folder is empty, and its seeds {} do not answer. {} has called, but may be of another"
                            + " cluster. Unless that cluster has removed those seeds, start one of them, or start this server"
                            + " again with a running one as --seed.",
                    silent(),
                    caller);
        }
        return silent();
    }

    private List<String> silent() {
        Set<String> empty = withoutCluster();
        return names.stream().filter(seed -> !empty.contains(seed)).toList();
    }
}
