package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * How a continuous value's change grows between a reading and the {@link Curve}'s first knot. If it comes in jumps, the
 * chance of the whole change grows with time. If the value wanders or ramps, a part of the change is sure to have come, and
 * an edge beside the reading is crossed far sooner. Forecasts and learning both use a mixture of the three, whose weights
 * early readings teach by online expectation maximisation. Any thread may forecast; the rest is the writer's.
 */
final class Onset {
    static final long MILLIS = 1000L * Curve.KNOT_SECONDS[1];

    private static final int JUMPS = 0;
    private static final int WANDERS = 1;
    private static final int RAMPS = 2;
    private static final int WAYS = 3;
    static final int BYTES = WAYS * Float.BYTES;

    private static final float RATE = 0.02f;
    private static final float LEAST_WEIGHT = 0.01f;

    private final Kind kind;
    private final float[][] waySlopes;
    private volatile float[] weights = {0.6f, 0.2f, 0.2f};

    Onset(Kind kind) {
        this.kind = kind;
        waySlopes = new float[WAYS][new Curve(kind).parameters.length];
    }

    /** Whether a reading of this age is still in its onset. */
    boolean covers(long ageMillis) {
        return kind.family() == Family.CONTINUOUS && ageMillis < MILLIS;
    }

    float atLeast(Curve curve, double last, double edge, long ageMillis) {
        if (ageMillis == 0) {
            return curve.atLeast(last, edge, 0);
        }
        float[] shares = weights;
        float sum = shares[JUMPS] * curve.atLeast(last, edge, ageMillis);
        for (int way = WANDERS; way <= RAMPS; way++) {
            sum += shares[way] * curve.atLeast(last, last + (edge - last) * stretch(way, ageMillis), MILLIS);
        }
        return Math.min(1, sum);
    }

    /** How many times a change so far will have grown by the first knot. */
    private static float stretch(int way, long ageMillis) {
        float times = (float) MILLIS / (float) ageMillis;
        return way == WANDERS ? Maths.sqrt(times) : times;
    }

    /** Learns the weights from an early reading, and adds the slope of its log loss under the mixture to {@code slopes}. */
    void learn(Curve curve, double last, double value, long ageMillis, float[] slopes) {
        float[] credits = new float[WAYS];
        float sum = 0;
        for (int way = JUMPS; way <= RAMPS; way++) {
            Arrays.fill(waySlopes[way], 0);
            float likelihood = way == JUMPS
                    ? curve.likelihood(last, value, ageMillis, waySlopes[way])
                    : curve.likelihood(last, value, MILLIS, stretch(way, ageMillis), waySlopes[way]);
            credits[way] = weights[way] * likelihood;
            sum += credits[way];
        }
        if (!(sum > 0 && Float.isFinite(sum))) {
            return;
        }
        float[] next = new float[WAYS];
        for (int way = JUMPS; way <= RAMPS; way++) {
            float credit = credits[way] / sum;
            for (int i = 0; i < slopes.length; i++) {
                slopes[i] += credit * waySlopes[way][i];
            }
            next[way] = weights[way] + RATE * (LEAST_WEIGHT + (1 - WAYS * LEAST_WEIGHT) * credit - weights[way]);
        }
        weights = next;
    }

    void write(ByteBuffer out) {
        Floats.write(out, weights);
    }

    void read(ByteBuffer in) {
        float[] stored = new float[WAYS];
        Floats.read(in, stored);
        weights = stored;
    }
}
