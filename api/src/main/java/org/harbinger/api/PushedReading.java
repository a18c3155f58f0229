package org.harbinger.api;

/**
 * What a sensor has sent by itself: a value, that it is out of service, or something that gives no value.
 *
 * @param value NaN if it is out of service, or has no value to give
 * @param takenAtMillis the Unix time at which it was measured. A repeat must give the same.
 * @param isBoolean whether the value, 1 or 0, stands for true or false. Only a kind with two states takes those.
 * @param asOfMillis a time at which its source still held it to be the sensor's newest, or 0. It is not the reading's date.
 * @param reopens whether it takes back any "out of service" that its source gave with an earlier {@code asOfMillis}
 * @param isUnknown whether the sensor said something at that time which gives no value, so that what it said before is no longer sure
 * @param takenUntilMillis 0 if its time is exact. Otherwise it was taken at some moment from {@code takenAtMillis} up to this.
 */
public record PushedReading(
        String id,
        double value,
        long takenAtMillis,
        boolean isBoolean,
        long asOfMillis,
        boolean reopens,
        boolean isUnknown,
        long takenUntilMillis) {
    /** Why a cluster with no gateways refuses a reading. It may be about to be restored, so a sender should keep the reading. */
    public static final String CLUSTER_IS_EMPTY = "no sensor has this id, since the cluster is empty";

    /** Why a time is refused. */
    public static final String IS_AHEAD =
            "is over 5 s in the future; check the clock and the time zone of whatever set it";

    /** Why a reading that may be from a sensor's former place is refused. */
    public static final String IS_BEFORE_MOVE =
            "taken_at is before the sensor's last move, by the servers' clocks; if it was taken since, check the clocks and send a new reading";

    public PushedReading {
        Names.requireId("id", id);
        Refusal.require(!Double.isInfinite(value), "value", "must be a number");
        Refusal.require(!isBoolean || value == 0 || value == 1, "value", "must be 0 or 1 for a boolean");
        Refusal.require(asOfMillis == 0 || asOfMillis >= takenAtMillis, "as_of", "must not be before taken_at");
        Refusal.require(!reopens || asOfMillis != 0, "as_of", "is required to reopen a sensor");
        Refusal.require(!isUnknown || Double.isNaN(value), "unknown", "cannot go with a value");
        Refusal.require(
                takenUntilMillis == 0 || takenUntilMillis >= takenAtMillis,
                "taken_until",
                "must not be before taken_at");
    }

    public PushedReading(
            String id, double value, long takenAtMillis, boolean isBoolean, long asOfMillis, boolean reopens) {
        this(id, value, takenAtMillis, isBoolean, asOfMillis, reopens, false, 0);
    }

    public PushedReading(String id, double value, long takenAtMillis, boolean isBoolean, long asOfMillis) {
        this(id, value, takenAtMillis, isBoolean, asOfMillis, false);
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

    /** Leaves the sensor unchecked until it gives a value that was taken at this time or later. */
    public static PushedReading unknown(String id, long takenAtMillis) {
        return new PushedReading(id, Double.NaN, takenAtMillis, false, 0, false, true, 0);
    }

    public static PushedReading reopened(String id, long asOfMillis) {
        return new PushedReading(id, Double.NaN, asOfMillis, false, asOfMillis, true);
    }

    public PushedReading asOf(long millis) {
        return new PushedReading(
                id,
                value,
                takenAtMillis,
                isBoolean,
                millis,
                reopens && (millis != 0 || Double.isNaN(value)),
                isUnknown,
                takenUntilMillis);
    }

    /** The same, for a source that knows only that it was taken by this time. */
    public PushedReading takenUntil(long millis) {
        return new PushedReading(id, value, takenAtMillis, isBoolean, asOfMillis, reopens, isUnknown, millis);
    }

    /** The same, from a source that held the sensor to be in service at its {@code asOfMillis} if it gives a value. */
    public PushedReading reopening() {
        return new PushedReading(
                id,
                value,
                takenAtMillis,
                isBoolean,
                asOfMillis,
                !isOutOfService() && !isUnknown,
                isUnknown,
                takenUntilMillis);
    }

    public boolean isOutOfService() {
        return Double.isNaN(value) && !reopens && !isUnknown;
    }
}
