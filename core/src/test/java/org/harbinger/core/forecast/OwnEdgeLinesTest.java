package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OwnEdgeLinesTest {
    private static final int SENSORS = 200;
    private static final int FROM = 7;

    private final Town town = new Town(new Kind("k", "", Family.CONTINUOUS, 0, 100), SENSORS);
    private final int[] slots = IntStream.range(0, SENSORS).toArray();
    private final SplittableRandom random = new SplittableRandom(5);

    @Test
    void eachSensorGetsTheChanceOfItsOwnRangeAsRangesAndReadingsChange() {
        town.run(3 * Town.HOUR, 20);
        double[] centres = IntStream.of(slots).mapToDouble(town::truth).toArray();
        int unsure = 0;
        for (int round = 0; round < 300; round++) {
            town.now += 2_000;
            // These readings teach nothing, so the full forecast is the one that the lines were made from.
            int read = random.nextInt(SENSORS);
            town.forecaster.observe(read, town.truth(read), town.now);
            @Nullable Range[] ranges = new Range[SENSORS - FROM];
            for (int slot = FROM; slot < SENSORS; slot++) {
                ranges[slot - FROM] = rangeNear(centres[slot]);
            }
            float[] stated = new float[SENSORS];
            town.forecaster.ownProbabilities(slots, FROM, SENSORS, ranges, ForecastTime.now(town.now), stated);
            for (int slot = FROM; slot < SENSORS; slot++) {
                Range range = ranges[slot - FROM];
                if (range == null) {
                    assertThat(stated[slot]).isNaN();
                } else {
                    float inFull = town.forecaster.probability(slot, range, town.now);
                    assertThat(stated[slot]).isCloseTo(inFull, within(2 * ChanceLine.TOLERANCE));
                    unsure += inFull > 0.2 && inFull < 0.8 ? 1 : 0;
                }
            }
        }
        assertThat(unsure).isGreaterThan(2_000);
    }

    @Test
    void theCacheTakesOneRowASensorHoweverManyBoundsThereAre() {
        town.run(Town.HOUR, 20);
        Range[] ranges = IntStream.of(slots)
                .mapToObj(slot -> Range.atLeast(town.truth(slot)))
                .toArray(Range[]::new);
        town.forecaster.ownProbabilities(slots, 0, SENSORS, ranges, ForecastTime.now(town.now), new float[SENSORS]);

        assertThat(town.forecaster.cacheBytes()).isBetween(56L * SENSORS, 56L * (SENSORS + SlotPages.SLOTS));
    }

    /** Together they have more edges than a row holds. */
    private @Nullable Range rangeNear(double centre) {
        return switch (random.nextInt(8)) {
            case 0 -> null;
            case 1 -> Range.atLeast(-5);
            case 2 -> Range.atMost(centre + 0.05);
            case 3 -> new Range(centre - 0.05, centre + 0.1);
            case 4 -> new Range(centre - 0.2, 500);
            default -> Range.atLeast(centre);
        };
    }
}
