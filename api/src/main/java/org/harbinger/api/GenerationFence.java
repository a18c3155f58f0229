package org.harbinger.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the highest {@link ClusterGeneration} that a client or gateway has seen, and refuses lower ones, as with a
 * fencing token. Clusters with different ids are unrelated, so neither refuses the other. Thread-safe.
 */
public final class GenerationFence {
    /** Why a server is refused, and what to do about it. */
    public static final String SUPERSEDED =
            "it is from an earlier generation of the cluster than another server, so its"
                    + " data is out of date. If the cluster was put back on purpose, restart this program";

    /** Real programs meet one or two. The bound is only against a server that makes ids up. */
    private static final int MOST_CLUSTERS = 1_024;

    private final Map<Long, Long> highestByCluster = new ConcurrentHashMap<>();

    /** Notes a sender's generation, and says whether to take what it sent. One that states none is taken. */
    public boolean admits(@Nullable ClusterGeneration sender) {
        if (sender == null) {
            return true;
        }
        long highest = highestByCluster.getOrDefault(sender.cluster(), 0L);
        if (sender.number() > highest && (highest > 0 || highestByCluster.size() < MOST_CLUSTERS)) {
            highest = highestByCluster.merge(sender.cluster(), sender.number(), Math::max);
        }
        return sender.number() >= highest;
    }
}
