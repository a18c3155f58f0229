package org.harbinger.field.world;

import org.harbinger.field.scenario.Scenario;

/**
 * Maps scenario time to Unix time by one offset. History must be stamped through the same timeline as the run. The
 * servers' week is then the city's week turned by a constant, just as in another time zone, and their profiles line up.
 *
 * <p>A real-time run picks its origin when it starts, at most {@link Scenario#WARM_UP_MILLIS} ahead so that no history
 * lies in the future. One that resumes on old data keeps the old origin: the city has lived on, and its traces wrap.
 *
 * @param originUnixMillis the Unix time at which measuring starts
 */
public record Timeline(long originUnixMillis) {
    /** Monday 4 January 2027, 00:00 UTC. */
    private static final long A_MONDAY_UNIX_MILLIS = 1_799_020_800_000L;

    /** For runs on a virtual clock: the city's local time is UTC. */
    public static Timeline virtual(Scenario scenario) {
        return new Timeline(A_MONDAY_UNIX_MILLIS + scenario.startOfWeekMillis());
    }

    public long unixMillis(long scenarioMillis) {
        return originUnixMillis + scenarioMillis;
    }

    public long scenarioMillis(long unixMillis) {
        return unixMillis - originUnixMillis;
    }
}
