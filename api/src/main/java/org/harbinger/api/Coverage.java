package org.harbinger.api;

/**
 * A source's word that it has missed nothing: it has listened to its sensors without a break since one time, and the cluster has
 * acknowledged all that it heard up to another. Only then is the silence of a sensor with a heartbeat evidence. Both are Unix times.
 *
 * @param loss the share of its sensors' messages that their own counters show to have been lost on the way to it
 * @param lagMillis how far behind it is even when all is well, as a feed is between two copies
 */
public record Coverage(long sinceMillis, long throughMillis, double loss, long lagMillis) {
    /** How often a source should state it. */
    public static final long PERIOD_MILLIS = 5_000;

    /** A source whose coverage ends longer ago than this, and its own {@code lagMillis}, is down or behind. */
    public static final long LONGEST_LAG_MILLIS = 30_000;

    public static final long LONGEST_STATED_LAG_MILLIS = 600_000;

    public Coverage {
        Refusal.require(sinceMillis > 0, "since", "must be after 1970");
        Refusal.require(sinceMillis <= throughMillis, "since", "must not be after through");
        Refusal.require(0 <= loss && loss <= 1, "loss", "must be from 0 to 1");
        Refusal.require(0 <= lagMillis && lagMillis <= LONGEST_STATED_LAG_MILLIS, "lag_s", "must be from 0 to 600");
    }

    public Coverage(long sinceMillis, long throughMillis) {
        this(sinceMillis, throughMillis, 0, 0);
    }

    public Coverage withLoss(double share) {
        return new Coverage(sinceMillis, throughMillis, share, lagMillis);
    }
}
