package org.harbinger.api;

/** A value that a sensor reported. A later contact with the same sensor always has a higher {@code seq}. */
public record Reading(double value, long seq, long takenAtMillis) {
    /** How long after it was taken a reading still verifies a match. */
    public static final long VERIFIED_NANOS = 5_000_000_000L;
}
