package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;

/**
 * The scale on which a kind's sensors move alike: their values, or the logarithms of those where a sensor's swing grows
 * with its value, as a concentration's does. A shard learns which from its readings, by regressing the logarithm of the
 * swing on that of the value (Taylor's law).
 */
final class Scale {
    static final int BYTES = 9 * Float.BYTES;

    private static final float MOST_READINGS = 20_000;
    private static final float LEAST_READINGS = 30;
    private static final float LARGEST_SURPRISE = 10;

    /** It applies on the straight scale. The logarithmic one allows for size already. It is stored apart. */
    final SizeEffect sizeEffect = new SizeEffect();

    /** Below this the scale is straight, so that zero has a place on it. Zero if it is straight everywhere. */
    private volatile float knee;

    private float readings;
    private float negativeShare;
    private float meanValue;
    private float meanSwing;
    private float variance;
    private float covariance;

    /** The recent mean squares of the surprises upward and downward, in each sensor's own spread. */
    private float rises;

    private float falls;

    /** For measuring alone: it has not learnt anything. */
    Scale copy() {
        Scale copy = new Scale();
        copy.knee = knee;
        return copy;
    }

    float of(double value) {
        return knee == 0 ? Maths.narrow(value) : Maths.squash(Maths.narrow(value / knee));
    }

    /** From one value to another. */
    float between(double from, double to) {
        return knee == 0 ? Maths.narrow(to - from) : of(to) - of(from);
    }

    /** The change in a value that goes a distance on the scale. */
    float changeOf(double value, float distance) {
        if (knee == 0) {
            return distance;
        }
        float to = of(value) + distance;
        return Maths.narrow(knee * Math.copySign(Maths.exp(Math.abs(to)) - 1, to) - value);
    }

    /** How far a usual sensor goes by itself in a step of ten minutes, or zero until that is known. */
    float usualSwing() {
        return readings == 0 ? 0 : Maths.exp(isLogarithmic() ? meanSwing - meanValue : meanSwing);
    }

    /** How many times their spread sensors have just been straying both ways. That is no move, however it clusters. */
    float unrest() {
        return Maths.sqrt(Math.max(1, Math.min(rises, falls) / 2));
    }

    void noteSurprise(float spreads) {
        float square = Maths.square(Maths.limit(spreads, LARGEST_SURPRISE));
        rises += ((spreads > 0 ? square : 0) - rises) / LEAST_READINGS;
        falls += ((spreads < 0 ? square : 0) - falls) / LEAST_READINGS;
    }

    boolean isLogarithmic() {
        return knee > 0;
    }

    /** Takes in a sensor's value and usual movement. Returns whether that changed the scale. */
    boolean learn(double value, float unit, boolean continuous) {
        readings = Math.min(readings + 1, MOST_READINGS);
        negativeShare += ((value < -unit ? 1 : 0) - negativeShare) / readings;
        float x = Maths.log(Maths.narrow(Math.abs(value)) + unit) - meanValue;
        float y = Maths.log(unit) - meanSwing;
        meanValue += x / readings;
        meanSwing += y / readings;
        float kept = 1 - 1 / readings;
        variance = kept * (variance + x * x / readings);
        covariance = kept * (covariance + x * y / readings);
        // A change blurs every district's moves, so the way back is longer than the way there.
        boolean grows = isLogarithmic()
                ? covariance > 0.1f * variance && negativeShare < 0.05f
                : covariance > 0.4f * variance && negativeShare < 0.01f;
        if (!continuous || readings < LEAST_READINGS || grows == isLogarithmic()) {
            return false;
        }
        knee = grows ? 0.01f * Maths.exp(meanValue) : 0;
        return true;
    }

    void write(ByteBuffer out) {
        Floats.write(
                out,
                new float[] {knee, readings, negativeShare, meanValue, meanSwing, variance, covariance, rises, falls});
    }

    void read(ByteBuffer in) {
        knee = in.getFloat();
        readings = in.getFloat();
        negativeShare = in.getFloat();
        meanValue = in.getFloat();
        meanSwing = in.getFloat();
        variance = in.getFloat();
        covariance = in.getFloat();
        rises = in.getFloat();
        falls = in.getFloat();
    }
}
