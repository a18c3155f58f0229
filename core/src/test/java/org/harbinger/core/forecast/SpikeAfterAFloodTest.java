package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gauges that push together rose by a metre 70 minutes ago. Now one of them gives a wild reading. */
@Tag("fast")
class SpikeAfterAFloodTest {
    private static final int GAUGES = 101;
    private static final long NOW = Town.START + Town.DAY;

    @ParameterizedTest
    @CsvSource({"true, 50", "false, 50", "true, 5", "false, 400"})
    void theOthersAreStillExpectedAtTheirOwnLevel(boolean ended, double spike) {
        Forecaster forecaster = new Town(Kind.RIVER_GAUGE, GAUGES).forecaster;
        SplittableRandom random = new SplittableRandom(1);
        long now = Town.START + Town.DAY;
        for (int back = 35; back >= 0; back--) {
            for (int slot = 0; slot < GAUGES; slot++) {
                boolean wild = slot == GAUGES - 1;
                double level = back < 7 && (back >= 4 || !ended) ? 2 : 1;
                forecaster.learn(
                        slot,
                        random.nextGaussian(level + (wild && back == 0 ? spike : 0), 0.01),
                        now - back * 10L * MINUTE - (wild ? 25_000 : 125_000));
            }
        }

        double level = ended ? 1 : 2;
        assertThat(forecaster.probability(0, Range.atLeast(level + 0.2), now)).isLessThan(0.35f);
        assertThat(forecaster.estimate(0, ForecastTime.now(now)).expected()).isBetween(level - 0.5, level + 0.5);
    }

    @Test
    void aSpikeAsLargeAsTheFloodSwaysNobody() {
        Forecaster forecaster = afterASpike(1, back -> back < 7 && back >= 4 ? 2 : 1);

        assertThat(forecaster.probability(0, Range.atLeast(1.2), NOW)).isLessThan(0.35f);
    }

    @Test
    void norDoesOneDuringAQuickRise() {
        Forecaster forecaster = afterASpike(50, back -> 2 - Math.min(back, 2) / 2.0);

        assertThat(forecaster.estimate(0, ForecastTime.now(NOW)).expected()).isBetween(1.5, 2.5);
    }

    @Test
    void norDoesAVastOneDuringASlowRise() {
        Forecaster forecaster = afterASpike(50, back -> 2 - Math.min(back, 7) / 7.0);

        assertThat(forecaster.estimate(0, ForecastTime.now(NOW)).expected()).isBetween(1.5, 2.5);
    }

    @Test
    void withoutTheSpikeThoseForecastsAreSound() {
        assertThat(afterASpike(0, back -> back < 7 && back >= 4 ? 2 : 1).probability(0, Range.atLeast(1.2), NOW))
                .isLessThan(0.35f);
        assertThat(afterASpike(0, back -> 2 - Math.min(back, 2) / 2.0)
                        .estimate(0, ForecastTime.now(NOW))
                        .expected())
                .isBetween(1.5, 2.5);
        assertThat(afterASpike(0, back -> 2 - Math.min(back, 7) / 7.0)
                        .estimate(0, ForecastTime.now(NOW))
                        .expected())
                .isBetween(1.5, 2.5);
    }

    /** The river's level is given by the number of rounds before the last. The last reading of all is off by {@code spike}. */
    private static Forecaster afterASpike(double spike, IntToDoubleFunction level) {
        Forecaster forecaster = new Town(Kind.RIVER_GAUGE, GAUGES).forecaster;
        SplittableRandom random = new SplittableRandom(1);
        for (int back = 35; back >= 0; back--) {
            for (int slot = 0; slot < GAUGES; slot++) {
                boolean wild = slot == GAUGES - 1;
                forecaster.learn(
                        slot,
                        random.nextGaussian(level.applyAsDouble(back) + (wild && back == 0 ? spike : 0), 0.01),
                        NOW - back * 10L * MINUTE - (wild ? 25_000 : 125_000));
            }
        }
        return forecaster;
    }
}
