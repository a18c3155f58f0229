package org.harbinger.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Sensor;
import org.jspecify.annotations.Nullable;

/**
 * A sensor as the index holds it.
 *
 * @param readsLeft how many contacts its budget allows right now
 * @param budgetPending whether it may still hold an arm that was made for a greater budget
 * @param misses how many contacts in a row it has left unanswered
 * @param stuck whether it has kept to one value far longer than its habits allow
 * @param answeredOutOfService whether it has said so itself since its last reading
 * @param model null unless it was asked for
 * @param modelOutdated whether that lacks a move which its neighbours have shown since its last reading
 * @param liabilities null if it has none
 * @param movedAt when it came to its place or kind from another; null if it never did
 * @param smallMoves null unless its place has changed by under 10 m since
 * @param order what a restore needs to put later readings in order with its last; null without {@code model}
 */
public record SensorState(
        @JsonUnwrapped Sensor sensor,
        long version,
        @Nullable LastReading reading,
        int readsLeft,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean budgetPending,
        int misses,
        boolean stuck,
        boolean answeredOutOfService,
        long modelVersion,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] model,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean modelOutdated,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Liabilities liabilities,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant movedAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SmallMoves smallMoves,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] order) {

    /**
     * Where a sensor was before moves that were too small to count, and when it made the last. They add up.
     *
     * @param via the latitude and longitude, in turn, of each place that it has had in between
     */
    public record SmallMoves(
            double fromLat,
            double fromLon,
            Instant lastAt,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Double> via) {
        public SmallMoves {
            via = via == null ? List.of() : List.copyOf(via);
        }

        /** With no place in between. */
        public SmallMoves(double fromLat, double fromLon, Instant lastAt) {
            this(fromLat, fromLon, lastAt, List.of());
        }
    }

    public record LastReading(double value, long seq, Instant takenAt) {}

    /**
     * Some sensors, and the cursor of the next page if there is one. A page before the last may be empty.
     *
     * @param complete false while a recovery or a restore is unfinished, or sensors are missing. Null from servers up to 0.3.0.
     */
    public record Page(
            List<SensorState> sensors,
            @Nullable String nextCursor,
            @Nullable Boolean complete) {
        /** One from a cluster that lacks no sensor. */
        public Page(List<SensorState> sensors, @Nullable String nextCursor) {
            this(sensors, nextCursor, true);
        }
    }
}
