package org.harbinger.core.forecast;

import org.harbinger.core.search.ForecastTime;

/** The leads, from one up to another, that one {@link ChanceCache} serves. A cached line spans them all, for as long as it lives. */
record Horizon(int fromSeconds, int toSeconds) {
    static final Horizon PRESENT = new Horizon(0, 0);

    private static final int NARROWEST_SECONDS = 120;

    /** The horizon for chances. A forecast bends less the further ahead it is, so each is as wide as all those before it. */
    static Horizon of(ForecastTime time) {
        int from = NARROWEST_SECONDS * Integer.highestOneBit(stepsAhead(time));
        return time.leadSeconds() == 0 ? PRESENT : new Horizon(from, Math.max(NARROWEST_SECONDS, 2 * from));
    }

    /** The horizon for estimates. A mean adds up the errors of many lines, so those must be shorter. */
    static Horizon narrowest(ForecastTime time) {
        int from = NARROWEST_SECONDS * stepsAhead(time);
        return time.leadSeconds() == 0 ? PRESENT : new Horizon(from, from + NARROWEST_SECONDS);
    }

    private static int stepsAhead(ForecastTime time) {
        return (int) ((time.atMillis() - time.nowMillis()) / (1000L * NARROWEST_SECONDS));
    }

    boolean isPresent() {
        return toSeconds == 0;
    }

    int widthSeconds() {
        return toSeconds - fromSeconds;
    }

    /** How many seconds along a line that was made this second the time asked about lies. */
    int offsetSeconds(ForecastTime time) {
        long leadSeconds = Math.floorDiv(time.atMillis(), 1000) - Math.floorDiv(time.nowMillis(), 1000);
        return isPresent() ? 0 : (int) leadSeconds - fromSeconds;
    }
}
