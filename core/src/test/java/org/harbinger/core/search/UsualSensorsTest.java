package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loop for usual sensors must say just what {@link Verdicts} would. */
class UsualSensorsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rowsAndCountsAreThoseOfJudgingEachSensorAlone(long seed) {
        RandomShard shard = new RandomShard(new SplittableRandom(seed));
        int usual = 0;
        for (int step = 0; step < 150; step++) {
            Query query = shard.someQuery(false);
            LeaderTimestamp timestamp = shard.someTimestamp();
            Scope scope = shard.searchAmidWrites(query, timestamp);

            Rows rows = shard.search.label(query, scope, timestamp);

            Labeller labeller = new Labeller(
                    new Forecasts(shard.table, shard.odds), shard.search.evidence(), query, scope, timestamp);
            UsualSensors shortCut =
                    new UsualSensors(shard.search.evidence().limitMillis(query), query, scope, timestamp);
            Rows alone = new Rows(0);
            for (int i = 0; i < scope.size(); i++) {
                labeller.verdicts.judge(i);
                labeller.addJudged(i, alone);
                int label = shortCut.labelOrdinal(shard.table.lines(), scope.slots[i], scope.probabilities[i]);
                usual += label == UsualSensors.UNUSUAL ? 0 : 1;
            }
            assertThat(RandomShard.describe(rows)).isEqualTo(RandomShard.describe(alone));
            assertThat(shard.search.count(query, scope, timestamp, Long.MIN_VALUE / 2))
                    .isEqualTo(alone.counts());
        }
        assertThat(usual).isGreaterThan(5_000);
    }

    @Test
    void thePlannersFirstLookMissesNoOldEvidence() {
        RandomShard shard = new RandomShard(new SplittableRandom(4));
        EvidenceAge evidence = shard.search.evidence();
        int[] slots = IntStream.range(0, shard.table.slots()).toArray();
        int passedOver = 0;
        for (int slot : slots) {
            boolean suspect = evidence.mayBeOlder(slots, slot, slot + 1, 600_000, RandomShard.NOW_MILLIS, 0) == 1;
            assertThat(suspect || evidence.ageMillis(slot, RandomShard.NOW_MILLIS) <= 600_000)
                    .isTrue();
            passedOver += suspect ? 0 : 1;
        }
        assertThat(passedOver).isGreaterThan(slots.length / 4);
    }

    @ParameterizedTest
    @ValueSource(longs = {60_000, 4_000})
    void aSearchNeverShowsHalfOfAReading(long ageMillis) throws InterruptedException {
        RandomShard shard = new RandomShard(1);
        SensorTable table = shard.table;
        long takenMillis = RandomShard.NOW_MILLIS - ageMillis;
        long sentTick = RandomShard.TICK_MILLIS - ageMillis;
        shard.forecaster.observe(0, 9, takenMillis);
        table.setReading(0, 1, 1, takenMillis + 1, sentTick + 1);
        ShardSearch search = new ShardSearch(table, new SureOdds(table));
        Thread writer = Thread.ofPlatform().start(() -> {
            for (long n = 2; n < 1_000_000; n++) {
                table.setReading(0, (double) n, n, takenMillis + n % 1_000, sentTick + n % 1_000);
                for (long pause = n % 16; pause > 0; pause--) {
                    Thread.onSpinWait();
                }
            }
        });
        Scope scope = new Scope();
        int torn = 0;
        while (writer.isAlive()) {
            search.scope(RandomShard.ALL, RandomShard.NOW_MILLIS, scope);
            Rows rows = search.label(RandomShard.ALL, scope, RandomShard.TIMESTAMP);
            long n = rows.seq(0);
            boolean ownLife = rows.label(0) != Label.VERIFIED_MATCH
                    || rows.verifiedUntilNanos(0) == RandomShard.TIMESTAMP.untilNanos(sentTick + n % 1_000);
            torn += ownLife && (long) rows.value(0) == n && rows.takenAtMillis(0) == takenMillis + n % 1_000 ? 0 : 1;
        }
        writer.join();
        assertThat(torn).isZero();
    }

    private record SureOdds(SensorTable table) implements Odds {
        @Override
        public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
            out[0] = 0.99f;
        }

        @Override
        public long lastReadMillis(int slot) {
            return table.evidenceMillis(slot);
        }

        @Override
        public boolean isStuck(int slot) {
            return false;
        }
    }
}
