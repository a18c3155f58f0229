package org.harbinger.field.gateway;

import org.harbinger.field.world.ContactOutcome;

/**
 * One row of the contact log. Gateways and sensors go by their numbers in the city.
 *
 * @param unixMillis when the request left; the reading is no older
 * @param seq the number that the probe carried
 * @param value what the reply carried, or NaN if none arrived
 */
public record Transmission(
        long unixMillis, int gateway, int sensor, ContactOutcome.Outcome outcome, long seq, double value) {}
