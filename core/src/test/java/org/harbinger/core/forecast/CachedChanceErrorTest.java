package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A chance from the cache is within 0.04 of the full forecast, wherever that is least smooth. Each seed makes up a kind and trains a
 * young model on random walks. It then asks about edges near the last value and at the top of the range, from just after a reading to
 * past the start of the next curve, for now and for any lead.
 */
class CachedChanceErrorTest {
    private static final float MOST_ERROR = 0.04f;
    private static final int SENSORS = 20;

    /** Seed 94 adds an edge just after a reading and the turn of a second. In 574 a value is a hair under the top of the range. */
    static IntStream seeds() {
        return IntStream.concat(IntStream.range(0, 24), IntStream.of(94, 574));
    }

    private interface LookUp {
        void probability(Forecaster forecaster, int[] slot, Range range, ForecastTime time, float[] out);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLookUpIsNearTheFullForecast(int seed) {
        check(seed, (forecaster, slot, range, time, out) -> forecaster.probabilities(slot, 0, 1, range, time, out));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLookUpOfASensorsOwnRangeIsNearItToo(int seed) {
        check(
                seed,
                (forecaster, slot, range, time, out) ->
                        forecaster.ownProbabilities(slot, 0, 1, new Range[] {range}, time, out));
    }

    private static void check(int seed, LookUp lookUp) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean later = seed % 2 == 1;
        boolean slider = seed / 2 % 2 == 1;
        Kind kind = new Kind("k", "", seed % 3 == 0 ? Family.COUNT : Family.CONTINUOUS, 0, 100);
        double step =
                kind.family() == Family.COUNT ? random.nextDouble(0.5, 4) : Math.pow(10, random.nextDouble(-3, 0.5));
        Town town = new Town(kind, SENSORS);
        double[] values = random.doubles(SENSORS, 100 - 20 * step, 100).toArray();
        for (int reading = 0; reading < 60; reading++) {
            town.now += 5 * MINUTE + random.nextInt(1000);
            for (int slot = 0; slot < SENSORS; slot++) {
                double next = Math.clamp(values[slot] + step * random.nextGaussian(), kind.min(), kind.max());
                values[slot] = kind.family() == Family.COUNT ? Math.rint(next) : next;
                town.forecaster.learn(slot, values[slot], town.now);
            }
        }

        int unsure = 0;
        for (long readMillis = town.now;
                town.now < readMillis + 40 * MINUTE;
                town.now += 30 + (town.now - readMillis) / 60) {
            for (int slot = 0; slot < SENSORS; slot++) {
                double away = slider ? Math.pow(10, random.nextDouble(-3, 1)) : 0.3;
                double edge = Math.clamp(values[slot] + step * away * (random.nextBoolean() ? 1 : -1), 1, kind.max());
                long leadMillis = later
                        ? (long) (500 * Math.pow(LaterTime.LONGEST_LEAD_MILLIS / 500.0, Math.sqrt(random.nextDouble())))
                        : 0;
                float inFull = inFull(town, slot, Range.atLeast(edge), leadMillis);
                float[] cached = new float[1];
                ForecastTime time = new ForecastTime(town.now, town.now + leadMillis);
                for (int again = 0; again < 4; again++) {
                    lookUp.probability(town.forecaster, new int[] {slot}, Range.atLeast(edge), time, cached);
                }
                if (!(Math.abs(cached[0] - inFull) <= MOST_ERROR)) {
                    fail(
                            "%s against %s, for %s at an age of %d ms and a lead of %d ms",
                            cached[0], inFull, edge - values[slot], town.now - readMillis, leadMillis);
                }
                unsure += inFull > 0.1 && inFull < 0.9 ? 1 : 0;
            }
        }
        assertThat(unsure).isGreaterThan(1_000);
    }

    private static float inFull(Town town, int slot, Range range, long leadMillis) {
        float chance = town.forecaster.probability(slot, range, town.now + leadMillis);
        return town.kind.family() == Family.CONTINUOUS ? new LeadCalibrator().correct(chance, leadMillis) : chance;
    }
}
