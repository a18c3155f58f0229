package org.harbinger.gateway;

import org.harbinger.api.PushedReading;

/** Takes what a device's replies say of the sensors that were not asked for. No method may block. */
public interface Siblings {
    void accept(PushedReading reading);

    /** Takes a value that a read of the sensor itself would make needless. Its reply has just come, after {@code tookNanos}. */
    default void offer(PushedReading reading, long tookNanos) {
        accept(reading);
    }

    /** A sensor is about to be read itself. */
    default void reading(String sensor) {}

    /** That read has ended. */
    default void read(String sensor, boolean gaveValue) {}
}
