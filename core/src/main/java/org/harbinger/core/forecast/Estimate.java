package org.harbinger.core.forecast;

/**
 * A sensor's {@link org.harbinger.api.ValueEstimate}, and the evidence that it rests on.
 *
 * @param evidenceMillis when its newest reading was taken, history included
 */
public record Estimate(double expected, double low, double high, long evidenceMillis) {}
