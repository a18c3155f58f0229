package org.harbinger.core.plan;

/** A token bucket of reads whose lower half is sold dearer and dearer, so that the best reads go first. For one thread. */
final class PricedBucket {
    private static final double DEPTH_SECONDS = 5;
    /** In prices, when it is empty. It goes on rising below that, so no read is refused whatever its value. */
    private static final double EMPTY_SURCHARGE = 100;

    private final double leastDepth;
    private double depth;
    /** The tokens as a share of the depth, so that a rate which grows does not find it nearly empty. */
    private double level = 1;

    PricedBucket(double leastDepth) {
        this.leastDepth = leastDepth;
        depth = leastDepth;
    }

    void fill(double perSecond, double seconds) {
        depth = Math.max(leastDepth, perSecond * DEPTH_SECONDS);
        level = Math.min(1, level + perSecond * seconds / depth);
    }

    /** Whether it limits the reads, and not the price. */
    boolean isHoldingBack() {
        return spent() > 0;
    }

    /** What a read that draws this share of a token costs beyond the price, in prices. */
    double surcharge(double share) {
        return StrictMath.pow(1 + EMPTY_SURCHARGE, share * spent()) - 1;
    }

    /** How far into its lower half it is. */
    private double spent() {
        return Math.max(0, 1 - 2 * level);
    }

    void take(double share) {
        level = Math.max(-1, level - share / depth);
    }
}
