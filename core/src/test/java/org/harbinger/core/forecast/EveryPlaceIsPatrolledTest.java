package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.MixedFleet.Reporting;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A flood over a town that nobody asks about is found, whatever else its district hears. Each seed draws how long the town's history
 * has been its only evidence, and some calm gauges that report by themselves, in that town or another.
 */
class EveryPlaceIsPatrolledTest {
    private static final Reporting[] OTHERS = {Reporting.READ, Reporting.ON_A_CLOCK, Reporting.ON_CHANGE};

    /**
     * Six minutes into a flood.
     *
     * @param mingled whether gauges that do not flood stand among those that do
     */
    private record Outcome(long readInFlood, long sureToBeLow, boolean mingled) {}

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void patrolsFindAFlood(int seed) {
        Outcome outcome = flood(seed);

        assertThat(outcome.readInFlood).isGreaterThanOrEqualTo(3);
        if (!outcome.mingled) {
            assertThat(outcome.sureToBeLow).isZero();
        }
    }

    @Test
    @KnownBug(
            value = "calm gauges that push often pass for a fair sample of the gauges around them",
            failsWith = "Expecting empty but was: ")
    void noGaugeIsSureToBeLowBesideCalmOnesEither() {
        assertThat(IntStream.range(0, 300)
                        .filter(seed -> flood(seed).sureToBeLow > 0)
                        .limit(1))
                .isEmpty();
    }

    private static Outcome flood(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long imported = START + HOUR;
        long flood = imported + 1 + random.nextInt(2) * random.nextLong(HOUR);
        Reporting others = OTHERS[seed % OTHERS.length];
        // A read in the town itself is as good as a patrol.
        boolean sameTown = others != Reporting.READ && random.nextBoolean();
        double apart = sameTown ? 2 : random.nextDouble(20, 150);
        int calm = new int[] {0, 2, 20}[random.nextInt(3)];
        MixedFleet fleet = new MixedFleet(random);
        fleet.add(140, 0, Reporting.WHEN_ASKED, HOUR, PushingGauges.rise(flood, 1, 2));
        fleet.add(calm, apart, others, random.nextInt(1, 11) * MINUTE, _ -> 0);
        fleet.runUntil(imported);
        fleet.importHistory(0);
        long now = flood + 6 * MINUTE;

        fleet.runUntil(now);

        Forecaster forecaster = fleet.forecaster;
        return new Outcome(
                Arrays.stream(fleet.slotsAt(0))
                        .filter(slot -> forecaster.lastReadMillis(slot) > flood)
                        .count(),
                Arrays.stream(fleet.slotsAt(0))
                        .filter(slot ->
                                forecaster.probability(slot, Range.atLeast(2), now) < Query.DEFAULT_REJECT_BELOW)
                        .count(),
                sameTown && calm > 0);
    }
}
