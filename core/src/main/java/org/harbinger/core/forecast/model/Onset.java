package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * How a continuous value's change grows between a reading and the {@link Curve}'s first knot. If it comes in jumps, the
 * chance of the whole change grows with time. If the value wanders or ramps, a part of the change is sure to have come, and
 * an edge beside the reading is crossed far sooner. If readings are noisy, all of their scatter is there at once.
 *
 * <p>Forecasts and learning both use a mixture of these four ways, whose weights early readings teach by online expectation
 * maximisation. Any thread may forecast; the rest is the writer's.
 */
public final class Onset {
    static final long MILLIS = Curve.FIRST_KNOT_MILLIS;

    private static final int JUMPS = 0;
    private static final int WANDERS = 1;
    private static final int RAMPS = 2;
    private static final int JITTERS = 3;
    private static final int WAYS = 4;
    static final int BYTES = WAYS * Float.BYTES;

    private static final float RATE = 0.02f;
    private static final float LEAST_WEIGHT = 0.01f;

    private final Kind kind;
    private final float[][] waySlopes;
    private volatile float[] weights = {0.6f, 0.2f, 0.2f - LEAST_WEIGHT, LEAST_WEIGHT};

    Onset(Kind kind) {
        this.kind = kind;
        waySlopes = new float[WAYS][new Curve(kind).parameters.length];
    }

    /** Whether a reading of this age is still in its onset. */
    public boolean covers(long ageMillis) {
        return kind.family() == Family.CONTINUOUS && ageMillis < MILLIS;
    }

    public float atLeast(Curve curve, double last, double edge, long ageMillis) {
        if (ageMillis == 0) {
            return curve.atLeast(last, edge, 0);
        }
        float[] shares = weights;
        float trend = trendOf(curve);
        float sum = shares[JUMPS] * curve.atLeast(last, edge, ageMillis);
        for (int way = WANDERS; way < WAYS; way++) {
            sum += shares[way] * curve.atLeast(last, edge, MILLIS, growth(way, trend, ageMillis));
        }
        return Math.min(1, sum);
    }

    /** The middle of the changes at the first knot. */
    private static float trendOf(Curve curve) {
        curve.summarise(MILLIS - 1);
        return curve.centre;
    }

    /** From an age to the first knot. The trend comes steadily in every way; they differ in how the scatter about it grows. */
    private static Curve.Growth growth(int way, float trend, long ageMillis) {
        float times = (float) MILLIS / (float) ageMillis;
        float factor = switch (way) {
            case WANDERS -> Maths.sqrt(times);
            case RAMPS -> times;
            case JITTERS -> 1;
            default -> throw new IllegalArgumentException("a jump does not grow");
        };
        return new Curve.Growth(factor, trend * (1 - factor / times));
    }

    /** Learns the weights from an early reading, and adds the slope of its log loss under the mixture to {@code slopes}. */
    void learn(Curve curve, double last, double value, long ageMillis, float[] slopes) {
        float[] credits = new float[WAYS];
        float trend = trendOf(curve);
        float sum = 0;
        for (int way = JUMPS; way < WAYS; way++) {
            Arrays.fill(waySlopes[way], 0);
            float likelihood = way == JUMPS
                    ? curve.likelihood(last, value, ageMillis, waySlopes[way])
                    : curve.likelihood(last, value, MILLIS, growth(way, trend, ageMillis), waySlopes[way]);
            credits[way] = weights[way] * likelihood;
            sum += credits[way];
        }
        if (!(sum > 0 && Float.isFinite(sum))) {
            return;
        }
        float[] next = new float[WAYS];
        for (int way = JUMPS; way < WAYS; way++) {
            float credit = credits[way] / sum;
            for (int i = 0; i < slopes.length; i++) {
                slopes[i] += credit * waySlopes[way][i];
            }
            next[way] = weights[way] + RATE * (LEAST_WEIGHT + (1 - WAYS * LEAST_WEIGHT) * credit - weights[way]);
        }
        weights = next;
    }

    public void write(ByteBuffer out) {
        Floats.write(out, weights);
    }

    public void read(ByteBuffer in) {
        float[] stored = new float[WAYS];
        Floats.read(in, stored);
        weights = stored;
    }
}
