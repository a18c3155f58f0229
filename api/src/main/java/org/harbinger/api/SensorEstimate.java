package org.harbinger.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What one sensor probably reads now or at a later time, by its forecast. The numbers are null if nothing has been read or imported.
 *
 * @param expected for two states, the chance of 1
 * @param low the value lies from this to {@code high} with a chance of at least {@code coverage}
 * @param ageSeconds of its newest reading, history included
 * @param probability that it matches the range asked about, if one was
 * @param doubt why a search would not go by this forecast; null if it would
 * @param forecastFor the later time that was asked about, or null
 * @param silence whether its silence is evidence now, or why not; null unless it has a heartbeat
 * @param messageLoss the share of its messages that are taken to be lost; null unless it has a heartbeat
 */
public record SensorEstimate(
        String id,
        String kind,
        String unit,
        @Nullable Double expected,
        @Nullable Double low,
        @Nullable Double high,
        double coverage,
        @Nullable Long ageSeconds,
        @Nullable Double probability,
        @Nullable Doubt doubt,
        @Nullable Instant forecastFor,
        @Nullable Silence silence,
        @Nullable Double messageLoss) {

    /** One of a sensor with no heartbeat. */
    public SensorEstimate(
            String id,
            String kind,
            String unit,
            @Nullable Double expected,
            @Nullable Double low,
            @Nullable Double high,
            double coverage,
            @Nullable Long ageSeconds,
            @Nullable Double probability,
            @Nullable Doubt doubt,
            @Nullable Instant forecastFor) {
        this(id, kind, unit, expected, low, high, coverage, ageSeconds, probability, doubt, forecastFor, null, null);
    }

    /** Where several hold, the first is given. */
    public enum Silence {
        /** The source of its last push has stated no {@link Coverage} that reaches up to the present, or has long brought no message. */
        SOURCE_UNHEARD,
        /** Messages may have gone unheard since its last push. */
        AWAITS_PUSH,
        HEARTBEAT_OVERDUE,
        COUNTS
    }

    /** Where several hold, the first is given. */
    public enum Doubt {
        OUT_OF_SERVICE,
        NO_EVIDENCE,
        SILENT,
        STUCK,
        /** Older than its kind's {@code max_age_s}. */
        OLD_EVIDENCE
    }
}
