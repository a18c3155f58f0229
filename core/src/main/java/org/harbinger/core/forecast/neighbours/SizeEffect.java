package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;

/**
 * How much further a large sensor goes in a shared move than a small one. A flood may add as much to every gauge, while a
 * crowd takes more bikes from a large dock. A shard learns which from all of its districts' moves, by recursive least
 * squares on the standardised size. Any thread may ask for a {@link #gain}; the rest is the writer's.
 */
final class SizeEffect {
    static final int BYTES = 5 * Float.BYTES;

    private static final float MOST_READINGS = 20_000;
    private static final float MOST_DEVIATIONS = 3;
    private static final float LEAST_GAIN = 0.25f;
    private static final float STEEPEST = 0.6f;
    private static final float FIRST_DOUBT = 0.04f;
    /** The next move may be of another nature, so the slope is never known better than this. */
    private static final float LEAST_DOUBT = 0.001f;

    private float readings;
    private volatile float meanSize;
    private volatile float sizeVariance;
    private volatile float slope;
    /** The variance of the slope. */
    private volatile float doubt = FIRST_DOUBT;

    /** How many times as far as a usual sensor one of this size is expected to go. */
    float gain(float size) {
        return slope == 0 ? 1 : Math.max(LEAST_GAIN, 1 + slope * standardised(size));
    }

    /** The variance of that {@link #gain}. */
    float gainVariance(float size) {
        return doubt * Maths.square(standardised(size));
    }

    private float standardised(float size) {
        float deviations = (size - meanSize) / Maths.sqrt(sizeVariance);
        return Float.isFinite(deviations) ? Maths.limit(deviations, MOST_DEVIATIONS) : 0;
    }

    /** Takes the size of any sensor that is read. */
    void noteSize(float size) {
        float count = Math.min(readings + 1, MOST_READINGS);
        // One absurd value must not swamp the others for days.
        float apart = sizeVariance > 0 ? Maths.limit(size - meanSize, 10 * Maths.sqrt(sizeVariance)) : size - meanSize;
        if (Float.isFinite(apart * apart)) {
            readings = count;
            float mean = meanSize;
            meanSize = mean + apart / count;
            sizeVariance = (1 - 1 / count) * (sizeVariance + apart * apart / count);
        }
    }

    /**
     * Takes a sensor that has followed a move.
     *
     * @param excess its gain less the expected one
     * @param noise the variance of that, if the slope were known
     */
    void learn(float size, float excess, float noise) {
        float x = standardised(size);
        float step = doubt * x / (noise + doubt * x * x);
        if (Float.isFinite(step * excess)) {
            slope = Maths.limit(slope + step * excess, STEEPEST);
            doubt = Math.max(LEAST_DOUBT, doubt * (1 - step * x));
        }
    }

    void write(ByteBuffer out) {
        Floats.write(out, new float[] {readings, meanSize, sizeVariance, slope, doubt});
    }

    void read(ByteBuffer in) {
        readings = in.getFloat();
        meanSize = in.getFloat();
        sizeVariance = in.getFloat();
        slope = in.getFloat();
        doubt = in.getFloat();
    }
}
