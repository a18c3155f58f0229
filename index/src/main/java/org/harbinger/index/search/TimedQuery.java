package org.harbinger.index.search;

import java.util.OptionalLong;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.index.time.ServerClock;

/**
 * A query whose later time, if it has one, has been fixed by its coordinator.
 *
 * @param query as shards are asked it, with a lead in place of a date
 * @param forecastForMillis the Unix time that its answer names
 */
record TimedQuery(Query query, OptionalLong forecastForMillis) {
    /** A later page keeps the first page's time. Once that has passed, its forecasts are for now. */
    static TimedQuery of(Query query, ServerClock clock) {
        LaterTime later = query.later();
        if (later == null) {
            return new TimedQuery(query, OptionalLong.empty());
        }
        if (!clock.givesAges()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server is not sure of the time: try another");
        }
        long nowMillis = clock.wallMillis();
        long atMillis = query.cursor() == null
                ? later.resolve(nowMillis)
                : Cursors.decode(query.cursor(), query).getForecastForMs();
        long leadMillis = Math.clamp(atMillis - nowMillis, 0, LaterTime.LONGEST_LEAD_MILLIS);
        return new TimedQuery(query.withLater(new LaterTime(true, leadMillis)), OptionalLong.of(atMillis));
    }
}
