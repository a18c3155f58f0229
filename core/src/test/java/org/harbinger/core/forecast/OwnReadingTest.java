package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.MixedFleet.Reporting;
import org.junit.jupiter.api.Test;

/**
 * A gauge whose last reading shows where the water has come to rest is never sure to be far from there. Each seed draws a flood, and a
 * fleet that mixes reads, pushes on a clock and pushes on change.
 */
class OwnReadingTest {
    private static final int SEEDS = Integer.getInteger("seeds", 60);
    private static final long FLOOD = START + 3 * HOUR;

    @Test
    void aForecastNeverAddsWhatTheSensorHasShownAlready() {
        assertThat(failures(seed -> {
                    SplittableRandom random = new SplittableRandom(seed);
                    double height = random.nextDouble(0.5, 2) * (random.nextInt(4) == 0 ? -0.4 : 1);
                    long length = random.nextBoolean() ? 1 : random.nextLong(MINUTE, 8 * MINUTE);
                    long from = FLOOD + random.nextLong(5 * MINUTE);
                    LongToDoubleFunction rise = PushingGauges.rise(from, length, height);
                    MixedFleet fleet = new MixedFleet(random);
                    long period = random.nextInt(1, 4) * 10L * MINUTE;
                    fleet.add(60, 0, random.nextBoolean() ? Reporting.IN_ROUNDS : Reporting.ON_A_CLOCK, period, rise);
                    fleet.add(20, 0, Reporting.ON_CHANGE, 20 * MINUTE, rise);
                    fleet.add(10 * random.nextInt(2), 0, Reporting.READ, 30 * MINUTE, rise);
                    return sureAndWrong(fleet, 0, from + length, Math.abs(height) / 2);
                }))
                .isEmpty();
    }

    /** Both towns rise together. The far one then goes on, stops, or falls again. */
    @Test
    void noFarPlaceOverrulesIt() {
        assertThat(failures(seed -> {
                    SplittableRandom random = new SplittableRandom(seed);
                    long length = random.nextInt(4) == 0 ? 1 : 10 * MINUTE;
                    LongToDoubleFunction shared = PushingGauges.rise(FLOOD, length, 1);
                    LongToDoubleFunction later = switch (seed % 3) {
                        case 0 -> PushingGauges.rise(FLOOD + length, HOUR, 3);
                        case 1 -> PushingGauges.rise(FLOOD + length + random.nextLong(10 * MINUTE), 10 * MINUTE, -1);
                        default -> _ -> 0;
                    };
                    MixedFleet fleet = new MixedFleet(random);
                    fleet.add(
                            60, 0, random.nextInt(3) == 0 ? Reporting.READ : Reporting.ON_A_CLOCK, 30 * MINUTE, shared);
                    fleet.add(10 * random.nextInt(2), 0, Reporting.ON_CHANGE, 20 * MINUTE, shared);
                    fleet.add(
                            60,
                            random.nextDouble(20, 150),
                            random.nextBoolean() ? Reporting.READ : Reporting.ON_A_CLOCK,
                            random.nextBoolean() ? 2 * MINUTE : 10 * MINUTE,
                            millis -> shared.applyAsDouble(millis) + later.applyAsDouble(millis));
                    return sureAndWrong(fleet, 0, FLOOD + length, 0.27);
                }))
                .isEmpty();
    }

    private static List<String> failures(IntFunction<List<String>> trial) {
        return IntStream.range(0, SEEDS)
                .mapToObj(seed -> {
                    List<String> wrong = trial.apply(seed);
                    return wrong.isEmpty() ? "" : "\nseed " + seed + ": " + wrong.size() + ", as " + wrong.getLast();
                })
                .filter(failure -> !failure.isEmpty())
                .toList();
    }

    /** For an hour after a town's water has come to rest, asks about those of its gauges that have reported since. */
    private static List<String> sureAndWrong(MixedFleet fleet, double kilometers, long restMillis, double margin) {
        List<String> wrong = new ArrayList<>();
        for (long now = restMillis + MINUTE; now < restMillis + HOUR; now += 2 * MINUTE) {
            fleet.runUntil(now);
            for (int slot : fleet.slotsAt(kilometers)) {
                double last = fleet.forecaster.lastValue(slot);
                float above = fleet.forecaster.probability(slot, Range.atLeast(last + margin), now);
                float below = 1 - fleet.forecaster.probability(slot, Range.atLeast(last - margin), now);
                if (fleet.forecaster.lastReadMillis(slot) >= restMillis
                        && Math.max(above, below) > 1 - Query.DEFAULT_REJECT_BELOW) {
                    wrong.add("%s gauge %d at minute %d, read at %d: %.3f above, %.3f below"
                            .formatted(
                                    fleet.reportingOf(slot),
                                    slot,
                                    (now - restMillis) / MINUTE,
                                    (fleet.forecaster.lastReadMillis(slot) - restMillis) / MINUTE,
                                    above,
                                    below));
                }
            }
        }
        return wrong;
    }
}
