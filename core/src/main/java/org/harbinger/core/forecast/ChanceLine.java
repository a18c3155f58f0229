package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.longs.Long2FloatFunction;

/**
 * One sensor's chance of being at least at one edge, as a straight line through time, packed in an int. It holds the {@link LogOdds}
 * level at each end of a {@link Timing}'s span. The bits from {@link #BITS} up belong to whoever stores it.
 */
final class ChanceLine {
    /** A line is used only where {@link #follows} has shown it to be this near the full forecast. Its ends may be interpolated. */
    static final float TOLERANCE = 0.04f - TailInterpolation.MOST_ERROR;

    /** The flag of a line that may stray further, so that the chance must be worked out in full. */
    static final int STRAYS = 1 << (2 * LogOdds.BITS);

    static final int BITS = 2 * LogOdds.BITS + 1;

    private static final int LEVEL_MASK = (1 << LogOdds.BITS) - 1;

    private ChanceLine() {}

    static int of(int startLevel, int endLevel) {
        return startLevel | endLevel << LogOdds.BITS;
    }

    static int startLevel(int line) {
        return line & LEVEL_MASK;
    }

    static int endLevel(int line) {
        return (line >> LogOdds.BITS) & LEVEL_MASK;
    }

    /** {@code along} is 0 at the start and 1 at the end. */
    static float chance(int line, float along) {
        float start = LogOdds.chance(startLevel(line));
        return start + along * (LogOdds.chance(endLevel(line)) - start);
    }

    /**
     * Whether an approximation is within {@link #TOLERANCE} of the truth everywhere between two points, if both are monotonic there.
     *
     * <p>A monotonic function lies between its values at the ends, so an interval passes once those four values are all close. Any other
     * is halved. That takes about one true value for each 0.03 by which the chance changes, and none for most sensors.
     *
     * @param onlyWhole whether only whole arguments matter
     */
    static boolean follows(
            Long2FloatFunction approximation,
            Long2FloatFunction truth,
            long from,
            float trueAtFrom,
            long to,
            float trueAtTo,
            boolean onlyWhole) {
        float atFrom = approximation.get(from);
        float atTo = approximation.get(to);
        // Nearer to the tolerance than this, a proof would take too many values.
        if (!(Math.max(Math.abs(atFrom - trueAtFrom), Math.abs(atTo - trueAtTo)) <= 0.6f * TOLERANCE)) {
            return false;
        }
        float mostBelow = Math.max(trueAtFrom, trueAtTo) - Math.min(atFrom, atTo);
        float mostAbove = Math.max(atFrom, atTo) - Math.min(trueAtFrom, trueAtTo);
        if (Math.max(mostBelow, mostAbove) <= TOLERANCE) {
            return true;
        }
        if (to - from <= 1) {
            return onlyWhole;
        }
        long middle = from + (to - from) / 2;
        float trueAtMiddle = truth.get(middle);
        return follows(approximation, truth, from, trueAtFrom, middle, trueAtMiddle, onlyWhole)
                && follows(approximation, truth, middle, trueAtMiddle, to, trueAtTo, onlyWhole);
    }
}
