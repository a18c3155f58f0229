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
 * <p>A read draws on it as far as its sensor is {@linkplain Forecaster#disturbance disturbed}. Sentinels have a second bucket,
 * since most are read around a storm, to learn that it has not come. See journal/storm-budget.md.
 */
final class StormBudget {
    /** Reads an hour beyond the usual. A move leaves most states as they were, but puts every level in doubt. */
    private static final double EXTRA_FOR_A_STATE = 2;

    private static final double EXTRA_FOR_A_LEVEL = 10;

    /** Sentinel reads an hour: for each disturbed sensor, and for every sensor, which covers patrols and a storm's first signs. */
    private static final double SENTINELS_IN_A_STORM = 3;

    private static final double SENTINELS_ANYWHERE = 0.5;
    /** A small shard has the sentinels of this many sensors. */
    private static final int FEWEST_SENSORS = 2000;

    private static final double LEAST_DEPTH = 32;
    private static final double LEAST_SENTINEL_DEPTH = 64;
    /** A read that a query waits for pays this part of the surcharge, so the others give way first. */
    private static final double AWAITED_PART = 0.1;

    /** The storm's extent is estimated from a running sample of the sensors, which is renewed in this time. */
    private static final double SURVEY_SECONDS = 3;

    private static final int MOST_SURVEYED = 1024;
    /** A prime above any shard's size, so the survey meets each slot in turn, in a scattered order. */
    private static final long STRIDE = 2_654_435_761L;

    private final SensorTable table;
    private final Forecaster forecaster;
    private final Demand demand;
    private final double extraPerSensorSecond;

    private int cursor;
    private double disturbedShare;
    // Means over the survey of what a sensor's usual reads are in proportion to, and of the disturbed part of that.
    private double need;
    private double disturbedNeed;

    private final PricedBucket reads = new PricedBucket(LEAST_DEPTH);
    private final PricedBucket sentinels = new PricedBucket(LEAST_SENTINEL_DEPTH);

    StormBudget(Family family, SensorTable table, Forecaster forecaster, Demand demand) {
        this.table = table;
        this.forecaster = forecaster;
        this.demand = demand;
        extraPerSensorSecond = (family == Family.TWO_STATE ? EXTRA_FOR_A_STATE : EXTRA_FOR_A_LEVEL) / Aim.HOUR_SECONDS;
    }

    /** Takes the shard's usual reads a second. */
    void pass(double seconds, double usualPerSecond) {
        survey(seconds);
        double disturbed = disturbedShare * table.size();
        // When the storm has gone, nothing else would fill it.
        reads.fill(
                disturbed < 1 ? LEAST_DEPTH : shareOfReads() * usualPerSecond + disturbed * extraPerSensorSecond,
                seconds);
        double perHour = disturbed * SENTINELS_IN_A_STORM + Math.max(FEWEST_SENSORS, table.size()) * SENTINELS_ANYWHERE;
        sentinels.fill(perHour / Aim.HOUR_SECONDS, seconds);
    }

    private void survey(double seconds) {
        int slots = table.slots();
        int sample = Math.min(slots, MOST_SURVEYED);
        for (int left = (int) Math.ceil(sample * seconds / SURVEY_SECONDS); left > 0; left--) {
            cursor = (int) ((cursor + STRIDE) % slots);
            if (table.isLive(cursor)) {
                float disturbance = forecaster.disturbance(cursor);
                // The best rate of reads grows with the root of a sensor's demand.
                double own = Math.sqrt(demand.perSecond(cursor));
                disturbedShare += (disturbance - disturbedShare) / sample;
                need += (own - need) / sample;
                disturbedNeed += (disturbance * own - disturbedNeed) / sample;
            }
        }
    }

    /** The part of the shard's usual reads that would have gone to the disturbed sensors. */
    double shareOfReads() {
        return need > 0 ? disturbedNeed / need : disturbedShare;
    }

    /** Whether the budget limits the reads, and not the price. */
    boolean isHoldingBack() {
        return reads.isHoldingBack();
    }

    /** What a read costs beyond the price, in prices. */
    double surcharge(double disturbance, Purpose purpose) {
        double surcharge = reads.surcharge(disturbance);
        return switch (purpose) {
            case QUERY -> AWAITED_PART * surcharge;
            case SENTINEL -> surcharge + sentinels.surcharge(1);
            default -> surcharge;
        };
    }

    void take(double disturbance, Purpose purpose) {
        reads.take(disturbance);
        sentinels.take(purpose == Purpose.SENTINEL ? 1 : 0);
    }
}
