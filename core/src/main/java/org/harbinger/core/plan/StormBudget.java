package org.harbinger.core.plan;

import org.harbinger.api.Family;
import org.harbinger.api.Purpose;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;

/**
 * Limits the reads of sensors that a shared shift has moved. In a storm no price buys the usual quality, so a controller
 * would only climb to its ceiling. Those sensors get the reads that they usually would and a fixed number more each, so a
 * storm costs in proportion to its size. What that cannot reach stays unchecked. Writer thread only.
 *
 * <p>It is a token bucket whose lower half is sold dearer and dearer, so that the best reads go first. A read draws on it as
 * far as its sensor is {@linkplain Forecaster#exposure exposed}. So the sensors around a storm share it, and add only their usual
 * reads to it: finding out that they have not moved is part of the storm's cost. See journal/storms-in-proportion.md.
 */
final class StormBudget {
    /** Reads an hour beyond the usual. A move leaves most states as they were, but puts every level in doubt. */
    private static final double EXTRA_FOR_A_STATE = 1.5;

    private static final double EXTRA_FOR_A_LEVEL = 10;

    private static final double DEPTH_SECONDS = 5;
    private static final double LEAST_DEPTH = 32;
    /** In prices, when the bucket is empty. It goes on rising below that. */
    private static final double EMPTY_SURCHARGE = 100;
    /** A read that a query waits for pays this part of the surcharge, so the others give way first. */
    private static final double AWAITED_PART = 0.1;
    /** So does one of a sensor that has not moved, since it has no storm's boost to bid with. */
    private static final double UNMOVED_PART = 0.1;
    /**
     * A few sentinel reads put a whole district's forecasts right, so they go before all others. They pay nothing until this many
     * lower halves are spent, by when hardly any other read is admitted.
     */
    private static final double SENTINEL_CREDIT = 1.5;
    /** A district of two states takes dozens of readings, which queries bring too. So its sentinels pay up to this, and leave them room. */
    private static final double STATE_SENTINEL_SURCHARGE = 2;

    /** The storm's extent is estimated from a running sample of the sensors, which is renewed in this time. */
    private static final double SURVEY_SECONDS = 3;

    private static final int MOST_SURVEYED = 1024;
    /** A prime above any shard's size, so the survey meets each slot in turn, in a scattered order. */
    private static final long STRIDE = 2_654_435_761L;

    private final SensorTable table;
    private final Forecaster forecaster;
    private final Demand demand;
    private final double extraPerSensorSecond;
    private final double sentinelSurcharge;

    private int cursor;
    private double disturbedShare;
    // Means over the survey of what a sensor's usual reads are in proportion to, and of its disturbed and exposed
    // parts.
    private double need;
    private double disturbedNeed;
    private double exposedNeed;

    private double depth = LEAST_DEPTH;
    /** The tokens as a share of the depth, so that a storm which grows does not find the bucket nearly empty. */
    private double level = 1;

    StormBudget(Family family, SensorTable table, Forecaster forecaster, Demand demand) {
        this.table = table;
        this.forecaster = forecaster;
        this.demand = demand;
        extraPerSensorSecond = (family == Family.TWO_STATE ? EXTRA_FOR_A_STATE : EXTRA_FOR_A_LEVEL) / Aim.HOUR_SECONDS;
        sentinelSurcharge = family == Family.TWO_STATE ? STATE_SENTINEL_SURCHARGE : 0;
    }

    /** Takes the shard's usual reads a second. */
    void pass(double seconds, double usualPerSecond) {
        survey(seconds);
        double exposedShare = need > 0 ? exposedNeed / need : 0;
        double perSecond = exposedShare * usualPerSecond + disturbedShare * table.size() * extraPerSensorSecond;
        depth = Math.max(LEAST_DEPTH, perSecond * DEPTH_SECONDS);
        // When the storm has gone, nothing else would fill it.
        double leastPerSecond = disturbedShare * table.size() < 1 ? depth / DEPTH_SECONDS : 0;
        level = Math.min(1, level + Math.max(leastPerSecond, perSecond) * seconds / depth);
    }

    private void survey(double seconds) {
        int slots = table.slots();
        int sample = Math.min(slots, (int) (MOST_SURVEYED * ShardSize.of(table)));
        for (int left = (int) Math.ceil(sample * seconds / SURVEY_SECONDS); left > 0; left--) {
            cursor = (int) ((cursor + STRIDE) % slots);
            if (table.isLive(cursor)) {
                float disturbance = forecaster.disturbance(cursor);
                // The best rate of reads grows with the root of a sensor's demand. With no demand, all are alike.
                double own = Math.sqrt(demand.perSecond(cursor) + Float.MIN_NORMAL);
                disturbedShare += (disturbance - disturbedShare) / sample;
                need += (own - need) / sample;
                disturbedNeed += (disturbance * own - disturbedNeed) / sample;
                exposedNeed += (forecaster.exposure(cursor) * own - exposedNeed) / sample;
            }
        }
    }

    /** The part of the shard's usual reads that would have gone to the disturbed sensors. */
    double shareOfReads() {
        return need > 0 ? disturbedNeed / need : 0;
    }

    /** Whether the budget limits the reads, and not the price. */
    boolean isHoldingBack() {
        return spent() > 0;
    }

    /** What a read costs beyond the price, in prices. */
    double surcharge(int slot, Purpose purpose) {
        double exposure = isHoldingBack() ? forecaster.exposure(slot) : 0;
        if (exposure == 0) {
            return 0;
        }
        double whole = surcharge(exposure * spent());
        if (purpose == Purpose.SENTINEL) {
            return Math.max(Math.min(sentinelSurcharge, whole), surcharge(exposure * (spent() - SENTINEL_CREDIT)));
        }
        double moved = forecaster.disturbance(slot) / exposure;
        return whole * (purpose == Purpose.QUERY ? AWAITED_PART : 1) * (UNMOVED_PART + (1 - UNMOVED_PART) * moved);
    }

    private static double surcharge(double spent) {
        return StrictMath.pow(1 + EMPTY_SURCHARGE, spent) - 1;
    }

    /** How far into its lower half the bucket is. */
    private double spent() {
        return Math.max(0, 1 - 2 * level);
    }

    void take(int slot) {
        level = Math.max(-1, level - forecaster.exposure(slot) / depth);
    }
}
