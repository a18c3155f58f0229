package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.RowTile;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept tiles must never change an answer, and must stay within their cache's limit. */
class TilesTest {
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
    void aSearchOverKeptTilesAgreesWithOneThatKeepsNoneAfterEveryKindOfWrite(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ShardSearch keeping = new ShardSearch(table, odds);
        ShardSearch keepingNone = searchWith(new TileCache(0));
        add(30);
        for (int step = 0; step < 1_500; step++) {
            write(random);

            assertThat(describe(list(keeping, ALL))).isEqualTo(describe(list(keepingNone, ALL)));
        }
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
    void aSearchThatStallsWhileBuildingATileCannotHideALaterReading() {
        add(1);
        table.setReading(0, 1, 1, NOW_MILLIS, 0);
        List<Runnable> whileStalled = new ArrayList<>();
        ShardSearch search = new ShardSearch(table, new ShardSearch.Odds() {
            @Override
            public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {}

            @Override
            public long lastReadMillis(int slot) {
                return NOW_MILLIS;
            }

            @Override
            public boolean isStuck(int slot) {
                if (!whileStalled.isEmpty()) {
                    whileStalled.removeFirst().run();
                }
                return false;
            }
        });
        List<Long> seen = new ArrayList<>();
        whileStalled.add(() -> {
            table.setReading(0, 2, 2, NOW_MILLIS, 0);
            seen.add(list(search, ALL).seq(0));
        });

        list(search, ALL);
        seen.add(list(search, ALL).seq(0));

        assertThat(seen).containsExactly(2L, 2L);
    }

    @Test
    void aTileIsNeitherTrustedNorKeptDuringAWrite() {
        add(1);
        TileCache cache = new TileCache(1 << 20);
        ShardSearch search = searchWith(cache);
        list(search, ALL);

        table.tileVersions().beginWrite(0);
        list(search, ALL);
        assertThat(cache.built()).isEqualTo(1);

        table.tileVersions().endWrite(0);
        list(search, ALL);
        list(search, ALL);
        assertThat(cache.built()).isEqualTo(2);
    }

    @Test
    void onlyAWriteThatChangesTheTextMakesItBeSpeltAgain() {
        add(32);
        ShardSearch search = new ShardSearch(table, odds);
        RowTile first = list(search, ALL).tile(0);

        table.setFlag(3, SensorTable.CHARGED, true);
        assertThat(list(search, ALL).tile(0)).isSameAs(first);

        table.setReading(3, 1, 1, NOW_MILLIS, 0);
        assertThat(list(search, ALL).tile(0)).isNotSameAs(first);
    }

    @Test
    void theCacheCountsTextsAndEvictsTheTilesThatAreNotInUse() {
        add(3_200);
        TileCache cache = new TileCache(60_000);
        ShardSearch search = searchWith(cache);
        RowTile busy = list(search, tile(0)).tile(0);
        long bareBytes = cache.usedBytes();
        busy.keepText(new byte[4_000]);
        assertThat(cache.usedBytes()).isEqualTo(bareBytes + 4_000);

        for (int other = 1; other < 100; other++) {
            list(search, tile(other)).tile(0).keepText(new byte[4_000]);

            assertThat(cache.usedBytes()).isLessThanOrEqualTo(60_000);
            assertThat(list(search, tile(0)).tile(0)).isSameAs(busy);
        }
        assertThat(cache.usedBytes()).isGreaterThan(50_000);
    }

    private void write(SplittableRandom random) {
        int slot = random.nextInt(table.slots());
        long ageMillis = someAge(random);
        switch (random.nextInt(9)) {
            case 0 ->
                table.setReading(
                        slot, random.nextInt(9), table.seq(slot) + 1, NOW_MILLIS - ageMillis, TICK_MILLIS - ageMillis);
            case 1 -> forecaster.observe(slot, random.nextInt(9), NOW_MILLIS - ageMillis);
            case 2, 3 -> table.setFlag(slot, FLAGS[random.nextInt(FLAGS.length)], random.nextInt(4) == 0);
            case 4 -> table.setMisses(slot, Math.max(0, random.nextInt(-3, 3)));
            case 5 -> table.setFullAtMillis(slot, random.nextBoolean() ? 0 : 2 * TICK_MILLIS);
            case 6 -> table.setOutOfServiceTime(slot, new TimeInterval(NOW_MILLIS - ageMillis, NOW_MILLIS - ageMillis));
            case 7 -> add(random.nextInt(4) / 3);
            default -> {
                if (table.isLive(slot) && random.nextInt(10) == 0) {
                    table.remove(slot, table.change() + 1);
                }
            }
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

    private static Query tile(int number) {
        return ALL.withArea(new Area.Box(-1, (32 * number - 0.5) * 1e-4, 1, (32 * number + 31.5) * 1e-4));
    }

    private ShardSearch searchWith(TileCache cache) {
        ShardSearch search = new ShardSearch(table, odds);
        search.keepTilesIn(cache);
        return search;
    }

    private static Rows list(ShardSearch search, Query query) {
        Scope scope = new Scope();
        search.scope(query, NOW_MILLIS, TIMESTAMP, scope);
        return search.label(query, scope, TIMESTAMP);
    }

    private static List<String> describe(Rows rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> rows.id(row) + " " + rows.label(row) + " " + rows.ageSeconds(row) + " "
                        + rows.reading(row) + (rows.label(row) == Label.UNCHECKED ? rows.reason(row) : ""))
                .toList();
    }
}
