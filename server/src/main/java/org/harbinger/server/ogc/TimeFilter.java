package org.harbinger.server.ogc;

import java.time.Instant;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Parameters;

/** The {@code datetime} parameter, which selects by the time of the last reading: an instant, or an interval that may be open at one end. Both ends are Unix times, and included. */
record TimeFilter(long fromMillis, long toMillis) {
    static final String PARAMETER = "datetime";

    static TimeFilter parse(String text) {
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

    boolean holdsLastReadingOf(Feature feature) {
        String taken = feature.properties().lastTakenAt();
        if (taken == null) {
            return false;
        }
        long millis = Instant.parse(taken).toEpochMilli();
        return fromMillis <= millis && millis <= toMillis;
    }
}
