package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.core.forecast.Forecaster;
import org.junit.jupiter.api.Test;

class EnoughMatchesTest {
    @Test
    void aLoneSensorKeepsItsOwnChanceInAnyWeather() {
        for (float disturbance : new float[] {0, 0.5f, 1}) {
            assertThat(of(0.7).probability(1, disturbance)).isCloseTo(0.7f, within(1e-6f));
        }
    }

    @Test
    void neighboursFailTogetherMoreOftenInAStorm() {
        EnoughMatches four = of(0.5, 0.5, 0.5, 0.5);
        assertThat(four.probability(1, 0)).isBetween(0.92f, 1 - 0.0625f);
        assertThat(four.probability(1, 1)).isLessThan(four.probability(1, 0) - 0.02f);
        assertThat(four.probability(4, 1)).isGreaterThan(four.probability(4, 0) + 0.02f);
    }

    @Test
    void saysWhenItCannotTell() {
        assertThat(of(0.9, Double.NaN).probability(2, 0)).isNaN();
        assertThat(of(0.9, Double.NaN).probability(1, 0)).isCloseTo(0.9f, within(1e-6f));
        assertThat(of(0.9, Double.NaN, 0).probability(3, 0)).isZero();
        assertThat(of(0.9999, 0.9999).probability(1, 0)).isEqualTo(0.9999f);
    }

    @Test
    void neverSaysUnlikelyWhereUnknownSensorsCouldMakeItLikely() {
        assertThat(of(0.01, 0.01, Double.NaN).probability(1, 0)).isNaN();
        assertThat(of(0.9, 0.01, 0.01, Double.NaN).probability(2, 0)).isNaN();
    }

    @Test
    void norWhereTheyCouldMakeItFarLikelier() {
        assertThat(of(0.4, 0.0001, Double.NaN).probability(2, 0)).isNaN();
        assertThat(of(0.01, 0.01, 0.01, Double.NaN).probability(2, 0)).isNaN();
        assertThat(of(0.01, 0.01, 0.01, Double.NaN).probability(3, 0)).isEqualTo(0.0001f);
    }

    /** They may stand for a rare match or for a value that cannot occur, so over a city neither 0.0001 nor 0.75 would be honest. */
    @Test
    void noFigureIsGivenThatTheEndsOfTheScaleDecide() {
        EnoughMatches none = new EnoughMatches();
        none.add(Forecaster.LEAST_DOUBT, 14_000);
        assertThat(none.probability(1, 0)).isNaN();
        assertThat(none.probability(20, 0)).isEqualTo(0.0001f);
        none.add(0.99, 1);
        assertThat(none.probability(1, 0)).isBetween(0.99f, 0.9999f);

        EnoughMatches all = new EnoughMatches();
        all.add(1 - Forecaster.LEAST_DOUBT, 14_000);
        assertThat(all.probability(14_000, 0)).isNaN();
        assertThat(all.probability(13_980, 0)).isEqualTo(0.9999f);
    }

    @Test
    void theLeastChancesAreNotDropped() {
        EnoughMatches river = new EnoughMatches();
        river.add(Forecaster.LEAST_DOUBT, 300);
        assertThat(river.probability(1, 0)).isCloseTo(0.03f, within(0.001f));
    }

    @Test
    void smallChancesDoAddUp() {
        EnoughMatches rare = new EnoughMatches();
        rare.add(0.0002f, 5_000);
        assertThat(rare.probability(1, 0)).isCloseTo(0.63f, within(0.01f));
    }

    /** The chances of at least 1, 2, 3 and so on add up to the expected number, whichever way they are worked out. */
    @Property(seed = "1", tries = 20)
    void agreesWithTheExpectedNumberAndWithDrawsOfItsOwnModel(@ForAll long seed) {
        Random random = new Random(seed);
        int each = List.of(1, 7, 400).get(random.nextInt(3));
        double[] chances = random.doubles(6).map(u -> u * u).toArray();
        EnoughMatches enough = new EnoughMatches();
        Arrays.stream(chances).forEach(p -> enough.add(p, each));
        double mean = each * Arrays.stream(chances).sum();
        double sum = IntStream.rangeClosed(1, 6 * each)
                .mapToDouble(k -> enough.probability(k, 1))
                .sum();
        assertThat(sum).isCloseTo(mean, within(0.01 + 1e-3 * each));

        int atLeast = (int) mean + 1;
        int draws = 4_000;
        int hits = 0;
        for (int draw = 0; draw < draws; draw++) {
            int shift = List.of(-1, 0, 0, 0, 0, 1).get(draw % 6);
            int matches = 0;
            for (int sensor = 0; sensor < 6 * each; sensor++) {
                double p = chances[sensor % 6];
                matches += random.nextDouble() < p + shift * p * (1 - p) ? 1 : 0;
            }
            hits += matches >= atLeast ? 1 : 0;
        }
        assertThat((double) enough.probability(atLeast, 1)).isCloseTo((double) hits / draws, within(0.03));
    }

    private static EnoughMatches of(double... chances) {
        EnoughMatches enough = new EnoughMatches();
        Arrays.stream(chances).forEach(p -> enough.add(p, 1));
        return enough;
    }
}
