package org.harbinger.lab.evidence;

/**
 * A change to the registry, made during a run. A sensor's writes never overlap.
 *
 * @param lat the sensor's place after the write, like {@code lon} and {@code gateway}
 * @param acknowledgedMillis {@link #NEVER} while the write is in flight, and for one that was given up
 */
public record Write(
        Action action, int sensor, double lat, double lon, int gateway, long beganMillis, long acknowledgedMillis) {
    public static final long NEVER = Long.MAX_VALUE;

    /** What a write does. The order is stored, so add at the end. */
    public enum Action {
        PUT,
        REMOVE,
        UPLOAD_MODEL,
        /** A put that marks its sensor as out of service. */
        PUT_OUT_OF_SERVICE
    }

    public boolean removes() {
        return action == Action.REMOVE;
    }

    boolean marksOut() {
        return action == Action.PUT_OUT_OF_SERVICE;
    }

    public Write acknowledgedAt(long timeMillis) {
        return new Write(action, sensor, lat, lon, gateway, beganMillis, timeMillis);
    }
}
