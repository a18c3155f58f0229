package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;

/**
 * Gives one sensor's chances at many edges from about a third as many full forecasts. Most edges lie far out in a tail, where the log
 * odds run nearly straight along the {@link Axis}. A chance falls as its edge rises, so one that is interpolated between two others is
 * off by no more than their difference.
 *
 * @param edges in rising order
 * @param unit the sensor's usual movement
 */
record TailInterpolation(double[] edges, double lastValue, float unit) {
    static final float MOST_ERROR = 0.004f;

    /** So that a small risk keeps its size too, the two are within a factor of about four in their odds. */
    private static final float MOST_LOG_ODDS = 1.4f;

    float[] chances(Double2FloatFunction atLeast) {
        float[] chances = new float[edges.length];
        int last = edges.length - 1;
        chances[0] = atLeast.get(edges[0]);
        if (last > 0) {
            chances[last] = atLeast.get(edges[last]);
            fillBetween(0, last, chances, atLeast);
        }
        return chances;
    }

    private void fillBetween(int low, int high, float[] chances, Double2FloatFunction atLeast) {
        if (high - low <= 1 || interpolate(low, high, chances)) {
            return;
        }
        int middle = (low + high) >>> 1;
        chances[middle] = atLeast.get(edges[middle]);
        fillBetween(low, middle, chances, atLeast);
        fillBetween(middle, high, chances, atLeast);
    }

    /** False if the two are too far apart. */
    private boolean interpolate(int low, int high, float[] chances) {
        if (!(Math.abs(chances[low] - chances[high]) <= MOST_ERROR)) {
            return false;
        }
        int lowLevel = LogOdds.level(chances[low]);
        int fall = lowLevel - LogOdds.level(chances[high]);
        if (fall > MOST_LOG_ODDS * LogOdds.LEVELS_PER_UNIT) {
            return false;
        }
        int start = positionOf(low);
        int gap = Math.max(1, positionOf(high) - start);
        for (int i = low + 1; i < high; i++) {
            chances[i] = LogOdds.chance(lowLevel - fall * (positionOf(i) - start) / gap);
        }
        return true;
    }

    private int positionOf(int index) {
        return Axis.position(edges[index] - lastValue, 1 / (4 * unit));
    }
}
