package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The chances that are looked up in sketches, beside those that are worked out in full. */
class AnyThresholdTest {
    private final SplittableRandom random = new SplittableRandom(3);

    @ParameterizedTest
    @CsvSource({
        "COUNT,false,false",
        "COUNT,true,false",
        "CONTINUOUS,false,false",
        "CONTINUOUS,true,false",
        "COUNT,false,true",
        "CONTINUOUS,false,true"
    })
    void aLookUpAgreesWithTheFullForecastAtAnyEdge(Family family, boolean storm, boolean later) {
        Town town = new Town(family == Family.COUNT ? Kind.BIKE_DOCK : Kind.AIR_MONITOR, 200);
        town.loadHistory(1);
        town.run(HOUR, 6);
        if (storm) {
            town.weather = (_, calm) -> family == Family.COUNT ? calm + 12 : 3 * calm;
            town.run(2 * MINUTE, 6);
        }
        double errors = 0;
        double worst = 0;
        int unsure = 0;
        double smallRisks = 0;
        double smallRisksInFull = 0;
        for (int round = 0; round < 40; round++, town.now += later ? 0 : 1000) {
            for (int slot = 0; slot < town.size; slot++) {
                double distance = StrictMath.exp(random.nextDouble(-5, 4)) * (random.nextBoolean() ? 1 : -1);
                Range range =
                        Range.atLeast(town.truth(slot) + (family == Family.COUNT ? random.nextInt(-15, 15) : distance));
                long atMillis = town.now + (later ? (2 * MINUTE) << random.nextInt(6) : 0);
                float lookedUp = lookUp(town, slot, range, atMillis);
                float inFull = town.forecaster.probability(slot, range, atMillis);
                if (family == Family.CONTINUOUS) {
                    inFull = Doubt.doubted(new LeadCalibrator().correct(inFull, atMillis - town.now));
                }
                worst = Math.max(worst, Math.abs(lookedUp - inFull));
                if (Math.min(inFull, 1 - inFull) < 0.01) {
                    smallRisks += Math.min(lookedUp, 1 - lookedUp);
                    smallRisksInFull += Math.min(inFull, 1 - inFull);
                } else {
                    errors += Math.abs(lookedUp - inFull);
                    unsure++;
                }
            }
        }
        assertThat(unsure).isGreaterThan(500);
        assertThat(errors / unsure).isLessThan(later ? 0.004 : 0.002);
        assertThat(worst).isLessThan(later ? 0.04 : 0.025);
        assertThat(smallRisks / smallRisksInFull).isBetween(0.97, 1.05);
    }

    @Test
    void aValueExactlyOnAnEdgeIsOnTheRightSideOfItHoweverManyEdgesWereAsked() {
        Town town = new Town(Kind.AIR_MONITOR, 1);
        for (int reading = 0; reading < 50; reading++, town.now += 5 * MINUTE) {
            town.forecaster.learn(0, 12.1, town.now);
        }
        for (int edge = 1; edge < 40; edge++) {
            assertThat(lookUp(town, 0, Range.atLeast(12.1), town.now)).isGreaterThan(0.9f);
            assertThat(lookUp(town, 0, new Range(12.1, 12.1), town.now)).isGreaterThan(0.9f);
            assertThat(lookUp(town, 0, Range.atLeast(Math.nextUp(12.1)), town.now))
                    .isLessThan(0.1f);
            town.probabilities(Range.atLeast(edge));
        }
    }

    @Test
    void aReadingReplacesTheSketchesForNowAndLaterAtOnce() {
        Town town = settled(Kind.BIKE_DOCK);
        for (int value = 0; value < 60; value++, town.now += 1000) {
            town.forecaster.observe(0, value % 2 == 0 ? 0 : 30, town.now);
            for (int edge = 1; edge <= 1 + value / 2; edge++) {
                assertThat(lookUp(town, 0, Range.atLeast(edge), town.now)).isCloseTo(value % 2, within(0.001f));
                assertThat(lookUp(town, 0, Range.atLeast(edge), town.now + 5000))
                        .isCloseTo(value % 2, within(0.1f));
            }
        }
    }

    @Test
    void askingAboutLaterChangesNoChanceForNow() {
        Town asked = settled(Kind.BIKE_DOCK);
        Town twin = settled(Kind.BIKE_DOCK);
        for (Town town : new Town[] {asked, twin}) {
            town.probabilities(town.usualRange());
            town.run(3000, 60);
        }

        IntStream.range(0, asked.size).forEach(slot -> lookUp(asked, slot, asked.usualRange(), asked.now + HOUR));

        assertThat(asked.probabilities(asked.usualRange())).isEqualTo(twin.probabilities(twin.usualRange()));
        asked.now += 5 * MINUTE;
        twin.now += 5 * MINUTE;
        assertThat(asked.probabilities(asked.usualRange())).isEqualTo(twin.probabilities(twin.usualRange()));
    }

    @Test
    void theCacheIsWideOnlyWhileManyEdgesAreAsked() {
        Town town = settled(Kind.BIKE_DOCK);
        town.probabilities(town.usualRange());
        long narrow = town.forecaster.cacheBytes();

        IntStream.rangeClosed(1, 20).forEach(edge -> town.probabilities(Range.atLeast(edge)));
        // A slot has a header of eight bytes, and four more for each edge.
        assertThat(narrow).isEqualTo(2L * SlotPages.SLOTS * (8 + 4));
        assertThat(town.forecaster.cacheBytes()).isEqualTo(2L * SlotPages.SLOTS * (8 + 20 * 4));

        for (int quarter = 0; quarter < 9; quarter++) {
            town.run(HOUR / 4, 1);
            town.probabilities(town.usualRange());
        }
        assertThat(town.forecaster.cacheBytes()).isEqualTo(narrow);
    }

    @Test
    void theCacheShrinksToItsLimitAndStaysThere() {
        Town town = settled(Kind.BIKE_DOCK);
        Runnable askMuch = () -> IntStream.rangeClosed(1, 40)
                .forEach(edge -> IntStream.range(0, town.size).forEach(slot -> {
                    Range range = Range.atLeast(edge);
                    lookUp(town, slot, range, town.now + HOUR);
                    assertThat(lookUp(town, slot, range, town.now))
                            .isCloseTo(town.forecaster.probability(slot, range, town.now), within(0.05f));
                }));
        long limitBytes = 2L * SlotPages.SLOTS * Forecaster.USUAL_CACHE_BYTES;
        askMuch.run();
        assertThat(town.forecaster.cacheBytes()).isGreaterThan(4 * limitBytes);

        town.forecaster.limitCache(Forecaster.USUAL_CACHE_BYTES);
        askMuch.run();

        assertThat(town.forecaster.cacheBytes()).isEqualTo(limitBytes);
    }

    @Test
    void everyPositionIsThatOfItsOwnEdge() {
        for (int position = 1; position < Axis.NOWHERE; position++) {
            double distance = Math.max(Double.MIN_VALUE, Axis.units(position));
            assertThat(Axis.position(position > Axis.LAST_VALUE ? distance : -distance, 1))
                    .isEqualTo(position);
        }
        assertThat(Axis.position(Double.MAX_VALUE, 1)).isEqualTo(Axis.NOWHERE - 1);
    }

    private static Town settled(Kind kind) {
        Town town = new Town(kind, 300);
        IntStream.range(0, town.size).forEach(town::read);
        town.run(2 * HOUR, 6);
        return town;
    }

    private static float lookUp(Town town, int slot, Range range, long atMillis) {
        float[] chance = new float[1];
        town.forecaster.probabilities(new int[] {slot}, 0, 1, range, new ForecastTime(town.now, atMillis), chance);
        return chance[0];
    }
}
