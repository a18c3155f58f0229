package org.harbinger.api;

/**
 * What a sensor has sent by itself: a value, or that it is out of service.
 *
 * @param value NaN if it is out of service
 * @param takenAtMillis the Unix time at which it was measured. A repeat must give the same.
 * @param isBoolean whether the value, 1 or 0, stands for true or false. Only a kind with two states takes those.
 * @param asOfMillis a time at which its source still held it to be the sensor's newest, or 0. It is not the reading's date.
 */
public record PushedReading(String id, double value, long takenAtMillis, boolean isBoolean, long asOfMillis) {
    /** Why a cluster with no gateways refuses a reading. It may be about to be restored, so a sender should keep the reading. */
    public static final String CLUSTER_IS_EMPTY = "no sensor has this id, since the cluster is empty";

    public PushedReading {
        Names.requireId("id", id);
        Refusal.require(!Double.isInfinite(value), "value", "must be a number");
        Refusal.require(!isBoolean || value == 0 || value == 1, "value", "must be 0 or 1 for a boolean");
        Refusal.require(asOfMillis == 0 || asOfMillis >= takenAtMillis, "as_of", "must not be before taken_at");
    }

    public PushedReading(String id, double value, long takenAtMillis, boolean isBoolean) {
        this(id, value, takenAtMillis, isBoolean, 0);
    }

    public PushedReading(String id, double value, long takenAtMillis) {
        this(id, value, takenAtMillis, false);
    }

    /** Refuses NaN, which is more likely a failed measurement than a statement about service. */
    public static PushedReading of(String id, double value, long takenAtMillis) {
        Refusal.require(!Double.isNaN(value), "value", "must be a number");
        return new PushedReading(id, value, takenAtMillis);
    }

    public static PushedReading outOfService(String id, long takenAtMillis) {
        return new PushedReading(id, Double.NaN, takenAtMillis);
    }

    public PushedReading asOf(long millis) {
        return new PushedReading(id, value, takenAtMillis, isBoolean, millis);
    }

    public boolean isOutOfService() {
        return Double.isNaN(value);
    }
}
