package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two cities have too few gauges between them to be divided by number. */
@Tag("fast")
class FarCitiesTest {
    private static final int DRY = 20;
    private static final int GAUGES = 160;
    private static final int ROUNDS = 40;

    /** The district is drawn by the new rules, or by the old ones before an upgrade, or the upgrade never comes. */
    @ParameterizedTest
    @CsvSource({"0, false", "30, false", "-1, true"})
    void aFloodInOneLeavesTheOtherDry(int upgradeRound, boolean spreads) {
        SplittableRandom random = new SplittableRandom(1);
        SensorTable table = new SensorTable(GAUGES);
        Forecaster forecaster = new Forecaster(Kind.RIVER_GAUGE, table);
        for (int slot = 0; slot < GAUGES; slot++) {
            double lat = (slot < DRY ? 42 : 51) + random.nextDouble(0.05);
            table.add(
                    new Sensor("s" + slot, "river-gauge", "g", lat, 7 + random.nextDouble(0.05), "", 0, 30, false), 1);
            forecaster.add(slot);
        }
        table.publish();
        forecaster.learnBy(LearningRules.CREDULOUS);
        long now = Town.START;
        for (int round = 0; round <= ROUNDS; round++) {
            if (round == upgradeRound) {
                forecaster.learnBy(LearningRules.CURRENT);
            }
            now += 10 * MINUTE;
            for (int slot = 0; slot < GAUGES; slot++) {
                double level = round == ROUNDS && slot >= DRY ? 2 : 1;
                forecaster.learn(slot, random.nextGaussian(level, 0.01), slot < DRY ? now - 2 * MINUTE : now);
            }
        }

        assertThat(forecaster.probability(DRY, Range.atLeast(1.3), now + MINUTE))
                .isGreaterThan(0.5f);
        assertThat(forecaster.probability(0, Range.atLeast(1.3), now + MINUTE) > 0.05)
                .isEqualTo(spreads);
    }
}
