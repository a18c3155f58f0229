package org.harbinger.core.forecast;

/**
 * Gives an edge a position of 15 bits, by its distance from a sensor's last value. The axis is straight within a unit of that
 * value and logarithmic beyond it, as a {@code Curve}'s tails are, so log odds run nearly straight along it. Two edges share a
 * position only if their distances differ by under 0.15% of a unit, or of the distance.
 *
 * <p>A value often stays exactly as it was, so the chance jumps there. Edges on different sides of it never share a position.
 */
final class Axis {
    /** The position of the last value itself. The next is that of an edge just above it. */
    static final int LAST_VALUE = (1 << 14) - 1;
    /** Above the position of every edge. */
    static final int NOWHERE = (1 << 15) - 1;

    private static final int STEPS_PER_DOUBLING = 512;
    private static final int MOST_STEPS = NOWHERE - LAST_VALUE - 2;
    private static final int FRACTION_BITS = 23;
    private static final int ONE = Float.floatToRawIntBits(1);

    private Axis() {}

    /** The position of an edge that is {@code change} above the last value. */
    static int position(double change, float perUnit) {
        // A float's bits are its logarithm with a bend at each power of two. Adding f (1 - f) / 3 smooths the bends.
        int logarithm = (Float.floatToRawIntBits(1 + Math.abs((float) change) * perUnit) - ONE) >> (FRACTION_BITS - 15);
        int fraction = logarithm & 0x7FFF;
        int steps = Math.min(MOST_STEPS, (logarithm + fraction * (0x8000 - fraction) / (3 * 0x8000) + 32) >> 6);
        // The side is as good as random, so it is chosen with no branch. The sign bit is set for a change above zero.
        int above = (int) (Double.doubleToRawLongBits(0.0 - change) >> 63);
        return LAST_VALUE + 1 + (steps ^ ~above);
    }

    /** How far the edge at a position is from the last value, either way, in units. */
    static double units(int position) {
        int steps = position > LAST_VALUE ? position - LAST_VALUE - 1 : LAST_VALUE - position;
        double fraction = 2 - Math.sqrt(4 - 3.0 * (steps % STEPS_PER_DOUBLING) / STEPS_PER_DOUBLING);
        return (1 + fraction) * (1L << (steps / STEPS_PER_DOUBLING)) - 1;
    }
}
