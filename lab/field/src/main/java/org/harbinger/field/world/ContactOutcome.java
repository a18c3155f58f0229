package org.harbinger.field.world;

import org.harbinger.field.scenario.Event;

/**
 * What came of one transmission to a sensor. Each costs the sensor a contact, whatever the outcome.
 *
 * @param value what the reply carries, or NaN if none arrives
 * @param delayMillis how long until the gateway has the reply, or gives up on one
 */
public record ContactOutcome(Outcome outcome, double value, int delayMillis) {
    /** What a faulty sensor sends in place of a value. */
    public static final double GARBLED_VALUE = -999;

    public enum Outcome {
        READING,
        /** A true value from a sensor whose own counter has restarted, so that it looks older than its last. */
        RESTARTED,
        /** A reply that carries {@link #GARBLED_VALUE}. */
        GARBLED,
        REQUEST_LOST,
        REPLY_LOST,
        /** The sensor is dead, or in a gap. */
        SILENT;

        private final String spelling = Event.spelling(this);

        /** As the contact log writes it. */
        public String spelling() {
            return spelling;
        }

        /** Whether the gateway gets the sensor's true value. */
        public boolean isAnswered() {
            return this == READING || this == RESTARTED;
        }
    }
}
