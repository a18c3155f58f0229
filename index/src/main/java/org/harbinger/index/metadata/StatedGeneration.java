package org.harbinger.index.metadata;

import org.harbinger.api.ClusterGeneration;
import org.harbinger.index.metadata.wire.ClusterEntry;

/**
 * The generation that a cluster states to clients once it has taken another's place. It has the other's id. Its number is made of
 * the second of the take-over, and then a count of recoveries. So no recovery of an earlier cluster can overtake it, however late.
 */
public final class StatedGeneration {
    /** Room for 50,000 recoveries, in the 15 digits that clients read. */
    private static final long NUMBERS_A_SECOND = 100_000;

    /** A cluster that has replaced none states twice its epoch, which stays below this. */
    private static final long LEAST_OF_A_REPLACEMENT = 1_000_000_000_000L;

    /** The lowest bit says whether the cluster has grown. */
    private static final long STEP = 2;

    private StatedGeneration() {}

    static ClusterGeneration of(ClusterEntry cluster, ClusterGeneration own) {
        return cluster.getFollowedId() == 0
                ? own
                : new ClusterGeneration(cluster.getFollowedId(), cluster.getStatedNumber() + own.number() % STEP);
    }

    /** The epoch that a generation's number was made from. */
    public static long epochOf(ClusterGeneration stated) {
        return stated.number() / (stated.number() < LEAST_OF_A_REPLACEMENT ? STEP : NUMBERS_A_SECOND);
    }

    /** Call it once the restored epoch has passed that of {@code old}. */
    public static ClusterEntry.Builder takeOver(ClusterEntry.Builder cluster, ClusterGeneration old) {
        long byClock = cluster.getRepairs().getRestoredEpoch() * NUMBERS_A_SECOND;
        return cluster.setFollowedId(old.cluster())
                .setStatedNumber(Math.max(cluster.getStatedNumber(), Math.max(byClock, LEAST_OF_A_REPLACEMENT)));
    }

    static void noteRecovery(ClusterEntry.Builder cluster) {
        if (cluster.getFollowedId() != 0) {
            cluster.setStatedNumber(cluster.getStatedNumber() + STEP);
        }
    }
}
