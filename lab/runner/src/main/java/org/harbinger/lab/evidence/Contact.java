package org.harbinger.lab.evidence;

import org.harbinger.field.gateway.Transmission;

/**
 * One transmission to a sensor.
 *
 * @param sensor its index in the {@link Roster}
 * @param value what the reply carried, or NaN if none came
 * @param answered whether that was a true reading
 */
public record Contact(long timeMillis, int gateway, int sensor, long seq, double value, boolean answered) {
    public static Contact of(Transmission row) {
        return new Contact(
                row.unixMillis(),
                row.gateway(),
                row.sensor(),
                row.seq(),
                row.value(),
                row.outcome().isAnswered());
    }
}
