/**
 * One sensor's forecast from its own readings. A {@code SensorModel} sums those up, and the {@code Predictor} turns it into a
 * {@code Curve} with the help of a {@code NeuralNet} that the kind shares. The {@code Fitter} makes both from a {@code History}.
 *
 * <p>Code outside {@code core.forecast} may use only {@code Fitter}, {@code History}, {@code Sampling}, {@code Habits} and
 * {@code LearningRules}.
 */
package org.harbinger.core.forecast.model;
