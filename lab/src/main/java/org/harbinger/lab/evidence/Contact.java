package org.harbinger.lab.evidence;

/**
 * One transmission to a sensor.
 *
 * @param sensor its index in the {@link Roster}
 * @param value what the sensor read, or NaN if the request never reached it
 * @param answered whether a usable reply reached the gateway
 */
public record Contact(long timeMillis, int gateway, int sensor, long seq, double value, boolean answered) {}
