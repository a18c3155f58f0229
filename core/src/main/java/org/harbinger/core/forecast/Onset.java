package org.harbinger.core.forecast;

import org.harbinger.core.advice.Advice;

/**
 * How a continuous value's change grows between a reading and the {@link Curve}'s first knot. If it comes in jumps, the
 * chance of the whole change grows with time. If the value wanders or ramps, a part of the change is sure to have come, and
 * an edge beside the reading is crossed far sooner. A forecast mixes the three, by weights that early readings teach. It is
 * a calibration, so it is not stored. Any thread may apply it.
 */
final class Onset {
    static final long MILLIS = 1000L * Curve.KNOT_SECONDS[1];

    private static final int JUMPS = 0;
    private static final int WANDERS = 1;
    private static final int RAMPS = 2;
    private static final float RATE = 0.05f;
    private static final float LEAST_WEIGHT = 0.01f;

    private volatile float[] weights = {0.6f, 0.2f, 0.2f};

    float atLeast(Curve curve, double last, double edge, long ageMillis) {
        float[] shares = weights;
        float sum = 0;
        for (int way = JUMPS; way <= RAMPS; way++) {
            sum += shares[way] * atLeast(way, curve, last, edge, ageMillis);
        }
        return Math.min(1, sum);
    }

    private static float atLeast(int way, Curve curve, double last, double edge, long ageMillis) {
        if (way == JUMPS || ageMillis == 0) {
            return curve.atLeast(last, edge, ageMillis);
        }
        double elapsed = (double) ageMillis / MILLIS;
        return curve.atLeast(last, last + (edge - last) / (way == WANDERS ? Math.sqrt(elapsed) : elapsed), MILLIS);
    }

    /** One step of expectation maximisation. */
    void learn(Curve curve, double last, double edge, long ageMillis, boolean reached) {
        float[] next = weights.clone();
        float[] likelihoods = new float[next.length];
        float sum = 0;
        for (int way = JUMPS; way <= RAMPS; way++) {
            float chance = Chances.doubted(atLeast(way, curve, last, edge, ageMillis));
            likelihoods[way] = reached ? chance : 1 - chance;
            sum += next[way] * likelihoods[way];
        }
        float total = 0;
        for (int way = JUMPS; way <= RAMPS; way++) {
            next[way] = Math.max(LEAST_WEIGHT, next[way] * (1 + RATE * (likelihoods[way] / sum - 1)));
            total += next[way];
        }
        Advice.requireFinite(total);
        for (int way = JUMPS; way <= RAMPS; way++) {
            next[way] /= total;
        }
        weights = next;
    }
}
