package org.harbinger.core.plan;

/**
 * The rate at which sure forecasts fail beyond their stated risk, on one side of the ranges that are asked. It stands for
 * whatever the model cannot imagine, and is what gets a sure and wrong sensor read. One thread writes; any may read.
 */
final class Doubt {
    /** Less sure forecasts are read soon enough anyway, and their luck would drown the measure. */
    static final double SURE_RISK = 0.05;

    private static final double MEMORY_SECONDS = 900;
    /** Of luck, which casts no doubt. */
    private static final double DEVIATIONS = 3;
    /** Keeps one early failure from casting doubt on everything. */
    private static final double PRIOR_HOURS = 20;

    private double failures;
    private double expected;
    private double hours;
    private volatile float perHour;

    /** The risk to plan by. */
    float risk(float statedRisk, long ageMillis) {
        return Math.min(0.5f, statedRisk + perHour * (float) ageMillis / 3_600_000);
    }

    void test(float statedRisk, long ageMillis, boolean failed) {
        if (statedRisk < SURE_RISK) {
            failures += failed ? 1 : 0;
            expected += statedRisk;
            hours += ageMillis / 3_600_000.0;
        }
    }

    void pass(double seconds) {
        perHour = (float) (Math.max(0, failures - expected - DEVIATIONS * Math.sqrt(expected)) / (hours + PRIOR_HOURS));
        double kept = StrictMath.exp(-seconds / MEMORY_SECONDS);
        failures *= kept;
        expected *= kept;
        hours *= kept;
    }
}
