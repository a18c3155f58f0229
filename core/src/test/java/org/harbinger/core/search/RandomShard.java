package org.harbinger.core.search;

import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.jspecify.annotations.Nullable;

/** A shard whose sensors are in every state that a search tells apart, with queries to match. */
final class RandomShard {
    static final long NOW_MILLIS = 1_800_000_000_000L;
    static final long TICK_MILLIS = 100_000_000;
    static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(TICK_MILLIS, 1, 0);
    static final Query ALL = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE);

    private static final int[] FLAGS = {
        SensorTable.FROZEN,
        SensorTable.MARKED_PAUSED,
        SensorTable.CHARGED,
        SensorTable.MARKED_OUT,
        SensorTable.ANSWERED_OUT,
        SensorTable.CUT_OFF,
        SensorTable.OUTDATED,
        SensorTable.PUSH_WAITING
    };
    private static final long[] EDGES_MILLIS = {0, 4_949, 5_000, 20_000, 60_000, 3_600_000};

    final SensorTable table = new SensorTable(0);
    final Forecaster forecaster = new Forecaster(Kind.BIKE_DOCK, table);
    final ServiceOdds odds = new ServiceOdds(table, forecaster, forecaster::lastValue);
    final ShardSearch search = new ShardSearch(table, odds);

    private final SplittableRandom random;

    /** Sensors of which nothing is known. */
    RandomShard(int sensors) {
        random = new SplittableRandom(0);
        add(sensors);
    }

    RandomShard(SplittableRandom random) {
        this.random = random;
        add(700);
        for (int slot = 0; slot < 650; slot++) {
            read(slot);
        }
        write(700);
    }

    private void add(int sensors) {
        for (int n = 0; n < sensors; n++) {
            String id = "d".repeat(1 + random.nextInt(20)) + table.slots();
            forecaster.add(
                    table.add(Sensor.of(id, "bike-dock", "g", table.slots() * 1e-5, random.nextDouble(1e-3)), 1));
        }
        table.publish();
    }

    Query someQuery(boolean top) {
        Area area = random.nextBoolean()
                ? Area.EVERYWHERE
                : new Area.Circle(random.nextDouble(7e-3), 0, random.nextDouble(600));
        int least = random.nextInt(8);
        Range range = random.nextBoolean() ? Range.atLeast(least) : new Range(least, least + random.nextInt(6));
        Query query = Query.of("bike-dock", area, range, top ? Mode.TOP : Mode.RELIABLE)
                .withWaitMillis(random.nextBoolean() ? 0 : 500)
                .withThresholds(
                        random.nextInt(8) == 0 ? 1 : random.nextDouble(0.6, 1),
                        random.nextInt(8) == 0 ? 0 : random.nextDouble(0.4));
        query = random.nextInt(4) == 0 ? query.withMaxAgeSeconds(random.nextBoolean() ? 60 : 3) : query;
        return random.nextInt(8) == 0 ? query.withProjection(Projection.USUAL.withFields(Field.EXPECTED)) : query;
    }

    @Nullable
    LeaderTimestamp someTimestamp() {
        return switch (random.nextInt(10)) {
            case 0 -> null;
            case 1 -> new LeaderTimestamp(TICK_MILLIS, TICK_MILLIS - someAge(), 0, random.nextInt(500));
            default -> TIMESTAMP;
        };
    }

    /** Finds and forecasts a scope. Writes come before that, and often after it too. */
    Scope searchAmidWrites(Query query, @Nullable LeaderTimestamp timestamp) {
        write(10);
        Scope scope = new Scope();
        scope.setTimeInDoubt(random.nextInt(12) == 0);
        scope.setDoubted(
                random.nextInt(8) == 0
                        ? slot -> slot % 7 == 0 ? new Doubts.Unsaved(DoubleList.of(), false) : null
                        : null);
        scope.noteRefusal(random.nextInt(table.slots()), Reason.GATEWAY_BUSY);
        ForecastTime time = new ForecastTime(NOW_MILLIS, NOW_MILLIS + (random.nextInt(8) == 0 ? 300_000 : 0));
        search.scope(query, time, timestamp, scope);
        write(Math.max(0, random.nextInt(-4, 6)));
        return scope;
    }

    private void write(int times) {
        for (int n = 0; n < times; n++) {
            int slot = random.nextInt(table.slots());
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> read(slot);
                case 3 -> forecaster.observe(slot, random.nextInt(12), NOW_MILLIS - someAge());
                case 4, 5 -> table.setFlag(slot, FLAGS[random.nextInt(FLAGS.length)], random.nextInt(3) == 0);
                case 6 -> table.setMisses(slot, Math.max(0, random.nextInt(-3, 4)));
                case 7 -> table.setFullAtMillis(slot, TICK_MILLIS + random.nextLong(1_000_000));
                case 8 -> table.setOutOfServiceTime(slot, TimeInterval.at(NOW_MILLIS - someAge()));
                default -> replace(slot);
            }
        }
    }

    private void replace(int slot) {
        if (random.nextInt(4) == 0 && table.isLive(slot)) {
            table.remove(slot, table.change() + 1);
            add(1);
        } else if (random.nextInt(4) == 0) {
            table.setEvidence(slot, table.evidenceMillis(slot), true);
        }
    }

    private void read(int slot) {
        long ageMillis = someAge();
        int value = random.nextInt(12);
        long tickAgeMillis = random.nextInt(4) == 0 ? someAge() : ageMillis;
        forecaster.observe(slot, value, NOW_MILLIS - ageMillis);
        table.setReading(
                slot,
                value,
                table.seq(slot) + 1,
                NOW_MILLIS - ageMillis,
                random.nextInt(4) == 0 ? 0 : TICK_MILLIS - tickAgeMillis);
    }

    /** From a little in the future to hours ago, and often within a millisecond of where a rule changes. */
    private long someAge() {
        return random.nextInt(4) == 0
                ? EDGES_MILLIS[random.nextInt(EDGES_MILLIS.length)] + random.nextInt(-1, 2)
                : (long) Math.pow(10, random.nextDouble(3, 7)) - (random.nextInt(8) == 0 ? 8_000 : 0);
    }

    static List<String> describe(Rows rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> rows.id(row) + " " + rows.label(row) + " " + rows.ageSeconds(row) + " "
                        + rows.probability(row) + " " + rows.reading(row) + " " + rows.lat(row) + " " + rows.lon(row)
                        + " " + rows.distanceMeters(row) + " " + rows.estimate(row) + " "
                        + (rows.label(row) == Label.UNCHECKED ? rows.reason(row) : "")
                        + (rows.label(row) == Label.VERIFIED_MATCH ? rows.verifiedUntilNanos(row) : ""))
                .toList();
    }
}
