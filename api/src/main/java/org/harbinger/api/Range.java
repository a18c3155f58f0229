package org.harbinger.api;

/**
 * The values that match, both ends included. An open end is infinite, and a strict bound is the next double, so
 * "under 12" is {@code atMost(Math.nextDown(12.0))}.
 */
public record Range(double min, double max) {
    /** Takes in every value. */
    public static final Range UNBOUNDED = new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    public Range {
        Refusal.require(min <= max, "range", "is empty: its lower bound is above its upper bound");
    }

    public static Range atLeast(double min) {
        return new Range(min, Double.POSITIVE_INFINITY);
    }

    public static Range atMost(double max) {
        return new Range(Double.NEGATIVE_INFINITY, max);
    }

    /** False for NaN. */
    public boolean contains(double value) {
        return min <= value && value <= max;
    }
}
