package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;

/**
 * Whether a continuous value moves evenly over the weeks, or in rare jumps: the mean square and the mean root of its
 * speed, to set beside its mean speed. A gauge below a dam lies still for hours, and only this remembers that it jumps.
 */
final class Spikiness {
    static final int BYTES = 2 * Float.BYTES;
    /** How many numbers {@link #describe} gives. */
    static final int INPUTS = 3;

    private double meanSquare;
    private double meanRoot;

    /** Takes in the movement in one direction over some steps, which are a part of {@code allSteps} seen so far. */
    void add(float moved, float steps, float allSteps) {
        double speed = (double) moved / steps;
        double share = Math.min(1, steps / allSteps);
        meanSquare += share * (speed * speed - meanSquare);
        meanRoot += share * (Math.sqrt(speed) - meanRoot);
    }

    void clear() {
        meanSquare = 0;
        meanRoot = 0;
    }

    /** The share of steps with any movement in a direction is at least this, by the Cauchy-Schwarz inequality. */
    float leastShareMoving(float speed) {
        return speed > 0 ? (float) Math.min(0.5, meanRoot * meanRoot / speed) : 0;
    }

    /** Gives a network's inputs, from the mean speed in each direction and the size of a recent movement. */
    void describe(float speed, float unit, Texture.Inputs inputs) {
        float least = 0.01f * unit;
        float rootMeanSquare = (float) Math.sqrt(meanSquare) + least;
        inputs.add(Maths.log(rootMeanSquare / (speed + least)) - 1);
        inputs.add(Maths.log(rootMeanSquare / unit));
        inputs.add(3 * Maths.log(((float) (meanRoot * meanRoot) + least / 3) / (speed + least)) + 3.5f);
    }

    void write(ByteBuffer out) {
        out.putFloat(Maths.narrow(Math.sqrt(meanSquare))).putFloat((float) meanRoot);
    }

    void read(ByteBuffer in) {
        double rootMeanSquare = in.getFloat();
        meanSquare = rootMeanSquare * rootMeanSquare;
        meanRoot = in.getFloat();
    }

    boolean isSound() {
        return Track.areSizes((float) Math.sqrt(meanSquare), (float) meanRoot);
    }
}
