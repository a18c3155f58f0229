package org.harbinger.core.plan;

import org.harbinger.core.search.Wants;

/**
 * Holds a shard's reads to twice their usual rate. After an outage or a restore every reading is old at once, and each
 * is worth replacing, but they can take turns. Writer thread only.
 *
 * <p>It is a token bucket whose lower half is sold dearer and dearer, so that the best reads go first.
 */
final class Pace {
    private static final double OVER_USUAL = 2;
    /** Long beside a catch-up, and short beside a morning's rise in demand. */
    private static final double MEMORY_SECONDS = 1800;

    /** Whatever is usual, a shard may read this much: a fifth of the legal budget. */
    private static final double LEAST_PER_SENSOR_SECOND = 6.0 / 3600;
    /** A small shard may lie wholly under one busy place. */
    private static final double LEAST_PER_SECOND = 4;

    /** A sensor that a shared shift has moved may have a third of its legal budget on top. */
    private static final double PER_DISTURBED_SECOND = 10.0 / 3600;

    private static final double DEPTH_SECONDS = 20;
    /** The upper half holds all the reads that one query may ask for. */
    private static final double LEAST_DEPTH = 2 * Wants.MOST;

    private static final double MOST_SURCHARGE = 100;

    private double usualPerSecond;
    private double depth = LEAST_DEPTH;
    private double tokens = LEAST_DEPTH;

    /** Only for time in which the shard was at work: an outage says nothing of what is usual. */
    void pass(double seconds, int sensors, double disturbed) {
        usualPerSecond *= StrictMath.exp(-seconds / MEMORY_SECONDS);
        double least = Math.max(LEAST_PER_SECOND, LEAST_PER_SENSOR_SECOND * sensors);
        double perSecond = Math.max(
                Math.max(least, OVER_USUAL * usualPerSecond), usualPerSecond + disturbed * PER_DISTURBED_SECOND);
        depth = Math.max(LEAST_DEPTH, perSecond * DEPTH_SECONDS);
        tokens = Math.min(depth, tokens + perSecond * seconds);
    }

    /** What a read costs beyond the price, in prices. */
    double surcharge() {
        double spent = Math.max(0, 1 - 2 * tokens / depth);
        return tokens < 1 ? Double.POSITIVE_INFINITY : StrictMath.pow(1 + MOST_SURCHARGE, spent) - 1;
    }

    /** A disturbed sensor's reads say nothing of what is usual. */
    void take(double disturbance) {
        tokens--;
        usualPerSecond += (1 - disturbance) / MEMORY_SECONDS;
    }

    double usualPerSecond() {
        return usualPerSecond;
    }

    void adopt(double usualPerSecond) {
        this.usualPerSecond = usualPerSecond;
    }
}
