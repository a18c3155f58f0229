package org.harbinger.api;

import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * One thing that a sensor said, as the feed of readings gives it.
 *
 * @param seq the number that answers show it under. Empty if it never was the sensor's reading.
 * @param takenAtMillis in Unix time
 * @param value empty if the sensor gave no usable one, as when it is out of service
 * @param status how the sensor stood once this was saved
 * @param late whether something later was already known, so that this is not the sensor's present value
 * @param corrects whether it takes the place of an earlier line with the same {@code takenAtMillis}
 */
public record FeedReading(
        String id,
        String kind,
        OptionalLong seq,
        long takenAtMillis,
        OptionalDouble value,
        Source source,
        Status status,
        boolean late,
        boolean corrects) {
    /** Servers store the ordinals. */
    public enum Source {
        /** The sensor measured it because Harbinger asked. */
        READ,
        /** The sensor answered a read with a sample that it had stored. */
        STORED,
        /** The sensor sent it by itself. */
        PUSH
    }

    /** Servers store the ordinals. */
    public enum Status {
        OK,
        OUT_OF_SERVICE,
        /** Its newest statement is unusable, or two that differ may each be the newest. Searches leave it unchecked. */
        IN_DOUBT
    }
}
