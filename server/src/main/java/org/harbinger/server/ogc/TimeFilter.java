package org.harbinger.server.ogc;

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

    /** The earliest time that it takes in and that has a forecast. Empty if it lies in the past, or over an hour ahead. */
    Optional<LaterTime> earliestForecast(long nowMillis) {
        if (toMillis < nowMillis - LaterTime.SKEW_MILLIS || fromMillis > nowMillis + LaterTime.LONGEST_LEAD_MILLIS) {
            return Optional.empty();
        }
        return Optional.of(fromMillis <= nowMillis ? FeatureSearch.NOW : new LaterTime(false, fromMillis));
    }
}
