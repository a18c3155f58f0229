package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.Doubt;

/**
 * How often the forecasts' likelier answer really turns out wrong, on one side of the ranges that are asked. One thread
 * writes; any may read.
 *
 * <p>The real risk is taken as {@code factor} times the forecast's own, plus {@code perHour} times the reading's age.
 * The second term stands for whatever the model cannot imagine, and is what gets a sure and wrong sensor read. Every
 * reading is a test. A failed one is blamed on the two terms in proportion to their size, and each term is its blame
 * over its exposure: an online form of expectation-maximisation. Tests count by the answers that rested on them.
 * Both terms move slowly, and {@link Upsets} adds what the last few minutes have shown.
 */
final class Trust {
    private static final double LEAST_PER_HOUR = 0.0003;
    private static final double MEMORY_SECONDS = 1800;
    /** How many failed tests it takes to move halfway from trusting the forecasts. */
    private static final double PRIOR_FAILURES = 5;

    private static final float UPSET_EXTRA = 3;

    private final Upsets upsets = new Upsets();
    private double blamedOnRisk;
    private double risks;
    private double blamedOnAge;
    private double hours;
    private double weights;
    private double tests;
    private volatile float factor = 1;
    private volatile float perHour = (float) LEAST_PER_HOUR;

    /** The best estimate of a risk. */
    float likelyRisk(float risk, long ageMillis) {
        return usualRisk(risk, ageMillis) + upsets.addedRisk(risk, ageMillis);
    }

    float usualRisk(float risk, long ageMillis) {
        return factor * risk + perHour * (float) ageMillis / 3_600_000;
    }

    /** The risk to plan by. Errors that share a cause come in bursts, so a lucky spell earns no discount. */
    float realRisk(float risk, long ageMillis) {
        return Math.min(0.5f, likelyRisk(risk, ageMillis) + Math.max(0, 1 - factor) * risk);
    }

    /** The risk by which to value a read. An upset is new, and left alone would last about as long as the reading has. */
    float urgentRisk(float risk, long ageMillis) {
        return Math.min(0.5f, realRisk(risk, ageMillis) + UPSET_EXTRA * upsets.addedRisk(risk, ageMillis));
    }

    void test(float risk, long ageMillis, boolean failed, double weight) {
        double ageHours = (double) ageMillis / 3_600_000;
        if (failed) {
            double onRisk = factor * risk / (factor * risk + perHour * ageHours + Double.MIN_NORMAL);
            blamedOnRisk += weight * onRisk;
            blamedOnAge += weight * (1 - onRisk);
        }
        risks += weight * risk;
        hours += weight * ageHours;
        weights += weight;
        tests++;
    }

    void testForUpsets(float risk, long ageMillis, boolean failed) {
        upsets.test(risk, Math.max(risk, usualRisk(risk, ageMillis)), ageMillis, failed);
    }

    /** {@code leastDoubt} is the part of the usual doubt that remains however well the tests go. */
    void update(double seconds, double leastDoubt) {
        upsets.update(seconds);
        if (weights > 0) {
            double prior = PRIOR_FAILURES * weights / tests;
            factor = (float) Math.clamp((blamedOnRisk + prior) / (risks + prior), 0.5, 4);
            perHour = (float) Math.max(leastDoubt * LEAST_PER_HOUR, blamedOnAge / (hours + 10 * prior));
        }
        double kept = StrictMath.exp(-seconds / MEMORY_SECONDS);
        blamedOnRisk *= kept;
        risks *= kept;
        blamedOnAge *= kept;
        hours *= kept;
        weights = weights < 1e-30 ? 0 : weights * kept;
        tests *= kept;
    }

    Doubt doubt() {
        return Doubt.newBuilder().setFactor(factor).setPerHour(perHour).build();
    }

    void adopt(Doubt doubt) {
        factor = doubt.getFactor();
        perHour = doubt.getPerHour();
    }
}
