package org.harbinger.core.plan;

/**
 * The share of confident forecasts that something has upset in the last few minutes. One thread writes; any may read.
 *
 * <p>Sensors that share a cause go wrong together, and those that seemed safest are read so seldom that they would stay
 * wrong for an hour. Among them even two failed tests are telling. So forecasts are classed by their risk, and the
 * failures of a class beyond what luck explains become a risk for all of it, until more readings have cleared it.
 */
final class Upsets {
    /** The upper end of each class. Forecasts less sure than these are read soon enough anyway. */
    private static final float[] RISKS = {0.002f, 0.015f, 0.1f};

    private static final double MEMORY_SECONDS = 240;
    /** A reading much younger than this was probably taken after the upset. */
    private static final float EXPOSED_MILLIS = 400_000;

    private static final double LUCK_DEVIATIONS = 1.25;
    private static final double PRIOR_TESTS = 10;

    private final double[] failures = new double[RISKS.length];
    private final double[] expected = new double[RISKS.length];
    private final double[] exposure = new double[RISKS.length];
    private volatile float[] shares = new float[RISKS.length];

    /** What to add to the risk of a forecast that rests on a reading of this age. */
    float addedRisk(float risk, long ageMillis) {
        int group = classOf(risk);
        return group < RISKS.length ? shares[group] * exposed(ageMillis) : 0;
    }

    void test(float risk, float likelyRisk, long ageMillis, boolean failed) {
        int group = classOf(risk);
        if (group < RISKS.length) {
            failures[group] += failed ? 1 : 0;
            expected[group] += likelyRisk;
            exposure[group] += exposed(ageMillis);
        }
    }

    void update(double seconds) {
        double kept = StrictMath.exp(-seconds / MEMORY_SECONDS);
        float[] next = new float[RISKS.length];
        for (int group = 0; group < RISKS.length; group++) {
            double luck = LUCK_DEVIATIONS * Math.sqrt(expected[group] + 0.1);
            double unexplained = Math.max(0, failures[group] - expected[group] - luck);
            next[group] = (float) (unexplained / (exposure[group] + PRIOR_TESTS));
            failures[group] *= kept;
            expected[group] *= kept;
            exposure[group] *= kept;
        }
        shares = next;
    }

    private static int classOf(float risk) {
        int group = 0;
        while (group < RISKS.length && risk >= RISKS[group]) {
            group++;
        }
        return group;
    }

    private static float exposed(long ageMillis) {
        return ageMillis / (ageMillis + EXPOSED_MILLIS);
    }
}
