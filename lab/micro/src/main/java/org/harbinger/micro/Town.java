package org.harbinger.micro;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ServiceOdds;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.LeaderTimestamp;
import org.harbinger.core.table.SensorTable;

/** One shard of bike docks that were each read in the last ten minutes. A circle of 2 km holds about 1,000. */
final class Town {
    static final long NOW_MILLIS = 1_799_050_000_000L;
    static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(1_000_000, 1, 0);

    private static final int SENSORS = 25_000;
    private static final Kind KIND = Kind.BIKE_DOCK;

    final ShardSearch search;
    final Scope scope = new Scope();
    private final SplittableRandom random = new SplittableRandom(1);
    private final double spread;

    /** With a {@code spread} of 0 every sensor is at one point. */
    Town(double spread) {
        this.spread = spread;
        SensorTable table = new SensorTable(SENSORS);
        Forecaster forecaster = new Forecaster(KIND, table);
        List<Sensor> sensors = IntStream.range(0, SENSORS)
                .mapToObj(_ -> Sensor.of("d" + random.nextLong(1L << 40) % 10_000_000, KIND.name(), "g", lat(), lon()))
                .sorted(Comparator.comparingLong(sensor -> Cells.of(sensor.lat(), sensor.lon())))
                .toList();
        for (Sensor sensor : sensors) {
            int slot = table.add(sensor, 1);
            forecaster.add(slot);
            int bikes = random.nextInt(16);
            long ageMillis = random.nextLong(600_000);
            for (int earlier = 8; earlier >= 0; earlier--) {
                forecaster.learn(slot, bikes, NOW_MILLIS - ageMillis - earlier * 600_000L);
            }
            table.setReading(
                    slot, bikes, random.nextInt(1, 5_000), NOW_MILLIS - ageMillis, TIMESTAMP.tickMillis() - ageMillis);
        }
        table.publish();
        search = new ShardSearch(table, new ServiceOdds(table, forecaster, forecaster::lastValue));
    }

    private double lat() {
        return Math.rint(51.5e6 + spread * random.nextDouble(160_000)) / 1e6;
    }

    private double lon() {
        return Math.rint(-0.1e6 + spread * random.nextDouble(230_000)) / 1e6;
    }

    Query nextQuery(Mode mode) {
        return Query.of(KIND.name(), new Area.Circle(lat(), lon(), 2_000), Range.atLeast(5), mode);
    }

    Rows rows(Query query) {
        search.scope(query, NOW_MILLIS, scope);
        return search.label(query, scope, TIMESTAMP);
    }
}
