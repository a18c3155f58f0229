package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Erratic docks with no history, whose readings keep changing the shard's model, while apps ask about several edges. */
class CachedRangesTest {
    private final Town town = new Town(Kind.BIKE_DOCK, 20);

    @Test
    @ExpectedToFail(
            value = "each edge's forecast is cached for up to four minutes, from its own moment",
            withExceptions = AssertionError.class)
    void aRangeIsNoLessLikelyThanAPartOfItThoughTheyWereCachedAtDifferentTimes() {
        assertThat(worstReversal()).isLessThan(0.01f);
    }

    private float worstReversal() {
        SplittableRandom random = new SplittableRandom(1);
        float worst = 0;
        for (int second = 0; second < 7_200; second++) {
            town.now += 1_000;
            if (random.nextInt(10) == 0) {
                town.forecaster.learn(random.nextInt(town.size), random.nextInt(12), town.now);
            }
            int slot = random.nextInt(town.size);
            int edge = 1 + random.nextInt(5);
            float whole = atLeast(slot, edge);
            float part = atLeast(slot, edge + 1);
            worst = part - whole > worst ? part - whole : worst;
        }
        return worst;
    }

    private float atLeast(int slot, int edge) {
        float[] chance = new float[1];
        town.forecaster.probabilities(new int[] {slot}, 0, 1, Range.atLeast(edge), town.now, chance);
        return chance[0];
    }
}
