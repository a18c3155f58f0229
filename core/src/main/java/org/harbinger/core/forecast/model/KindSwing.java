package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;

/**
 * How far the sensors of a kind usually move in a step, which stands in for the swing of one that has shown none. Every reading and
 * history counts, however it came, since a size needs no fair sample. The writer thread learns, and any may ask.
 */
public final class KindSwing {
    static final int BYTES = 4 * Float.BYTES;

    private static final float MOST_SAMPLES = 2000;
    /** A sensor's swing is a sample once it rests on this many steps. */
    private static final float LEAST_EXPOSURE = 1;
    /** Keeps a few absurd readings from widening every new sensor's forecast without bound. */
    private static final float MOST_LOG_VARIANCE = 2;

    private record Moments(float samples, float logSwing, float logVariance, float logLevel) {}

    private static final Moments UNKNOWN = new Moments(0, 0, 0, 0);

    private volatile Moments moments = UNKNOWN;

    public void clear() {
        moments = UNKNOWN;
    }

    /** Takes in a sensor that has just changed. One that has not moved says nothing of a size. */
    public void learn(Track track) {
        float swing = track.moved[1] / track.exposed[1];
        if (track.exposed[1] < LEAST_EXPOSURE || swing < Float.MIN_NORMAL || !Float.isFinite(swing)) {
            return;
        }
        Moments old = moments;
        float samples = Math.min(old.samples + 1, MOST_SAMPLES);
        float apart = Maths.log(swing) - old.logSwing;
        float level = Maths.log(Maths.narrow(Math.abs(track.value)) + swing);
        moments = new Moments(
                samples,
                old.logSwing + apart / samples,
                (1 - 1 / samples) * (old.logVariance + apart * apart / samples),
                old.logLevel + (level - old.logLevel) / samples);
    }

    /** The mean swing, or 0 while it is unknown. A sensor that reads more than most is taken to move more in proportion. */
    float at(float level) {
        Moments known = moments;
        if (known.samples == 0) {
            return 0;
        }
        float larger = Math.max(1, Math.abs(level) / Maths.exp(known.logLevel));
        return Maths.narrow(
                (double) larger * Maths.exp(known.logSwing + Math.min(known.logVariance, MOST_LOG_VARIANCE) / 2));
    }

    public void write(ByteBuffer out) {
        Moments known = moments;
        Floats.write(out, new float[] {known.samples, known.logSwing, known.logVariance, known.logLevel});
    }

    public void read(ByteBuffer in) {
        moments = new Moments(in.getFloat(), in.getFloat(), in.getFloat(), in.getFloat());
    }
}
