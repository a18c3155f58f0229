package org.harbinger.api;

import java.math.BigDecimal;

/** Values and the edges of ranges are all doubles, each the nearest to the decimal that a person would write. */
public final class Precision {
    /** No instrument has this many digits, and nearly every widened float has more. */
    private static final int MOST_DIGITS = 12;

    /** Every decimal of this many digits survives being a float. */
    private static final int FLOAT_DIGITS = 6;

    private Precision() {}

    /** Whether one may be the other with fewer decimals. One decimal is the least, so counts that differ never pass. */
    public static boolean mayDifferByRounding(float first, float second) {
        return Float.isFinite(first - second)
                && agreeTo(Math.max(1, Math.min(decimals(first), decimals(second))), first, second);
    }

    /** Whether the first may be the second with fewer decimals, or with none. */
    public static boolean mayBeRoundedFrom(float coarse, float fine) {
        return Float.isFinite(coarse - fine)
                && decimals(coarse) < decimals(fine)
                && agreeTo(decimals(coarse), coarse, fine);
    }

    private static int decimals(float value) {
        return Math.max(0, written(value).stripTrailingZeros().scale());
    }

    private static boolean agreeTo(int decimals, float first, float second) {
        return written(first).subtract(written(second)).abs().compareTo(BigDecimal.valueOf(5, decimals + 1)) <= 0;
    }

    private static BigDecimal written(float value) {
        return new BigDecimal(Float.toString(value));
    }

    /**
     * Undoes the widening of a float, which turns a device's 35.4 into 35.400001525878906 and so puts it above an edge at
     * 35.4. Any other value is returned as it is.
     */
    public static double asWritten(double value) {
        float narrow = (float) value;
        if (narrow != value || value == Math.rint(value)) {
            return value;
        }
        BigDecimal written = new BigDecimal(Float.toString(narrow));
        boolean widened = written.precision() <= FLOAT_DIGITS || new BigDecimal(value).precision() > MOST_DIGITS;
        return widened ? written.doubleValue() : value;
    }
}
