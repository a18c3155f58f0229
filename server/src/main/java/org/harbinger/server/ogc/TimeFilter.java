package org.harbinger.server.ogc;

import java.time.Instant;
import java.util.Optional;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Parameters;
import org.jspecify.annotations.Nullable;

/** The {@code datetime} parameter: an instant, or an interval that may be open at one end. Both ends are Unix times, and included. */
record TimeFilter(long fromMillis, long toMillis) {
    static final String PARAMETER = "datetime";

    /** Null stands for any time. */
    static TimeFilter parse(@Nullable String text) {
        if (text == null) {
            return new TimeFilter(Long.MIN_VALUE, Long.MAX_VALUE);
        }
        String[] ends = text.split("/", 2);
        if (ends.length == 1) {
            long instant = Parameters.parseUnixMillis(PARAMETER, text);
            return new TimeFilter(instant, instant);
        }
        TimeFilter interval = new TimeFilter(end(ends[0], Long.MIN_VALUE), end(ends[1], Long.MAX_VALUE));
        Refusal.require(interval.fromMillis <= interval.toMillis, PARAMETER, "ends before it begins");
        return interval;
    }

    private static long end(String text, long open) {
        return text.isEmpty() || text.equals("..") ? open : Parameters.parseUnixMillis(PARAMETER, text);
    }

    /** A time that has passed has no forecast, so it is about last readings. GIS tools send a filter on that column this way. */
    boolean namesPastTime(long nowMillis) {
        return (fromMillis == Long.MIN_VALUE ? toMillis : fromMillis) < nowMillis - LaterTime.SKEW_MILLIS;
    }

    boolean holdsLastReadingOf(Feature feature) {
        String taken = feature.properties().lastTakenAt();
        if (taken == null) {
            return false;
        }
        long millis = Instant.parse(taken).toEpochMilli();
        return fromMillis <= millis && millis <= toMillis;
    }

    /** The earliest time that it takes in, unless it {@link #namesPastTime}. Empty if that is over an hour ahead. */
    Optional<LaterTime> earliestForecast(long nowMillis) {
        if (fromMillis > nowMillis + LaterTime.LONGEST_LEAD_MILLIS) {
            return Optional.empty();
        }
        return Optional.of(fromMillis <= nowMillis ? FeatureSearch.NOW : new LaterTime(false, fromMillis));
    }
}
