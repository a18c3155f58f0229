package org.harbinger.core.forecast;

import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * What a sensor is likely to read now.
 *
 * @param expected the mean; for two states, the chance of the upper one
 * @param low the value lies from this to {@code high} with a chance of at least {@link #COVERAGE}
 * @param evidenceMillis when its newest reading was taken, history included
 */
public record Estimate(double expected, double low, double high, long evidenceMillis) {
    public static final double COVERAGE = 0.9;

    private static final int QUANTILES = 50;
    private static final int HALVINGS = 24;

    /** From the chance of being at least at each edge. The mean is that of evenly spaced quantiles, so no spike sways it. */
    static Estimate of(Kind kind, Track track, DoubleUnaryOperator atLeast) {
        double expected = kind.family() == Family.TWO_STATE
                ? Chances.doubted((float) atLeast.applyAsDouble(1))
                : track.value
                        + IntStream.range(0, QUANTILES)
                                .mapToDouble(
                                        i -> quantile(kind, track.value, atLeast, (i + 0.5) / QUANTILES) / QUANTILES
                                                - track.value / QUANTILES)
                                .sum();
        return new Estimate(
                Math.clamp(expected, kind.min(), kind.max()),
                quantile(kind, track.value, atLeast, (1 - COVERAGE) / 2),
                quantile(kind, track.value, atLeast, (1 + COVERAGE) / 2),
                track.lastMillis);
    }

    /** The greatest value that the sensor is below with at most this chance. It is sought outward from the last reading. */
    private static double quantile(Kind kind, double last, DoubleUnaryOperator atLeast, double below) {
        boolean whole = kind.family() != Family.CONTINUOUS;
        DoublePredicate reached = edge -> atLeast.applyAsDouble(whole ? Math.ceil(edge) : edge) >= 1 - below;
        boolean upward = reached.test(last);
        double near = last;
        double far = last;
        double step = whole ? 1 : 1e-6 * Math.abs(last) + 1e-9;
        for (double end = upward ? kind.max() : kind.min(); far != end && reached.test(far) == upward; step *= 4) {
            near = far;
            far = Math.clamp(upward ? last + step : last - step, kind.min(), kind.max());
        }
        double low = Math.min(near, far);
        double high = Math.max(near, far);
        for (int halving = 0; halving < HALVINGS; halving++) {
            double middle = low / 2 + high / 2;
            if (reached.test(middle)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return whole ? Math.rint(low) : low;
    }
}
