package org.harbinger.lab.baseline;

import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;

/**
 * Holds a baseline to {@code max_age_s} as cheaply as the rule allows. A sensor whose last reading is too old is read if
 * it is in steady demand, which is to be needed twice within that age by queries with an area. Otherwise it is unchecked.
 */
final class AgeLimit {
    private final Reader reader;
    private final long kindsMillis;
    private final long[] neededAtMillis;

    AgeLimit(Reader reader) {
        this.reader = reader;
        kindsMillis = reader.world().kind().maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS) * 1000L;
        neededAtMillis = new long[reader.sensors()];
    }

    long kindsMillis() {
        return kindsMillis;
    }

    /** A reading from this time or before is too old for the query. */
    long expiredMillis(Query query) {
        Integer seconds = query.maxAgeSeconds();
        return reader.world().nowMillis() - (seconds == null ? kindsMillis : seconds * 1000L);
    }

    /** A stricter age than the kind's buys no read, which only saves the baseline contacts. */
    void readFor(Rule.Need need) {
        if (need.query().area() instanceof Area.Everywhere
                && need.query().sensors().isEmpty()) {
            return;
        }
        long nowMillis = reader.world().nowMillis();
        long expiredMillis = nowMillis - kindsMillis;
        for (int i = 0; i < need.sensors().size(); i++) {
            int sensor = need.sensors().getInt(i);
            if (reader.isExpired(sensor, expiredMillis) && neededAtMillis[sensor] > expiredMillis) {
                reader.readPaced(sensor);
            }
            neededAtMillis[sensor] = nowMillis;
        }
    }
}
