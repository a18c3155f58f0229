package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erratic docks with no history, whose readings keep changing the shard's model, while apps ask about several edges. */
@Tag("fast")
class CachedRangesTest {
    private final Town town = new Town(Kind.BIKE_DOCK, 20);

    @Test
    void aRangeIsNoLessLikelyThanAPartOfItThoughTheyWereCachedAtDifferentTimes() {
        assertThat(worstReversal(1, 5)).isLessThan(0.01f);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void soItIsWithMoreEdgesThanAShardShares(int seed) {
        assertThat(worstReversal(seed, 11)).isLessThan(0.01f);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void soItIsWithMoreEdgesThanASketchHasPoints(int seed) {
        assertThat(worstReversal(seed, 2 * Sketch.KEPT_POINTS)).isLessThan(0.01f);
    }

    private float worstReversal(int seed, int edges) {
        SplittableRandom random = new SplittableRandom(seed);
        float worst = 0;
        for (int second = 0; second < 7_200; second++) {
            town.now += 1_000;
            if (random.nextInt(10) == 0) {
                town.forecaster.learn(random.nextInt(town.size), random.nextInt(12), town.now);
            }
            int slot = random.nextInt(town.size);
            int edge = 1 + random.nextInt(edges);
            float whole = atLeast(slot, edge);
            float part = atLeast(slot, edge + 1);
            worst = part - whole > worst ? part - whole : worst;
        }
        return worst;
    }

    private float atLeast(int slot, int edge) {
        float[] chance = new float[1];
        town.forecaster.probabilities(new int[] {slot}, 0, 1, Range.atLeast(edge), ForecastTime.now(town.now), chance);
        return chance[0];
    }
}
