package org.harbinger.core.forecast.model;

import java.util.Arrays;

/**
 * The manner in which a continuous value has lately moved: in spikes or smoothly, back and forth or onward, or seldom at
 * all. A mean swing cannot tell these apart, and their tails differ most.
 */
final class Texture {
    /** How many numbers {@link #describe} gives. */
    static final int INPUTS = 10;

    // Fading sums over readings: of 1, of those with no change, of the roots of their gaps in steps, of the roots of
    // their changes, and of their distances from the quick baseline.
    private static final int READINGS = 0;
    private static final int STILL = 1;
    private static final int ROOT_GAPS = 2;
    private static final int ROOT_CHANGES = 3;
    private static final int STRAYS = 4;
    /** The root of the sum of squared changes. */
    private static final int SPIKES = 5;
    /** Changes that went the way of the one before, less those that turned back. */
    private static final int ONWARD = 6;
    /** The value less each baseline. A baseline follows it by a limited step, so a spike hardly moves one. */
    private static final int ABOVE_BASELINE = 7;

    private static final float[] BASELINE_SECONDS = {1200, 7200};
    private static final float[] BASELINE_KEPT = {0.7f, 0.95f};
    /** After a longer gap than this, a baseline is too old to hold back. */
    private static final float STALE_SECONDS = 3600;

    static final int NUMBERS = ABOVE_BASELINE + BASELINE_SECONDS.length;

    final float[] numbers = new float[NUMBERS];

    /** Takes in a change, given the one before it and the size of a usual one. */
    void observe(float step, float earlierStep, float gapSeconds, float usualStep) {
        for (int i = 0; i < BASELINE_SECONDS.length; i++) {
            float above = numbers[ABOVE_BASELINE + i] + step;
            float pull = 1 - BASELINE_KEPT[i] * Maths.exp(-gapSeconds / BASELINE_SECONDS[i]);
            float followed = gapSeconds > STALE_SECONDS ? above : Maths.limit(above, 2 * usualStep);
            numbers[ABOVE_BASELINE + i] = Maths.narrow(above - pull * followed);
        }
        float kept = 0.9f / (1 + gapSeconds / 7200);
        for (int i = 0; i < ABOVE_BASELINE; i++) {
            numbers[i] *= kept;
        }
        numbers[READINGS]++;
        numbers[STILL] += step == 0 ? 1 : 0;
        numbers[ROOT_GAPS] += Maths.sqrt(gapSeconds / 600);
        numbers[ROOT_CHANGES] += Maths.sqrt(Math.abs(step));
        numbers[STRAYS] += Math.abs(numbers[ABOVE_BASELINE]);
        numbers[SPIKES] = (float) Math.sqrt((double) numbers[SPIKES] * numbers[SPIKES] / kept + (double) step * step);
        numbers[ONWARD] += Math.signum(step) * Math.signum(earlierStep);
    }

    /** Follows a value that has been multiplied. */
    void scale(float factor) {
        numbers[ROOT_CHANGES] *= Maths.sqrt(factor);
        for (int i : new int[] {STRAYS, SPIKES, ABOVE_BASELINE, ABOVE_BASELINE + 1}) {
            numbers[i] = Maths.narrow(numbers[i] * factor);
        }
    }

    /** Gives a network's inputs, relative to a usual movement of {@code unit}. */
    void describe(float unit, Inputs inputs) {
        float readings = numbers[READINGS] + 1;
        float spikes = numbers[SPIKES] / unit;
        inputs.add(2 * numbers[STILL] / readings);
        inputs.add(3 * numbers[ONWARD] / readings);
        inputs.add(2 * Maths.log((numbers[ROOT_GAPS] + 1) / readings));
        inputs.add(2 * Maths.log((numbers[ROOT_CHANGES] / Maths.sqrt(unit) + 1) / readings) + 1);
        inputs.add(0.5f * Maths.log((spikes * spikes + 1) / readings));
        inputs.add(Maths.log((numbers[STRAYS] / unit + 1) / readings));
        for (int i = ABOVE_BASELINE; i < numbers.length; i++) {
            float above = Maths.squash(numbers[i] / unit);
            inputs.add(above);
            inputs.add(Math.abs(above) - 0.5f);
        }
    }

    boolean isSound() {
        return Track.areSizes(Arrays.copyOf(numbers, ONWARD))
                && Track.areSizes(
                        Math.abs(numbers[ONWARD]),
                        Math.abs(numbers[ABOVE_BASELINE]),
                        Math.abs(numbers[ABOVE_BASELINE + 1]));
    }

    /** Where {@link #describe} puts its numbers. */
    interface Inputs {
        void add(float input);
    }
}
