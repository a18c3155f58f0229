package org.harbinger.core.arm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.ShardSearch;
import org.junit.jupiter.api.Test;

/** A dock that read 7 at time 0 and was armed at 4.5, under a plain forecast that gives every range 0.6. */
class ArmedOddsTest implements ShardSearch.Odds {
    private static final int GAP_MILLIS = 300_000;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final HeldArm ARM =
            HeldArm.confirmed(new Terms(List.of(4.5), 63, GAP_MILLIS, 3, 0, 0, Terms.LEAST_LEAP_MILLIS), 1, 7, 0, null);

    private final Arms arms = new Arms();
    private final ArmedOdds odds = new ArmedOdds(Kind.BIKE_DOCK, arms, this);

    @Test
    void silenceDecidesOnlyTheRangesThatTheEdgesDo() {
        arms.set(0, ARM);

        assertThat(chance(Range.atLeast(5), HOUR_MILLIS)).isBetween(0.99f, 0.9999f);
        assertThat(chance(Range.atLeast(2), HOUR_MILLIS)).isBetween(0.99f, 0.9999f);
        assertThat(chance(Range.atMost(4), HOUR_MILLIS)).isBetween(0.0001f, 0.01f);
        assertThat(chance(Range.atLeast(6), HOUR_MILLIS)).isEqualTo(0.6f);
    }

    @Test
    void silenceIsEvidenceOnlyUpToNow() {
        arms.set(0, ARM);
        float[] soon = new float[1];
        float[] inAnHour = new float[1];

        odds.probabilities(
                new int[] {0}, 0, 1, Range.atLeast(5), new ForecastTime(HOUR_MILLIS, HOUR_MILLIS + 1_000), soon);
        odds.probabilities(
                new int[] {0}, 0, 1, Range.atLeast(5), new ForecastTime(HOUR_MILLIS, 2 * HOUR_MILLIS), inAnHour);

        assertThat(soon[0]).isGreaterThan(0.98f);
        assertThat(inAnHour[0]).isBetween(0.6f, 0.8f);
    }

    @Test
    void silenceSaysNothingWhileNoReportCouldBeMadeOrHeard() {
        arms.set(0, ARM);
        assertThat(chance(Range.atLeast(5), GAP_MILLIS - 1)).isCloseTo(0.6f, within(1e-6f));

        arms.set(0, ARM.unheard(HOUR_MILLIS / 2));
        assertThat(chance(Range.atLeast(5), HOUR_MILLIS)).isCloseTo(0.8f, within(0.01f));

        arms.set(0, ARM.heard(HOUR_MILLIS, true));
        assertThat(chance(Range.atLeast(5), HOUR_MILLIS)).isCloseTo(0.76f, within(0.01f));
        arms.set(0, ARM.heard(HOUR_MILLIS, true).heard(HOUR_MILLIS, false));
        assertThat(chance(Range.atLeast(5), HOUR_MILLIS + GAP_MILLIS)).isCloseTo(0.965f, within(0.01f));
        assertThat(chance(Range.atLeast(5), 2 * HOUR_MILLIS)).isCloseTo(0.992f, within(0.003f));
    }

    @Test
    void aFleetThatLosesItsArmsIsBelievedLess() {
        arms.set(0, ARM);
        for (int read = 0; read < 20_000; read++) {
            odds.test(0, read % 10 == 0 ? 2 : 7, HOUR_MILLIS, false);
        }

        assertThat(chance(Range.atLeast(5), HOUR_MILLIS)).isCloseTo(0.9f, within(0.03f));
    }

    @Test
    void silenceIsBelievedLessAsTheArmAges() {
        arms.set(0, ARM);

        assertThat(1 - chance(Range.atLeast(5), 4 * HOUR_MILLIS))
                .isGreaterThan(2 * (1 - chance(Range.atLeast(5), HOUR_MILLIS)));
    }

    @Test
    void aRushCastsDoubtUntilTheSensorsPeriodHasComeRound() {
        Terms slow = new Terms(List.of(4.5), 63, GAP_MILLIS, 3, 64_000, 0, Terms.LEAST_LEAP_MILLIS);
        arms.set(0, HeldArm.confirmed(slow, 1, 7, 0, null).rushed(HOUR_MILLIS));

        assertThat(chance(Range.atLeast(5), HOUR_MILLIS)).isLessThan(0.9f);
        assertThat(chance(Range.atLeast(5), HOUR_MILLIS + 32_000)).isBetween(0.9f, 0.95f);
        assertThat(chance(Range.atLeast(5), HOUR_MILLIS + 75_000)).isGreaterThan(0.99f);
    }

    /** Seven in ten rises are undone by the time the sensor may speak again, and one in ten falls. */
    @Test
    void whatFollowsAReportIsLearntForEachDirection() {
        Terms slow = new Terms(List.of(4.5), 63, GAP_MILLIS, 3, 64_000, 0, Terms.LEAST_LEAP_MILLIS);
        Random random = new Random(1);
        HeldArm rose = null;
        HeldArm fell = null;
        for (int report = 1; report <= 4_000; report++) {
            long atMillis = report * HOUR_MILLIS;
            boolean rises = report % 2 == 0;
            HeldArm arm = HeldArm.confirmed(slow, 1, 0, 0, null).reported(rises ? 7 : 2, atMillis);
            arms.set(report, arm);
            odds.follow(report);
            if (random.nextDouble() < (rises ? 0.7 : 0.1)) {
                odds.test(report, rises ? 2 : 7, atMillis + 64_500, true);
                arms.set(report, null);
            }
            rose = rises ? arm : rose;
            fell = rises ? fell : arm;
        }

        arms.set(0, rose);
        assertThat(chance(Range.atLeast(5), rose.wordMillis() + 63_000)).isCloseTo(0.3f, within(0.05f));
        arms.set(0, fell);
        assertThat(chance(Range.atMost(4), fell.wordMillis() + 63_000)).isCloseTo(0.9f, within(0.05f));
    }

    /** A replica that has just been copied holds 2,000 arms, of which one in twenty reports at its next look. */
    @Test
    void armsThatCameInASnapshotDoNotTeachThatEveryLookFindsACrossing() {
        Terms slow = new Terms(List.of(4.5), 63, GAP_MILLIS, 3, 64_000, 0, Terms.LEAST_LEAP_MILLIS);
        HeldArm arm = HeldArm.confirmed(slow, 1, 7, 0, null);
        IntStream.range(0, 2_000).forEach(slot -> arms.set(slot, arm));
        long lookMillis = arm.mutedUntilMillis() + 16 * 64_000;
        float before = chance(Range.atLeast(5), lookMillis);

        for (int slot = 1; slot <= 100; slot++) {
            odds.test(slot, 2, lookMillis + 500, true);
        }

        assertThat(1 - chance(Range.atLeast(5), lookMillis)).isLessThan(2 * (1 - before));
    }

    /** Whatever state the arm is in, no range is less likely than a part of it. */
    @Test
    void chancesOfNestedRangesAgree() {
        ShardSearch.Odds spread = new ArmedOddsTest() {
            @Override
            public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
                double chance = IntStream.rangeClosed(0, 30)
                        .filter(range::contains)
                        .mapToDouble(bikes -> Math.pow(0.25, Math.abs(bikes - 7)) * 0.6)
                        .sum();
                Arrays.fill(out, from, to, (float) Math.clamp(chance, 1e-4, 1 - 1e-4));
            }
        };
        ArmedOdds armed = new ArmedOdds(Kind.BIKE_DOCK, arms, spread);
        HeldArm two = HeldArm.confirmed(
                new Terms(List.of(4.5, 9.5), 63, GAP_MILLIS, 3, 64_000, 2, Terms.LEAST_LEAP_MILLIS), 1, 7, 0, null);
        List<Range> ranges = IntStream.of(-5, 2, 5, 6, 7, 9, 10, 12, 2_000)
                .boxed()
                .flatMap(min -> IntStream.of(-1, 3, 4, 6, 7, 9, 11, 5_000)
                        .filter(max -> max >= min)
                        .mapToObj(max -> new Range(min, max)))
                .toList();
        for (HeldArm arm : List.of(
                ARM, two, two.heard(HOUR_MILLIS, true), two.rushed(HOUR_MILLIS), two.unheard(HOUR_MILLIS / 2))) {
            arms.set(0, arm);
            for (Range whole : ranges) {
                for (Range part : ranges) {
                    if (whole.min() <= part.min() && part.max() <= whole.max()) {
                        assertThat(chance(armed, whole, HOUR_MILLIS))
                                .as("%s beside %s under %s", whole, part, arm)
                                .isGreaterThanOrEqualTo(chance(armed, part, HOUR_MILLIS) - 0.001f);
                    }
                }
            }
        }
    }

    @Test
    void aLastWordLastsNoLongerThanTheKindAllows() {
        arms.set(0, ARM);

        assertThat(odds.limitMillis(0, Range.atLeast(5), HOUR_MILLIS)).isEqualTo(HOUR_MILLIS);
        assertThat(odds.limitMillis(0, Range.atLeast(6), HOUR_MILLIS)).isEqualTo(HOUR_MILLIS);
    }

    private float chance(Range range, long atMillis) {
        return chance(odds, range, atMillis);
    }

    private static float chance(ArmedOdds odds, Range range, long atMillis) {
        float[] chance = new float[1];
        odds.probabilities(new int[] {0}, 0, 1, range, ForecastTime.now(atMillis), chance);
        return chance[0];
    }

    @Override
    public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
        Arrays.fill(out, from, to, 0.6f);
    }

    @Override
    public long lastReadMillis(int slot) {
        return 0;
    }

    @Override
    public boolean isStuck(int slot) {
        return false;
    }
}
