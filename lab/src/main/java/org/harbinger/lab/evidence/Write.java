package org.harbinger.lab.evidence;

/**
 * A change to the registry, made during a run. A sensor's writes never overlap.
 *
 * @param lat the sensor's new place; NaN if the write removes it
 * @param acknowledgedMillis {@link #NEVER} while the write is in flight, and for one that was given up
 */
public record Write(int sensor, double lat, double lon, int gateway, long beganMillis, long acknowledgedMillis) {
    public static final long NEVER = Long.MAX_VALUE;

    public boolean removes() {
        return Double.isNaN(lat);
    }

    public Write acknowledgedAt(long timeMillis) {
        return new Write(sensor, lat, lon, gateway, beganMillis, timeMillis);
    }
}
