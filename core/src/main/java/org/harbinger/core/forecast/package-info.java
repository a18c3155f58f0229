/**
 * Forecasts: the chance that a sensor's value is in a range at a given moment. The work has three parts, and each uses only those
 * before it.
 *
 * <ol>
 *   <li>{@code model} forecasts one sensor from its own readings, and fits models to history.
 *   <li>{@code neighbours} adds what the sensors around it have shown since its last reading.
 *   <li>This package keeps both for a shard, calibrates the chances and caches them. The {@link
 *       org.harbinger.core.forecast.Forecaster} is its door.
 * </ol>
 */
package org.harbinger.core.forecast;
