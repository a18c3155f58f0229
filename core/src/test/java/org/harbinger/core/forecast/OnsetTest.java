package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** Cold stores that warm and cool steadily in turn, each in its own time, and are often read again within a minute. */
class OnsetTest {
    private static final Range WARM = Range.atLeast(-15);

    private final Town town = new Town(new Kind("cold-store", "C", Family.CONTINUOUS, -40, 20), 100);

    private long seed = 1;
    private double noiseDegrees;
    private double stated;
    private int crossed;
    private int cases;

    /** A forecast that blends straight from the reading to its first knot states half of them. */
    @Test
    void mostCrossingsSoonAfterAReadingAreStated() {
        watch();

        assertThat(stated / crossed).isBetween(0.7, 1.1);
    }

    @Test
    void anUnsureChanceOfACrossingSoonAfterAReadingComesTrue() {
        watch();

        assertThat(stated / cases).isCloseTo((double) crossed / cases, within(0.06));
    }

    @Test
    void itAlsoComesTrueIfReadingsAreNoisy() {
        noiseDegrees = 0.3;

        watch();

        assertThat(stated / cases).isCloseTo((double) crossed / cases, within(0.06));
    }

    @Test
    @KnownBug(
            value = "soon after a faintly noisy reading, unsure chances of a crossing can be 0.09 too high",
            failsWith = "to be close to: .* by less than 0.06 but difference was 0.0[6-9]")
    void itAlsoComesTrueIfTheNoiseIsFaint() {
        noiseDegrees = 0.1;
        seed = 2;

        watch();

        assertThat(stated / cases).isCloseTo((double) crossed / cases, within(0.06));
    }

    private void watch() {
        SplittableRandom noise = new SplittableRandom(seed + 1);
        town.weather = (slot, _) -> -20
                + 10 * Math.abs((town.now + slot * 977_000L) % 2_400_000 / 1_200_000.0 - 1)
                + noiseDegrees * noise.nextGaussian();
        town.loadHistory(1);
        SplittableRandom random = new SplittableRandom(seed);
        for (int second = 0; second < 6 * 3_600; second++) {
            town.now += 1_000;
            int slot = random.nextInt(town.size);
            long readMillis = town.forecaster.lastReadMillis(slot);
            boolean wasWarm = town.forecaster.probability(slot, WARM, readMillis) > 0.5f;
            float[] warm = new float[1];
            town.forecaster.probabilities(new int[] {slot}, 0, 1, WARM, ForecastTime.now(town.now), warm);
            float risk = wasWarm ? 1 - warm[0] : warm[0];
            double value = town.truth(slot);
            if (second > 2 * 3_600 && town.now - readMillis < 90_000 && risk > 0.1f) {
                stated += risk;
                crossed += WARM.contains(value) == wasWarm ? 0 : 1;
                cases++;
            }
            town.forecaster.learn(slot, value, town.now);
        }

        assertThat(cases).isGreaterThan(100);
    }
}
