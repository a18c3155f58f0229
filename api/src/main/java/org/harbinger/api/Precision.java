package org.harbinger.api;

import java.math.BigDecimal;

/** Values and the edges of ranges are all doubles, each the nearest to the decimal that a person would write. */
public final class Precision {
    /** No instrument has this many digits, and nearly every widened float has more. */
    private static final int MOST_DIGITS = 12;

    /** Every decimal of this many digits survives being a float. */
    private static final int FLOAT_DIGITS = 6;

    private Precision() {}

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
