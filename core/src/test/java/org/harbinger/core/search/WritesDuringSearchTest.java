package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TileVersions;
import org.harbinger.core.table.TimeInterval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that falls between the stages of a search must show in all of a row, its forecast included. */
class WritesDuringSearchTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long TICK_MILLIS = 100_000_000;
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(TICK_MILLIS, 1, 0);
    private static final Query ALL = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);
    private static final int[] FLAGS = {
        SensorTable.FROZEN,
        SensorTable.MARKED_PAUSED,
        SensorTable.CHARGED,
        SensorTable.MARKED_OUT,
        SensorTable.ANSWERED_OUT,
        SensorTable.CUT_OFF,
        SensorTable.OUTDATED
    };

    private final SensorTable table = new SensorTable(0);
    private final Forecaster forecaster = new Forecaster(Kind.BIKE_DOCK, table);
    private final ServiceOdds odds = new ServiceOdds(table, forecaster, forecaster::lastValue);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSearchThatAWriteInterruptsAgreesWithOneThatFollowsIt(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ShardSearch search = new ShardSearch(table, odds);
        Scope scope = new Scope();
        add(70);

        for (int step = 0; step < 1_500; step++) {
            add(random.nextInt(6) / 5);
            search.scope(ALL, NOW_MILLIS, TIMESTAMP, scope);
            write(random);
            assertThat(describe(search.label(ALL, scope, TIMESTAMP))).isEqualTo(describe(list(search, ALL)));
        }
    }

    @Test
    void aReadingThatArrivesJustAfterItsRowWasCopiedShowsBesideItsOwnForecast() {
        add(1);
        store(0, NOW_MILLIS - 900);
        table.setMisses(0, EvidenceAge.SILENT_MISSES); // Only an unusual sensor's evidence is asked for.
        Odds interrupted = new Odds() {
            @Override
            public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
                odds.probabilities(slots, from, to, range, time, out);
            }

            // A search asks this right after it has copied the row.
            @Override
            public long lastReadMillis(int slot) {
                if (table.seq(slot) == 1) {
                    store(20, NOW_MILLIS - 100);
                    table.setMisses(0, 0);
                }
                return odds.lastReadMillis(slot);
            }

            @Override
            public boolean isStuck(int slot) {
                return false;
            }
        };
        ShardSearch search = new ShardSearch(table, interrupted);

        List<String> during = describe(list(search, ALL));

        assertThat(table.seq(0)).isEqualTo(2);
        assertThat(during).isEqualTo(describe(list(search, ALL)));
    }

    private void store(double value, long takenMillis) {
        forecaster.observe(0, value, takenMillis);
        table.setReading(0, value, table.seq(0) + 1, takenMillis, 0);
    }

    @Test
    void everyAgeIsTheOneThatTheEvidenceAndTheLeadersTickGive() {
        SplittableRandom random = new SplittableRandom(4);
        add(2_000);
        long[] expectedSeconds = new long[table.slots()];
        for (int slot = 0; slot < table.slots(); slot++) {
            long readMillis = NOW_MILLIS - someAge(random);
            long sentTick = random.nextBoolean() ? 0 : TICK_MILLIS - someAge(random);
            forecaster.learn(slot, 3, readMillis);
            table.setReading(slot, 3, 1, readMillis, sentTick);
            long ageMillis = EvidenceAge.ageMillis(readMillis, NOW_MILLIS, sentTick, TIMESTAMP);
            expectedSeconds[slot] = ageMillis == EvidenceAge.UNKNOWN_MILLIS ? Rows.NO_AGE : ageMillis / 1000;
        }

        Rows rows = list(new ShardSearch(table, odds), ALL);

        for (int row = 0; row < rows.size(); row++) {
            assertThat(rows.ageSeconds(row)).isEqualTo(expectedSeconds[table.slotOf(rows.id(row))]);
        }
    }

    @Test
    void aWriteCountsFromItsBeginningAndOnlyForItsOwnTile() {
        add(40);
        TileVersions versions = table.tileVersions();
        versions.beginWrite(39);
        long writes = versions.writes();
        assertThat(versions.anyWrittenSince(writes)).isTrue();
        assertThat(versions.mayBeWrittenSince(writes, 39)).isTrue();

        versions.endWrite(39);
        assertThat(versions.mayBeWrittenSince(writes, 39)).isTrue();
        assertThat(versions.mayBeWrittenSince(writes, 0)).isFalse();
        assertThat(versions.anyWrittenSince(versions.writes())).isFalse();
    }

    private void write(SplittableRandom random) {
        int slot = random.nextInt(random.nextBoolean() ? 30 : table.slots());
        long ageMillis = someAge(random);
        switch (random.nextInt(7)) {
            case 0 ->
                table.setReading(
                        slot, random.nextInt(9), table.seq(slot) + 1, NOW_MILLIS - ageMillis, TICK_MILLIS - ageMillis);
            case 1 -> forecaster.observe(slot, random.nextInt(9), NOW_MILLIS - ageMillis);
            case 2, 3 -> table.setFlag(slot, FLAGS[random.nextInt(FLAGS.length)], random.nextInt(4) == 0);
            case 4 -> table.setMisses(slot, Math.max(0, random.nextInt(-3, 3)));
            case 5 -> table.setFullAtMillis(slot, random.nextBoolean() ? 0 : 2 * TICK_MILLIS);
            default ->
                table.setOutOfServiceTime(slot, new TimeInterval(NOW_MILLIS - ageMillis, NOW_MILLIS - ageMillis));
        }
    }

    /** From a little in the future to hours ago, with as many of each order of magnitude. */
    private static long someAge(SplittableRandom random) {
        return (long) Math.pow(10, random.nextDouble(2, 7)) - (random.nextInt(8) == 0 ? 8_000 : 0);
    }

    private void add(int sensors) {
        for (int n = 0; n < sensors; n++) {
            forecaster.add(table.add(Sensor.of("d" + table.slots(), "bike-dock", "g", table.slots() * 1e-4, 0), 1));
        }
        table.publish();
    }

    private static Rows list(ShardSearch search, Query query) {
        Scope scope = new Scope();
        search.scope(query, NOW_MILLIS, TIMESTAMP, scope);
        return search.label(query, scope, TIMESTAMP);
    }

    private static List<String> describe(Rows rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> rows.id(row) + " " + rows.label(row) + " " + rows.ageSeconds(row) + " "
                        + rows.probability(row) + " " + rows.reading(row)
                        + (rows.label(row) == Label.UNCHECKED ? rows.reason(row) : ""))
                .toList();
    }
}
