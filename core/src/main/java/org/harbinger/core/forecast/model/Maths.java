package org.harbinger.core.forecast.model;

/**
 * Single-precision functions built from arithmetic alone. Replicas learn the same weights only if these give the same
 * bits on every machine, which {@link Math#exp} does not promise, and a fit calls them too often for StrictMath.
 */
public final class Maths {
    private static final float LN_2 = (float) StrictMath.log(2);

    /** Values and changes are summed as floats, so a larger one counts as this. */
    static final float HUGE = 1e18f;

    private Maths() {}

    /** Within a relative 1e-5, for an argument that is first limited to 80 either way. */
    public static float exp(float x) {
        float limited = limit(x, 80);
        int twos = (int) (limited * (1 / LN_2) + 128.5f) - 128;
        float r = limited - twos * LN_2;
        float series = 1 + r * (1 + r * (1f / 2 + r * (1f / 6 + r * (1f / 24 + r * (1f / 120 + r * (1f / 720))))));
        return series * Float.intBitsToFloat((twos + 127) << 23);
    }

    /** Within 1e-5 for a positive argument. Zero gives about -88, not infinity. */
    public static float log(float x) {
        int bits = Float.floatToRawIntBits(x);
        int twos = (bits - 0x3F35_04F3) >> 23; // Leaves a factor between the square roots of 1/2 and 2.
        float factor = Float.intBitsToFloat(bits - (twos << 23));
        float r = (factor - 1) / (factor + 1);
        float r2 = r * r;
        return twos * LN_2 + 2 * r * (1 + r2 * (1f / 3 + r2 * (1f / 5 + r2 * (1f / 7))));
    }

    public static float sqrt(float x) {
        return (float) Math.sqrt(x);
    }

    public static float sigmoid(float x) {
        return 1 / (1 + exp(-x));
    }

    public static float square(float x) {
        return x * x;
    }

    static float logit(float p) {
        return log((p + 1e-5f) / (1 - p + 1e-5f));
    }

    /** Close to {@code x} near zero, and logarithmic far from it. */
    public static float squash(float x) {
        return Math.copySign(log(1 + Math.abs(x)), x);
    }

    public static float limit(float x, float most) {
        return x > most ? most : x < -most ? -most : x;
    }

    public static float narrow(double x) {
        return (float) Math.clamp(x, -HUGE, HUGE);
    }

    /** The upper half of a float, rounded: its whole range, to about three digits. */
    static short shorten(float x) {
        return (short) ((Float.floatToRawIntBits(x) + 0x8000) >> 16);
    }

    static float widen(short x) {
        return Float.intBitsToFloat(x << 16);
    }
}
