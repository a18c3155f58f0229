package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sensor with one or two pushes is about as unsure as the old ones of its kind, whether or not their pushes keep to a period. */
class NewSensorTest {
    private static final int OLD = 100;
    private static final int NEW = 200;

    @ParameterizedTest
    @CsvSource({
        "COUNT, 300, 20, 1, true",
        "COUNT, 300, 20, 2, true",
        "COUNT, 300, 20, 1, false",
        "CONTINUOUS, 0, 3, 1, true",
        "CONTINUOUS, 0, 3, 2, false",
        "CONTINUOUS, 500, 0.3, 1, true"
    })
    void itIsAsUnsureAsItsKind(Family family, double level, double step, int pushes, boolean periodic) {
        SplittableRandom random = new SplittableRandom(1);
        Kind kind = new Kind("made-up", "units", family, family == Family.COUNT ? 0 : -2000, 2000);
        Town town = new Town(kind, OLD + NEW);
        double[] values = random.doubles(OLD + NEW, level - step, level + step).toArray();
        for (int left = 36; left > 0; left--) {
            town.now += 10 * MINUTE;
            for (int slot = 0; slot < (left > pushes ? OLD : OLD + NEW); slot++) {
                values[slot] += random.nextGaussian(0, step);
                double value = family == Family.COUNT ? Math.max(0, Math.rint(values[slot])) : values[slot];
                if (periodic && slot < OLD) {
                    town.forecaster.learn(slot, value, town.now);
                } else {
                    town.forecaster.observe(slot, value, town.now);
                }
            }
        }
        Forecaster restarted = town.restored();
        long now = town.now + 10 * MINUTE;

        double[] chances = IntStream.range(OLD, OLD + NEW)
                .mapToDouble(slot -> {
                    double last = restarted.lastValue(slot);
                    return restarted.probability(slot, new Range(last - step, last + step), now);
                })
                .sorted()
                .toArray();

        // Two thirds stay within one step.
        assertThat(chances[NEW / 2]).isCloseTo(0.68, within(0.2));
        assertThat(chances[NEW - 1]).isLessThan(0.95);
    }
}
