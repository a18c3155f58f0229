package org.harbinger.api;

/**
 * What a sensor is likely to read at the time asked about. In an answer that a client has read, a number that was not asked for is NaN.
 *
 * @param expected the mean, in which a continuous value's far tails are cut short; for two states, the chance of 1
 * @param low the value lies from this to {@code high} with a chance of at least {@link #COVERAGE}
 */
public record ValueEstimate(double expected, double low, double high) {
    public static final double COVERAGE = 0.9;
}
