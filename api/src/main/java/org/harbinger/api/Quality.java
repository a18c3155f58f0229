package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/**
 * How right one kind's answers are, by the estimate that the planner steers by. Silent sensors are left out. A figure is
 * null if nothing is known of it.
 *
 * @param recent the last ten minutes or so
 * @param ages of the readings that recent answers rested on
 * @param warning how the kind misses its aim, or null if it does not
 */
public record Quality(
        String kind,
        long sensors,
        Window day,
        Window recent,
        @Nullable Ages ages,
        @Nullable Double contactsPerSensorHour,
        @Nullable String warning) {

    /**
     * Errors as fractions, beside those of a poller at {@code quality_poll_s}.
     *
     * @param calibrationError the gap between stated and observed match rates, averaged over tenths of stated chance
     * @param surprise readings that contradicted their forecast, over how many should have: near 1 for honest forecasts
     */
    public record Window(
            long seconds,
            long queries,
            @Nullable Double missed,
            @Nullable Double wrong,
            @Nullable Double pollerMissed,
            @Nullable Double pollerWrong,
            @Nullable Double unchecked,
            @Nullable Double calibrationError,
            @Nullable Double surprise) {}

    /** Percentiles, in seconds. */
    public record Ages(long p50, long p90, long p99) {}
}
