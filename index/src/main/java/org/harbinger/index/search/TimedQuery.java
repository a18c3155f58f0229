package org.harbinger.index.search;

import java.util.List;
import java.util.OptionalLong;
import org.harbinger.api.AskedSensor;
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
    /** For a search by id. Its answer names a time only if all its sensors are asked about the same one. */
    static TimedQuery ofSensors(Query query, ServerClock clock) {
        if (query.sensors().stream().allMatch(sensor -> sensor.later() == null)) {
            return new TimedQuery(query, OptionalLong.empty());
        }
        long nowMillis = sureWallMillis(clock);
        List<AskedSensor> timed = query.sensors().stream()
                .map(sensor -> sensor.later() == null
                        ? sensor
                        : sensor.withLater(leadTo(sensor.later().resolve(nowMillis), nowMillis)))
                .toList();
        LaterTime first = query.sensors().getFirst().later();
        boolean shared = first != null && query.sensors().stream().allMatch(sensor -> first.equals(sensor.later()));
        return new TimedQuery(
                query.withSensors(timed),
                first != null && shared ? OptionalLong.of(first.resolve(nowMillis)) : OptionalLong.empty());
    }

    private static long sureWallMillis(ServerClock clock) {
        if (!clock.givesAges()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server is not sure of the time: try another");
        }
        return clock.wallMillis();
    }

    private static LaterTime leadTo(long atMillis, long nowMillis) {
        return new LaterTime(true, Math.clamp(atMillis - nowMillis, 0, LaterTime.LONGEST_LEAD_MILLIS));
    }

    /** A later page keeps the first page's time. Once that has passed, its forecasts are for now. */
    static TimedQuery of(Query query, ServerClock clock) {
        LaterTime later = query.later();
        if (later == null) {
            return new TimedQuery(query, OptionalLong.empty());
        }
        long nowMillis = sureWallMillis(clock);
        long atMillis = query.cursor() == null
                ? later.resolve(nowMillis)
                : Cursors.decode(query.cursor(), query).getForecastForMs();
        return new TimedQuery(query.withLater(leadTo(atMillis, nowMillis)), OptionalLong.of(atMillis));
    }
}
