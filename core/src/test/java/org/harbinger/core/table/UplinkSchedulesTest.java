package org.harbinger.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.harbinger.core.table.UplinkSchedules.Schedule;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class UplinkSchedulesTest {
    private static final long PERIOD_MILLIS = 900_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final UplinkSchedules schedules = new UplinkSchedules(1);
    private long atMillis = 1_800_000_000_000L;

    UplinkSchedulesTest() {
        schedules.set(0, Schedule.NEVER_PUSHED);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.7})
    void aPeriodicDeviceIsSampledDespiteJitterAndLoss(double repeatChance) {
        LongSupplier gaps = () -> periodsUntil(0.95) * PERIOD_MILLIS + random.nextInt(-20_000, 20_000);

        assertThat(sampledShare(gaps, () -> random.nextDouble() < repeatChance)).isGreaterThan(0.97);
    }

    @Test
    void aDeviceThatSendsEachChangeAtOnceIsNot() {
        assertThat(sampledShare(() -> 1 + (long) (PERIOD_MILLIS * random.nextExponential()), () -> false))
                .isLessThan(0.001);
    }

    @Test
    void norIsOneThatLooksEachPeriodAndSendsOnlyChanges() {
        assertThat(sampledShare(() -> periodsUntil(0.3) * PERIOD_MILLIS, () -> false))
                .isLessThan(0.05);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0.05, 0, 0.1", "0.7, 0.97, 1"})
    void aStateThatFlipsAtASteadyPaceIsNoSampleUnlessItOftenRepeats(double repeatChance, double least, double most) {
        int sampled = 0;
        for (int push = 0; push < 20_000; push++) {
            atMillis += PERIOD_MILLIS;
            sampled += schedules.noteState(0, atMillis, random.nextDouble() < repeatChance) ? 1 : 0;
        }

        assertThat(sampled / 20_000.0).isBetween(least, most);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 0.3", "false, 0.3", "false, 0.5"})
    void samplesRepeatAsOftenAsPushesDo(boolean twoStates, double loss) {
        int sampled = 0;
        int repeated = 0;
        for (int push = 0; push < 40_000; push++) {
            atMillis += periodsUntil(1 - loss) * PERIOD_MILLIS;
            boolean repeats = random.nextDouble() < 0.6;
            if (twoStates ? schedules.noteState(0, atMillis, repeats) : schedules.noteLevel(0, atMillis, repeats)) {
                sampled++;
                repeated += repeats ? 1 : 0;
            }
        }

        assertThat((double) repeated / sampled).isBetween(0.58, 0.62);
    }

    @Test
    void theNextIsExpectedFromTheThirdUntilThreeAreLost() {
        for (int push = 0; push < 3; push++) {
            assertThat(schedules.nextMillis(0, atMillis + 1)).isEqualTo(UplinkSchedules.NONE);
            atMillis += PERIOD_MILLIS;
            schedules.noteLevel(0, atMillis, false);
        }

        assertThat(schedules.nextMillis(0, atMillis - 1)).isEqualTo(atMillis + PERIOD_MILLIS);
        assertThat(schedules.nextMillis(0, atMillis + PERIOD_MILLIS + 1)).isEqualTo(atMillis + 2 * PERIOD_MILLIS);
        assertThat(schedules.nextMillis(0, atMillis + 3 * PERIOD_MILLIS + 1)).isEqualTo(UplinkSchedules.NONE);
    }

    @Test
    void aNewPeriodIsSoonLearnt() {
        sampledShare(() -> PERIOD_MILLIS, () -> false);

        for (int push = 0; push < 5; push++) {
            atMillis += 60_000;
            schedules.noteLevel(0, atMillis, false);
        }

        assertThat(schedules.nextMillis(0, atMillis + 1)).isEqualTo(atMillis + 60_000);
    }

    private long periodsUntil(double chance) {
        long periods = 1;
        while (random.nextDouble() >= chance) {
            periods++;
        }
        return periods;
    }

    private double sampledShare(LongSupplier gaps, BooleanSupplier repeats) {
        int sampled = 0;
        for (int push = 0; push < 20_000; push++) {
            atMillis += gaps.getAsLong();
            sampled += schedules.noteLevel(0, atMillis, repeats.getAsBoolean()) ? 1 : 0;
        }
        return sampled / 20_000.0;
    }
}
