package org.harbinger.api;

import java.time.Duration;
import java.time.Instant;

/**
 * The time that a search or an estimate asks about, up to an hour ahead. Make one with {@link #in} or {@link #at}.
 *
 * @param isRelative whether {@code millis} counts from when a server gets the request. Otherwise it is Unix time.
 */
public record LaterTime(boolean isRelative, long millis) {
    public static final long LONGEST_LEAD_MILLIS = 3_600_000;
    /** An app's clock may be this far from the servers'. */
    public static final long SKEW_MILLIS = 5_000;

    public LaterTime {
        Refusal.require(
                !isRelative || (millis >= 0 && millis <= LONGEST_LEAD_MILLIS), "in_s", "must be from 0 to 3600");
    }

    public static LaterTime in(Duration lead) {
        return new LaterTime(true, lead.toMillis());
    }

    public static LaterTime at(Instant time) {
        return new LaterTime(false, time.toEpochMilli());
    }

    /** Its Unix time, for a request that arrives at {@code nowMillis}. Refuses one that is past, or over an hour ahead. */
    public long resolve(long nowMillis) {
        if (isRelative) {
            return nowMillis + millis;
        }
        if (millis < nowMillis - SKEW_MILLIS || millis > nowMillis + LONGEST_LEAD_MILLIS + SKEW_MILLIS) {
            throw Refusal.invalid("at", "must lie in the next hour; it is now " + Instant.ofEpochMilli(nowMillis));
        }
        return millis;
    }
}
