package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class LeadCalibratorTest {
    /** The monitors creep upward past the edge, which hardly shows between two readings. */
    @Test
    void aShardLearnsFromItsOwnForecastsForLater() {
        Town town = new Town(Kind.AIR_MONITOR, 400);
        town.weather = (_, calm) -> 12 + calm / 10 + 0.3 * (town.now - Town.START) / HOUR;
        for (int quarter = 0; quarter < 20; quarter++) {
            town.probabilities(town.usualRange());
            town.run(15 * MINUTE, 12);
        }

        float[] stated = new float[town.size];
        town.forecaster.probabilities(
                IntStream.range(0, town.size).toArray(),
                0,
                town.size,
                town.usualRange(),
                new ForecastTime(town.now, town.now + 32 * MINUTE),
                stated);
        double moved = IntStream.range(0, town.size)
                .mapToDouble(slot -> Math.abs(stated[slot]
                        - new LeadCalibrator()
                                .correct(
                                        town.forecaster.probability(slot, town.usualRange(), town.now + 32 * MINUTE),
                                        32 * MINUTE)))
                .max()
                .orElseThrow();
        assertThat(moved).isGreaterThan(0.02);
    }

    @Test
    void chancesThatWereTooLowAndTooSureComeTrueOnceTrialsHaveShownIt() {
        LeadCalibrator leads = new LeadCalibrator();
        SplittableRandom random = new SplittableRandom(1);
        for (long now = 0; now < 20 * HOUR; now += 2_000) {
            float logOdds = random.nextFloat(-4, 4);
            assertThat(leads.wantsTrial(Town.START + now)).isTrue();
            leads.begin(0, 1, now, _ -> Maths.sigmoid(logOdds));
            leads.test(0, random.nextFloat() < Maths.sigmoid(0.5f + logOdds / 2) ? 1 : 0, now + HOUR);
        }

        for (int logOdds = -4; logOdds <= 4; logOdds++) {
            float stated = Maths.sigmoid(logOdds);
            assertThat(leads.correct(stated, HOUR)).isCloseTo(Maths.sigmoid(0.5f + logOdds / 2f), within(0.02f));
            assertThat(leads.correct(stated, 0)).isEqualTo(stated);
        }
    }
}
