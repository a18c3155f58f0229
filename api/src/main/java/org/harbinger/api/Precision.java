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
        if (!Float.isFinite(first - second)) {
            return false;
        }
        BigDecimal one = new BigDecimal(Float.toString(first)).stripTrailingZeros();
        BigDecimal other = new BigDecimal(Float.toString(second)).stripTrailingZeros();
        int decimals = Math.max(1, Math.min(one.scale(), other.scale()));
        return one.subtract(other).abs().compareTo(BigDecimal.valueOf(5, decimals + 1)) <= 0;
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
