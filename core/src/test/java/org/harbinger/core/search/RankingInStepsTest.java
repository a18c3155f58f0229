package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class RankingInStepsTest {
    private static final ForecastTime NOW = ForecastTime.now(RandomShard.NOW_MILLIS);

    @Test
    void aRankingInStepsOfAnySizeHasTheSameScope() {
        SplittableRandom random = new SplittableRandom(1);
        RandomShard shard = new RandomShard(random);
        int mostSteps = 0;
        for (int n = 0; n < 500; n++) {
            Query query = shard.someQuery(true).withLimit(1 << random.nextInt(10));
            Scope whole = new Scope();
            shard.search.scope(query, NOW, RandomShard.TIMESTAMP, whole);
            Scope stepped = new Scope();
            int forecasts = 1 + random.nextInt(60);
            int steps = 1;
            shard.search.beginRanking(query, NOW, stepped);
            while (!shard.search.rank(query, RandomShard.TIMESTAMP, stepped, forecasts)) {
                steps++;
            }

            assertThat(slotsOf(stepped)).isEqualTo(slotsOf(whole));
            assertThat(stepped.stopsEarly).isEqualTo(whole.stopsEarly);
            assertThat(steps * forecasts).isGreaterThanOrEqualTo(whole.size());
            mostSteps = Math.max(mostSteps, steps);
        }
        assertThat(mostSteps).isGreaterThan(100);
    }

    @Test
    void sensorsAreFoundByIdInACrowdedCellThatGoesOnGrowing() {
        RandomShard shard = new RandomShard(0);
        long[] cell = {Cells.of(1, 2)};
        for (int from = 0; from < 3_000; from += 1_000) {
            IntStream.range(from, from + 1_000)
                    .forEach(n -> shard.table.add(Sensor.of("é" + n, "bike-dock", "g", 1, 2), 1));
            shard.table.publish();
            Scope scope = new Scope();
            shard.search.findNamed(cell, Set.of("é7", "é" + (from + 999), "none"), shard.table.change(), scope);

            assertThat(slotsOf(scope)).containsExactlyInAnyOrder(7, from + 999);
        }
    }

    private static int[] slotsOf(Scope scope) {
        return Arrays.copyOf(scope.slots(), scope.size());
    }
}
