package org.harbinger.lab.evidence;

import org.harbinger.field.gateway.Transmission;

/**
 * One transmission to or from a sensor.
 *
 * @param sensor its index in the {@link Roster}
 * @param value what the reply or report carried, or NaN if none came
 * @param answered whether that was a true reading
 */
public record LoggedContact(
        long timeMillis, int gateway, int sensor, long seq, double value, boolean answered, Sort sort) {
    public enum Sort {
        PROBE,
        /** A probe that the sensor never heard, so that its earlier arm goes on. */
        UNHEARD_PROBE,
        /** An armed sensor's report, or a repeat of one. */
        REPORT,
        /** A reading that its sensor sent by itself. It is in no contact log, and has no number. */
        UPLINK
    }

    /** A probe. */
    public LoggedContact(long timeMillis, int gateway, int sensor, long seq, double value, boolean answered) {
        this(timeMillis, gateway, sensor, seq, value, answered, Sort.PROBE);
    }

    public static LoggedContact of(Transmission row) {
        Sort sort = row.outcome().isReport()
                ? Sort.REPORT
                : row.outcome().reachedSensor() ? Sort.PROBE : Sort.UNHEARD_PROBE;
        return new LoggedContact(
                row.unixMillis(),
                row.gateway(),
                row.sensor(),
                row.seq(),
                row.value(),
                row.outcome().isAnswered(),
                sort);
    }

    public boolean isReport() {
        return sort == Sort.REPORT;
    }
}
