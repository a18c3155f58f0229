package org.harbinger.core.forecast.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.DAY;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.api.Kind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class RhythmTest {
    /** Not a midnight in UTC, nor a Saturday. */
    private static final long OFF_FROM = 4 * DAY + 14 * HOUR;

    private static double workingWeek(long millis) {
        return millis >= OFF_FROM && millis < OFF_FROM + 2 * DAY ? 0.01 : 0.05;
    }

    @Test
    void daysOffAreFoundWhereverTheyFallAndComeBackEachWeek() {
        Rhythm rhythm = Rhythm.fit(Kind.PARKING_BAY, bays(7, RhythmTest::workingWeek));
        for (long millis = HOUR / 2; millis < 7 * DAY; millis += HOUR) {
            assertThat(rhythm.isDayOff(START + 21 * DAY + millis)).isEqualTo(workingWeek(millis) < 0.05);
        }
    }

    @Test
    void noneAreFoundInAnEvenWeekOrInLessThanAWeek() {
        for (List<History> histories : List.of(bays(7, _ -> 0.05), bays(5, RhythmTest::workingWeek))) {
            Rhythm rhythm = Rhythm.fit(Kind.PARKING_BAY, histories);
            assertThat(LongStream.range(0, 7 * 24)).noneMatch(hour -> rhythm.isDayOff(START + hour * HOUR));
        }
    }

    @Test
    void aRushOfAQuarterOfAnHourStandsOutFromItsNeighbours() {
        Rhythm rhythm =
                Rhythm.fit(Kind.PARKING_BAY, bays(7, millis -> millis % DAY / (15 * MINUTE) == 72 ? 0.3 : 0.02));
        long rushMillis = START + 9 * DAY + 18 * HOUR;
        assertThat(rhythm.pulse(Profile.UP, rushMillis, 10 * MINUTE)).isGreaterThan(3);
        assertThat(rhythm.pulse(Profile.UP, rushMillis + HOUR / 2, 10 * MINUTE)).isLessThan(0.7f);
        assertThat(rhythm.pulse(Profile.UP, rushMillis - 6 * HOUR, HOUR)).isBetween(0.85f, 1.15f);
    }

    /** Read every two minutes, with a chance of changing that depends on the time since the start. */
    private static List<History> bays(int days, LongToDoubleFunction changes) {
        SplittableRandom random = new SplittableRandom(1);
        long[] times = LongStream.range(0, days * DAY / (2 * MINUTE))
                .map(row -> START + 2 * MINUTE * row)
                .toArray();
        return Stream.generate(() -> {
                    double[] values = new double[times.length];
                    for (int row = 1; row < values.length; row++) {
                        boolean changed = random.nextDouble() < changes.applyAsDouble(times[row] - MINUTE - START);
                        values[row] = changed ? 1 - values[row - 1] : values[row - 1];
                    }
                    return History.ofSamples(times, values);
                })
                .limit(100)
                .toList();
    }
}
