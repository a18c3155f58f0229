package org.harbinger.lab.evidence;

import org.harbinger.field.gateway.Transmission;

/**
 * One probe of a sensor. It may also stand for a reading that a sensor sent by itself, which has no gateway and no number.
 *
 * @param sensor its index in the {@link Roster}
 * @param value what the reply carried, or NaN if none came
 * @param answered whether that was a true reading
 */
public record LoggedContact(long timeMillis, int gateway, int sensor, long seq, double value, boolean answered) {
    public static LoggedContact of(Transmission row) {
        return new LoggedContact(
                row.unixMillis(),
                row.gateway(),
                row.sensor(),
                row.seq(),
                row.value(),
                row.outcome().isAnswered());
    }
}
