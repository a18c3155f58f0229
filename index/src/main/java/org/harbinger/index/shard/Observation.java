package org.harbinger.index.shard;

import org.harbinger.core.table.TimeInterval;

/**
 * One thing that a sensor has said, however it reached the shard: a value, or that it is out of service.
 *
 * @param value one that the sensor can have measured, or NaN if it is out of service
 * @param when it was made in this time, which a radio's unknown delay widens
 * @param dateMillis the date that it is stored with, which never makes it too young; {@link Long#MIN_VALUE} if its age is unknown
 * @param heardMillis a time that had surely come when it was applied, by which a date in the future is told
 */
public record Observation(Source source, double value, TimeInterval when, long dateMillis, long heardMillis) {
    /** The slowest radio that gateway.proto allows. */
    public static final long SLOWEST_RADIO_MILLIS = 10_000;

    /** Snapshots and backups hold the ordinals. */
    public enum Source {
        /** Several sources, or one whose own order is lost. Only times compare it with another. */
        MIXED,
        /** The sensor measured it because a probe asked. No other observation can verify. */
        MEASURED_ON_REQUEST,
        /** The sensor answered a probe with what it had stored. */
        STORED,
        /** An armed sensor sent it, because it had changed. */
        REPORTED,
        /** The sensor sent it by itself, with its own time. */
        PUSHED,
        /** It is the end of an uploaded history. */
        HISTORY,
        /** Only for a {@link NewestObservation}: the end of a history, where the sensor itself has said nothing. */
        ONLY_HISTORY;

        boolean isHistory() {
            return this == HISTORY || this == ONLY_HISTORY;
        }

        /** Whether it came through a gateway, under a sequence number. */
        boolean hasNumber() {
            return this == MEASURED_ON_REQUEST || this == STORED || this == REPORTED;
        }
    }

    public boolean isOutOfService() {
        return Double.isNaN(value);
    }
}
