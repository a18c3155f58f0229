package org.harbinger.api;

/**
 * A source's word that it has missed nothing: it has listened to its sensors without a break since one time, and the cluster has
 * acknowledged all that it heard up to another. Only then is the silence of a sensor with a heartbeat evidence. Both are Unix times.
 */
public record Coverage(long sinceMillis, long throughMillis) {
    /** How often a source should state it. */
    public static final long PERIOD_MILLIS = 5_000;

    /** A source whose coverage ends longer ago than this is down or behind. */
    public static final long LONGEST_LAG_MILLIS = 30_000;

    public Coverage {
        Refusal.require(sinceMillis > 0, "since", "must be after 1970");
        Refusal.require(sinceMillis <= throughMillis, "since", "must not be after through");
    }
}
