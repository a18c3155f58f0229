package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * How much livelier a whole shard is today than its network expects: one number, the logarithm of a factor on every
 * hazard or spread. The network has thousands of weights and must learn slowly. This follows a holiday or a gale
 * within minutes, as a Kalman filter on the slope of the log loss, and fades as the network catches up.
 */
final class Liveliness {
    static final int BYTES = 4 * Float.BYTES + Long.BYTES;

    private static final float VARIANCE_PER_HOUR = 0.03f;
    private static final float MOST_VARIANCE = 0.25f;
    private static final float FADE_HOURS = 6;

    /** How far it moves each parameter of a curve. */
    private final float[] effects;

    private float level;
    private float variance;
    private float slopeSum;
    private float squareSum;
    private long settledMillis;

    Liveliness(Kind kind) {
        Curve curve = new Curve(kind);
        effects = new float[curve.parameters.length];
        for (int at = 0; at < effects.length; at += curve.width) {
            effects[at] = kind.family() == Family.CONTINUOUS ? 0 : -1;
            for (int part = 0; curve.width > 1 && part < Curve.PARTS; part++) {
                effects[at + Curve.SCALE + part] = kind.family() == Family.CONTINUOUS ? 1 : 0.5f;
            }
        }
    }

    void note(float[] slopes) {
        float slope = 0;
        for (int i = 0; i < slopes.length; i++) {
            slope += slopes[i] * effects[i];
        }
        slopeSum += slope;
        squareSum += slope * slope;
    }

    /** Takes a step for the readings noted since the last. */
    void settle(long nowMillis) {
        float hours = (float) Math.abs(nowMillis - settledMillis) / Profile.HOUR_MILLIS;
        variance = Math.min(MOST_VARIANCE, variance + VARIANCE_PER_HOUR * hours);
        variance /= 1 + variance * squareSum;
        level = Maths.limit(level * Maths.exp(-hours / FADE_HOURS) - variance * slopeSum, 4);
        slopeSum = 0;
        squareSum = 0;
        settledMillis = nowMillis;
    }

    /** A copy of a network, with this added to its output biases. */
    NeuralNet applyTo(NeuralNet network) {
        NeuralNet copy = network.copy();
        float[] biases = copy.outputBiases();
        for (int i = 0; i < biases.length; i++) {
            biases[i] += level * effects[i];
        }
        return copy;
    }

    void write(ByteBuffer out) {
        out.putFloat(level)
                .putFloat(variance)
                .putFloat(slopeSum)
                .putFloat(squareSum)
                .putLong(settledMillis);
    }

    void read(ByteBuffer in) {
        level = in.getFloat();
        variance = in.getFloat();
        slopeSum = in.getFloat();
        squareSum = in.getFloat();
        settledMillis = in.getLong();
    }
}
