package org.harbinger.core.plan;

import org.harbinger.api.Family;
import org.harbinger.core.search.Wants;

/**
 * Holds a shard's reads between half and twice their usual rate. After an outage or a restore every reading is old at once, and each
 * is worth replacing, but they can take turns. A model that has turned sure of everything asks for no reads, and only
 * reads can expose it. Writer thread only.
 *
 * <p>It is a token bucket whose lower half is sold dearer and dearer, so that the best reads go first. Sensors that a
 * shared shift has moved draw on a second one, as far as they are disturbed.
 */
final class Pace {
    private static final double OVER_USUAL = 2;
    /** Long beside a catch-up, and short beside a morning's rise in demand. */
    private static final double MEMORY_SECONDS = 1800;

    /** Whatever is usual, a shard may read this much: a fifth of the legal budget. */
    private static final double LEAST_PER_SENSOR_SECOND = 6.0 / 3600;
    /** A small shard may lie wholly under one busy place. */
    private static final double LEAST_PER_SECOND = 4;

    /**
     * A sensor that a shared move has reached may have this many reads an hour on top of the usual. A move leaves most
     * states as they were, but puts every level in doubt.
     */
    private static final double PER_DISTURBED_STATE = 9;

    private static final double PER_DISTURBED_LEVEL = 18;

    private static final double DEPTH_SECONDS = 20;
    /** The upper half holds all the reads that one query may ask for. */
    private static final double LEAST_DEPTH = 2 * Wants.MOST;

    private static final double MOST_SURCHARGE = 100;

    private static final class Bucket {
        private double depth = LEAST_DEPTH;
        private double tokens = LEAST_DEPTH;

        void fill(double perSecond, double seconds) {
            depth = Math.max(LEAST_DEPTH, perSecond * DEPTH_SECONDS);
            tokens = Math.min(depth, tokens + perSecond * seconds);
        }

        /** How far into its lower half it is, or infinity if it is empty. */
        double spent(double share) {
            return share == 0
                    ? 0
                    : tokens < share ? Double.POSITIVE_INFINITY : share * Math.max(0, 1 - 2 * tokens / depth);
        }
    }

    private final Bucket calm = new Bucket();
    private final Bucket disturbed = new Bucket();
    private double usualPerSecond;
    /** The reads by which the shard has lately fallen short of its slowest pace. */
    private double shortfall;

    private final double perDisturbedSecond;

    Pace(Family family) {
        perDisturbedSecond = (family == Family.TWO_STATE ? PER_DISTURBED_STATE : PER_DISTURBED_LEVEL) / 3600;
    }

    /** Only for time in which the shard was at work: an outage says nothing of what is usual. */
    void pass(double seconds, int sensors, double disturbedShare) {
        usualPerSecond *= StrictMath.exp(-seconds / MEMORY_SECONDS);
        double least = Math.max(LEAST_PER_SECOND, LEAST_PER_SENSOR_SECOND * sensors);
        double most = Math.max(least, OVER_USUAL * usualPerSecond);
        calm.fill(most, seconds);
        disturbed.fill(disturbedShare * (most / OVER_USUAL + perDisturbedSecond * sensors), seconds);
        double bound = usualPerSecond * DEPTH_SECONDS;
        shortfall = Math.clamp(shortfall + seconds * usualPerSecond / OVER_USUAL, -bound, bound);
    }

    /** Whether the shard has been reading at under half of its usual rate. */
    boolean lags() {
        return shortfall >= 1;
    }

    /** Whether reads are waiting for their turn, so that a lower price would buy no more. */
    boolean isHoldingBack() {
        return calm.spent(1) > 0;
    }

    /** What a read costs beyond the price, in prices. */
    double surcharge(double disturbance) {
        return StrictMath.pow(1 + MOST_SURCHARGE, calm.spent(1 - disturbance) + disturbed.spent(disturbance)) - 1;
    }

    void take(double disturbance) {
        calm.tokens -= 1 - disturbance;
        disturbed.tokens -= disturbance;
        shortfall--;
        // A storm says nothing of what is usual.
        usualPerSecond += (1 - disturbance) / MEMORY_SECONDS;
    }

    double usualPerSecond() {
        return usualPerSecond;
    }

    void adopt(double usualPerSecond) {
        this.usualPerSecond = usualPerSecond;
    }
}
