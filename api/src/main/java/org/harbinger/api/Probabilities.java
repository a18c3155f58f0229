package org.harbinger.api;

/** Answers show a probability to four places, and its label goes by what is shown. */
public final class Probabilities {
    /** In a double that was made from a float, this bit is half of the float's last place. */
    private static final long HALF_A_FLOAT_STEP = 1L << 28;

    private Probabilities() {}

    /** Rounds down to four places. The float nearest a decimal counts as that decimal, though 0.9f is a little under 0.9. */
    public static int tenThousandths(float probability) {
        return (int) (Double.longBitsToDouble(Double.doubleToRawLongBits(probability) | HALF_A_FLOAT_STEP) * 1e4);
    }

    /** The least probability that is shown as at least a threshold. */
    static float leastShownAs(double threshold) {
        double nearest = Math.rint(threshold * 1e4);
        return (float) ((nearest / 1e4 < threshold ? nearest + 1 : nearest) / 1e4);
    }
}
