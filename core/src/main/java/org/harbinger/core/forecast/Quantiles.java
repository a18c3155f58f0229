package org.harbinger.core.forecast;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.ValueEstimate;

/** Reads a {@link ValueEstimate} off a distribution. The mean is that of evenly spaced quantiles, so no spike sways it. */
final class Quantiles {
    private static final int COUNT = 50;
    private static final float OUTSIDE = (float) (1 - ValueEstimate.COVERAGE) / 2;
    /** The level of the chance of being at least at each quantile, from the lowest. */
    private static final int[] LEVELS = IntStream.range(0, COUNT)
            .map(i -> LogOdds.level(1 - (i + 0.5f) / COUNT))
            .toArray();

    /**
     * In the mean, a value counts as no further from the middle fifth of its distribution than this many times that's width. A
     * lesser chance of a vast move would otherwise give a value that the sensor is sure not to have.
     */
    private static final double FENCE = 10;

    /** The middle of a count's distribution is often one number. */
    private static final double LEAST_COUNT_REACH = 6;

    private static final int SHOWN_DIGITS = 6;
    /** Those that a double holds exactly. */
    private static final double[] POWERS_OF_TEN =
            IntStream.rangeClosed(0, 22).mapToDouble(n -> StrictMath.pow(10, n)).toArray();

    private Quantiles() {}

    static ValueEstimate ofTwoStates(float chanceOfOne) {
        return new ValueEstimate(
                shown(chanceOfOne), chanceOfOne >= 1 - OUTSIDE ? 1 : 0, chanceOfOne >= OUTSIDE ? 1 : 0);
    }

    /** From a traced sketch's levels at its first time. */
    static ValueEstimate of(Sketch sketch) {
        Kind kind = sketch.kind;
        double lower = greatestWith(LEVELS[2 * COUNT / 5], sketch);
        double upper = greatestWith(LEVELS[COUNT - 1 - 2 * COUNT / 5], sketch);
        double reach = Math.max(FENCE * Math.abs(upper - lower), kind.family() == Family.COUNT ? LEAST_COUNT_REACH : 0);
        double change = 0;
        for (int level : LEVELS) {
            double value = Math.max(lower - reach, Math.min(greatestWith(level, sketch), upper + reach));
            change += value / COUNT - sketch.lastValue / COUNT;
        }
        return new ValueEstimate(
                shown(Math.clamp(sketch.lastValue + change, kind.min(), kind.max())),
                Math.max(kind.min(), 0 - shownAsHigh(-greatestWith(LogOdds.level(1 - OUTSIDE), sketch))),
                Math.min(kind.max(), shownAsHigh(greatestWith(LogOdds.level(OUTSIDE), sketch))));
    }

    /** The greatest value that the sensor reaches with at least the chance of a level. */
    private static double greatestWith(int level, Sketch sketch) {
        int[] levels = sketch.levels[0];
        int[] positions = sketch.positions;
        int next = 0;
        while (next < sketch.size && levels[next] >= level) {
            next++;
        }
        if (next == 0) {
            return sketch.kind.min();
        }
        if (next == sketch.size) {
            // All that would lie beyond the kind's range is at its very end, which the axis has rounded.
            boolean atEnd = positions[next - 1] == sketch.positionOf(sketch.kind.max());
            return atEnd ? sketch.edgeAt(Axis.NOWHERE) : sketch.edgeAt(positions[next - 1]);
        }
        int point = next - 1;
        int position = positions[point]
                + (positions[next] - positions[point]) * (levels[point] - level) / (levels[point] - levels[next]);
        double nearest = sketch.edgeAt(position);
        return sketch.kind.family() == Family.COUNT && sketch.positionOf(nearest) > position ? nearest - 1 : nearest;
    }

    /** Rounds to six digits, or to a whole number if that has more. */
    private static double shown(double value) {
        return rounded(value, Math::rint);
    }

    /** As {@link #shown}, but never down, since much of the chance may be at that very value. An edge just above a value stands for it. */
    private static double shownAsHigh(double value) {
        double nearest = shown(value);
        return nearest >= Math.nextDown(value) ? nearest : rounded(value, Math::ceil);
    }

    private static double rounded(double value, DoubleUnaryOperator toWhole) {
        int places = 0;
        while (places < POWERS_OF_TEN.length
                && Math.abs(value) * POWERS_OF_TEN[places] < POWERS_OF_TEN[SHOWN_DIGITS - 1]) {
            places++;
        }
        return places == POWERS_OF_TEN.length
                ? value
                : toWhole.applyAsDouble(value * POWERS_OF_TEN[places]) / POWERS_OF_TEN[places];
    }
}
