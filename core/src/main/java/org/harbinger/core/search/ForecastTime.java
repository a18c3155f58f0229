package org.harbinger.core.search;

import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;

/**
 * The two times of a search, in Unix milliseconds.
 *
 * @param nowMillis when it is made. The age of evidence is counted up to then.
 * @param atMillis the time that it asks about, which the forecasts are for
 */
public record ForecastTime(long nowMillis, long atMillis) {
    public ForecastTime {
        if (atMillis < nowMillis) {
            throw new IllegalArgumentException("a forecast for the past");
        }
    }

    public static ForecastTime now(long nowMillis) {
        return new ForecastTime(nowMillis, nowMillis);
    }

    /** A time that an app named. It never counts as the present, even if it has just passed, so nothing is verified for it. */
    public static ForecastTime later(long nowMillis, long atMillis) {
        return new ForecastTime(
                nowMillis, Math.clamp(atMillis, nowMillis + 1, nowMillis + LaterTime.LONGEST_LEAD_MILLIS));
    }

    public static ForecastTime of(Query query, long nowMillis) {
        return query.later() == null
                ? now(nowMillis)
                : later(nowMillis, query.later().resolve(nowMillis));
    }

    /** How far ahead it asks, to the nearest second. */
    public int leadSeconds() {
        return (int) ((atMillis - nowMillis + 500) / 1000);
    }

    /** A reading can verify a match only for the present. */
    public boolean isNow() {
        return atMillis == nowMillis;
    }
}
