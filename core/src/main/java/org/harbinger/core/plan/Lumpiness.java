package org.harbinger.core.plan;

/**
 * How far the errors of confident forecasts come in lumps. Not thread-safe.
 *
 * <p>If sensors went wrong one by one, the failed tests of a few minutes would be a Poisson count around their
 * expectation. What they vary beyond that is a factor that the sensors share, and this measures its variance.
 */
final class Lumpiness {
    private static final float CONFIDENT_RISK = 0.1f;
    private static final double WINDOW_SECONDS = 600;
    /** With fewer failures expected than this, luck would drown the measure, and the window stays open. */
    private static final double LEAST_EXPECTED = 3;

    private static final double MEMORY_WINDOWS = 100;
    /** One wild window must not set the margin for a day. */
    private static final double MOST_VARIANCE = 9;

    private double failures;
    private double expected;
    private double windowSeconds;
    // Until readings show otherwise, errors are taken to be rather lumpy.
    private double windows = 1;
    private double variance = 0.5;

    void test(float risk, boolean failed) {
        if (risk < CONFIDENT_RISK) {
            failures += failed ? 1 : 0;
            expected += risk;
        }
    }

    void update(double seconds) {
        windowSeconds += seconds;
        if (windowSeconds >= WINDOW_SECONDS && expected >= LEAST_EXPECTED) {
            double surplus = failures - expected;
            double seen = Math.min(MOST_VARIANCE, (surplus * surplus - failures) / (expected * expected));
            windows = Math.min(MEMORY_WINDOWS, windows + 1);
            variance += (seen - variance) / windows;
            failures = 0;
            expected = 0;
            windowSeconds = 0;
        }
    }

    /** Near 0 if errors come singly, and near 1 if their rate swings by as much as its mean. */
    double variance() {
        return Math.clamp(variance, 0.001, 1);
    }
}
