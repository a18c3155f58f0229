package org.harbinger.core.search;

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

    /** How far ahead it asks, to the nearest second. */
    public int leadSeconds() {
        return (int) ((atMillis - nowMillis + 500) / 1000);
    }

    /** A reading can verify a match only for the present. */
    public boolean isNow() {
        return atMillis == nowMillis;
    }
}
