package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.harbinger.core.forecast.Town.DAY;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class LearningTest {
    private static final String FAMILIES = "org.harbinger.core.forecast.ForecasterTest#FAMILIES";

    @ParameterizedTest
    @FieldSource(FAMILIES)
    void withNoHistoryAKindKnowsItsOwnErrorWithinHours(Kind kind) {
        Town town = new Town(kind, 1500);
        town.run(4 * HOUR, 4);
        assertKnowsItsError(town);
    }

    @ParameterizedTest
    @FieldSource(FAMILIES)
    void afterAnOutageOfHoursItIsUnsureRatherThanWrong(Kind kind) {
        Town town = new Town(kind, 1000);
        town.loadHistory(3);
        double fresh = town.mark(town.usualRange()).expectedWrong();
        town.now += 8 * HOUR;
        Town.Marks marks = town.mark(town.usualRange());
        assertThat(marks.expectedWrong()).isGreaterThan(Math.max(fresh, marks.wrong() / 2));
        assertThat(marks.sureAndWrong()).isLessThan(0.02);
        town.run(3 * HOUR, 4);
        assertKnowsItsError(town);
    }

    @ParameterizedTest
    @FieldSource(FAMILIES)
    void inWeatherFarLivelierThanItsHistoryItSoonWidens(Kind kind) {
        Town town = new Town(kind, 1000);
        town.loadHistory(2);
        town.liveliness = 8;
        town.run(2 * HOUR, 4);
        assertKnowsItsError(town);
    }

    @ParameterizedTest
    @FieldSource(FAMILIES)
    void anEstimatesIntervalHoldsTheValueAsOftenAsItSays(Kind kind) {
        Town town = new Town(kind, 300);
        assertThat(town.forecaster.estimate(0, ForecastTime.now(town.now))).isNull();
        town.loadHistory(2);
        town.now += HOUR;
        int held = 0;
        double error = 0;
        double width = 0;
        for (int slot = 0; slot < town.size; slot++) {
            Estimate estimate = Objects.requireNonNull(town.forecaster.estimate(slot, ForecastTime.now(town.now)));
            assertThat(estimate.evidenceMillis()).isEqualTo(town.now - HOUR);
            held += estimate.low() <= town.truth(slot) && town.truth(slot) <= estimate.high() ? 1 : 0;
            error += Math.abs(estimate.expected() - town.truth(slot));
            width += estimate.high() - estimate.low();
        }
        assertThat(held).isGreaterThan(town.size * 85 / 100);
        assertThat(width).isBetween(2 * error, 7 * error);
    }

    @Test
    void spikesThatHistoryNeverShowedSoonMakeSmallRisksHonest() {
        Town town = new Town(Kind.AIR_MONITOR, 3000);
        town.loadHistory(1);
        town.weather =
                (slot, calm) -> HashCommon.murmurHash3(town.now / MINUTE * town.size + slot) % 250 == 0 ? 40 : calm;
        Range range = Range.atLeast(30);
        double stated = 0;
        int wrong = 0;
        for (int round = 0; round < 60; round++) {
            town.run(4 * MINUTE, 4);
            float[] chances = town.probabilities(range);
            for (int slot = 0; round >= 30 && slot < town.size; slot++) {
                stated += chances[slot] < 0.01 ? chances[slot] : 0;
                wrong += chances[slot] < 0.01 && range.contains(town.truth(slot)) ? 1 : 0;
            }
        }
        assertThat((double) wrong).isGreaterThan(50).isLessThan(1.5 * stated);
    }

    @Test
    void aRangeFarWiderThanAnyReadingBlursNoForecast() {
        Town town = new Town(new Kind("tank", "m", Family.CONTINUOUS, 0, 1e12), 300);
        town.loadHistory(1);
        town.run(HOUR, 4);
        for (int slot = 0; slot < town.size; slot++) {
            Estimate estimate = town.forecaster.estimate(slot, ForecastTime.now(town.now));
            // An hour's walk has a standard deviation of 0.23.
            assertThat(estimate.high() - estimate.low()).isLessThan(1.5);
        }
    }

    /** Marks the next two hours. The stated error must be near the real one, and the real one useful. */
    private static void assertKnowsItsError(Town town) {
        double wrong = 0;
        double expected = 0;
        double sureAndWrong = 0;
        int rounds = 24;
        // One edge of a slow value is crossed too seldom to measure an error by.
        int[] edges = town.kind.family() == Family.TWO_STATE ? new int[] {1} : new int[] {9, 11, 13, 15, 17, 19, 21};
        for (int round = 0; round < rounds; round++) {
            town.run(5 * MINUTE, 4);
            for (int edge : edges) {
                Town.Marks marks = town.mark(Range.atLeast(edge));
                wrong += marks.wrong() / rounds / edges.length;
                expected += marks.expectedWrong() / rounds / edges.length;
                sureAndWrong += marks.sureAndWrong() / rounds / edges.length;
            }
        }
        assertThat(expected).isCloseTo(wrong, withinPercentage(35));
        assertThat(sureAndWrong).isLessThan(0.02);
        assertThat(wrong).isLessThan(town.kind.family() == Family.TWO_STATE ? 0.35 : 0.1);
    }

    @Test
    void eachSensorLearnsItsOwnRushHourFromHistory() {
        Town town = new Town(Kind.PARKING_BAY, 200);
        town.loadHistory(7);
        assertKnowsTheRush(town, 4);
    }

    @Test
    void eachSensorLearnsItsOwnRushHourFromReadingsAlone() {
        Town town = new Town(Kind.PARKING_BAY, 100);
        town.run(5 * DAY, 6);
        assertKnowsTheRush(town, 2);
    }

    private static void assertKnowsTheRush(Town town, double times) {
        long midnight = town.now;
        double atNight = meanCrossing(town, 0, midnight + 3 * HOUR);
        double inRush = meanCrossing(town, 0, midnight + 9 * HOUR);
        assertThat(inRush)
                .isGreaterThan(times * atNight)
                .isGreaterThan(times * meanCrossing(town, 1, midnight + 9 * HOUR));
    }

    /** The mean chance that the even or the odd bays change within two minutes of being read at a time. */
    private static double meanCrossing(Town town, int parity, long atMillis) {
        Forecaster copy = town.restored();
        double sum = 0;
        for (int slot = parity; slot < town.size; slot += 2) {
            double value = town.truth(slot);
            copy.learn(slot, value, atMillis);
            sum += Math.abs(value - copy.probability(slot, town.usualRange(), atMillis + 2 * MINUTE));
        }
        return 2 * sum / town.size;
    }

    @Test
    void aFitRepeatsExactly() {
        assertThat(new Town(Kind.BIKE_DOCK, 5).loadHistory(2).kindModel())
                .isEqualTo(new Town(Kind.BIKE_DOCK, 5).loadHistory(2).kindModel());
    }

    @Test
    void leavingRepeatsOutOfAHistoryChangesNothing() {
        long[] times = IntStream.range(0, 3000)
                .mapToLong(row -> START + 2 * MINUTE * row)
                .toArray();
        double[] values = new double[times.length];
        IntStream.range(0, times.length).forEach(row -> values[row] = Math.floor(row / 50.0) % 7);
        double[] changes = new double[times.length / 50];
        IntStream.range(0, changes.length).forEach(row -> changes[row] = values[50 * row]);
        long[] changeTimes = IntStream.range(0, changes.length)
                .mapToLong(row -> times[50 * row])
                .toArray();
        Fitter fitter = Fitter.train(Kind.BIKE_DOCK, List.of(), Fitter.Effort.QUICK, 1);
        assertThat(fitter.fitSensor(new History(changeTimes, changes, 2 * MINUTE, times[times.length - 1])))
                .isEqualTo(fitter.fitSensor(History.ofSamples(times, values)));
    }

    @Test
    void faultCodesInAHistoryAreGapsAndDisorderIsRefused() {
        Town town = new Town(Kind.AIR_MONITOR, 2);
        List<History> histories = List.of(
                History.ofSamples(new long[] {START - MINUTE, START}, new double[] {7, -999}),
                History.ofSamples(new long[] {START}, new double[] {-999}));
        Fitter fitter = Fitter.train(town.kind, histories, Fitter.Effort.QUICK, 1);
        IntStream.range(0, 2).forEach(slot -> town.forecaster.uploadModel(slot, fitter.fitSensor(histories.get(slot))));
        assertThat(town.probabilities(new Range(5, 9))[0]).isGreaterThan(0.9f);
        assertThat(town.probabilities(new Range(5, 9))[1]).isNaN();
        assertThatThrownBy(() -> History.ofSamples(new long[] {2, 1}, new double[2]))
                .hasMessageContaining("rising");
    }
}
