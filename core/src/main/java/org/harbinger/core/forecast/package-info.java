/**
 * Forecasts: the chance that a sensor's value is in a range at a given moment.
 *
 * <p>A {@code SensorModel} sums up one sensor's readings. The {@code Predictor} turns it into a {@code Curve} with the
 * help of a {@code NeuralNet} that the kind shares. The {@link org.harbinger.core.forecast.Fitter} makes both from
 * history. {@code Neighbours} adds what the sensors around it have shown since its last reading. The
 * {@link org.harbinger.core.forecast.Forecaster} keeps all this learning in a shard and serves queries.
 */
package org.harbinger.core.forecast;
