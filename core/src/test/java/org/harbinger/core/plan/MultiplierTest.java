package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.harbinger.api.Family;
import org.harbinger.core.plan.Tally.Figure;
import org.junit.jupiter.api.Test;

/** A plant whose errors fall with the fourth root of what is paid, beside a poller that misses 2%. */
class MultiplierTest {
    private static final double ALLOWED = 1.1 * 0.02 + 0.002;

    private final SplittableRandom random = new SplittableRandom(1);

    @Property(tries = 20, seed = "1")
    void theSecondDayEndsInsideItsAllowanceAndNearItWhateverPaymentThatTakes(
            @ForAll @DoubleRange(min = 60, max = 1800) double needed) {
        Multiplier multiplier = new Multiplier(Constraint.MISSED, Family.TWO_STATE);
        run(multiplier, 36, needed, 0);

        assertThat(run(multiplier, 24, needed, 0)).isBetween(0.9 * ALLOWED, ALLOWED);
    }

    @Test
    void aYoungShardThatStartsWithHalfThePaymentThatItNeedsIsInsideItsAllowanceAfterThreeHours() {
        Multiplier multiplier = new Multiplier(Constraint.MISSED, Family.COUNT);
        run(multiplier, 3, 400, 0);

        assertThat(run(multiplier, 1, 400, 0)).isBetween(0.9 * ALLOWED, ALLOWED);
    }

    @Test
    void theMarginGrowsWithTheMeasuredVarianceAndNeverTakesTheWholeTolerance() {
        Multiplier steady = new Multiplier(Constraint.HOURLY_MISSED, Family.TWO_STATE);
        Multiplier noisy = new Multiplier(Constraint.HOURLY_MISSED, Family.TWO_STATE);
        run(steady, 6, 1, 0);
        run(noisy, 6, 1, 40);

        assertThat(noisy.margin()).isGreaterThan(steady.margin() + 0.05).isLessThan(1);
    }

    @Test
    void errorsThatMeetTheDaysAimRaiseNoBoost() {
        Multiplier payment = new Multiplier(Constraint.MISSED, Family.TWO_STATE);
        run(payment, 36, 200, 0);
        double daysAim = run(payment, 24, 200, 0);

        for (Constraint part : List.of(Constraint.HOURLY_MISSED, Constraint.QUIET_MISSED)) {
            Multiplier boost = new Multiplier(part, Family.TWO_STATE);
            hold(boost, 86_400, daysAim);

            assertThat(boost.value()).as(part.name()).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void aYoungShardLeavesMoreRoomForLuck() {
        Multiplier multiplier = new Multiplier(Constraint.MISSED, Family.TWO_STATE);
        run(multiplier, 4, 200, 8);
        double young = multiplier.margin();

        run(multiplier, 72, 200, 8);

        assertThat(young).isGreaterThan(multiplier.margin() + 0.003);
    }

    @Test
    void anAimOutOfReachWindsUpNoFurtherThanTheCeiling() {
        Multiplier multiplier = new Multiplier(Constraint.HOURLY_MISSED, Family.TWO_STATE);
        run(multiplier, 10, 1e6, 0);
        assertThat(multiplier.value()).isLessThan(Constraint.HOURLY_MISSED.span.most + 1e-6);

        run(multiplier, 1, 0.01, 0);
        assertThat(multiplier.value()).isLessThan(1);
    }

    @Test
    void anIdleShardKeepsItsPaymentAndLosesAHerdsBoost() {
        Multiplier payment = new Multiplier(Constraint.MISSED, Family.TWO_STATE);
        Multiplier boost = new Multiplier(Constraint.CROWDED_MISSED, Family.TWO_STATE);
        run(payment, 1, 400, 0);
        run(boost, 1, 100, 0);
        double before = payment.value();
        assertThat(boost.value()).isGreaterThan(2);

        for (int second = 0; second < 30 * 86_400; second += 60) {
            payment.step(new Tally(), 60, 121);
            boost.step(new Tally(), 60, 121);
        }

        assertThat(payment.value()).isEqualTo(before);
        assertThat(boost.value()).isLessThan(1);
    }

    @Test
    void aBadMinuteMovesNothingAndABadHourIsCaughtInTime() {
        Multiplier hourly = new Multiplier(Constraint.HOURLY_MISSED, Family.TWO_STATE);
        double allowed = 1.2 * 0.02 + 0.004;
        hold(hourly, 2 * 3600, 0.02);
        assertThat(hold(hourly, 60, 1.5 * allowed)).isCloseTo(1.5 * allowed, withinPercentage(5));

        hold(hourly, 3600, 0.02);
        assertThat(hold(hourly, 3600, 1.3 * allowed)).isLessThan(allowed);
    }

    @Test
    void theWeightOfCountsFallsAgainOnceTheirErrorsCancel() {
        Multiplier weight = new Multiplier(Constraint.COUNTS, Family.TWO_STATE);
        count(weight, 2, 0.02);
        double raised = weight.value();
        assertThat(raised).isGreaterThan(2);

        count(weight, 5, 0.001);
        assertThat(weight.value()).isLessThan(raised / 1.5);
    }

    private static void count(Multiplier weight, int hours, double error) {
        for (int second = 0; second < hours * 3600; second += 120) {
            Tally tally = new Tally();
            tally.add(Figure.COUNTED_SECONDS, 120);
            tally.add(Figure.COUNT_ERROR, 120 * error);
            tally.add(Figure.POLLER_COUNT_ERROR, 120 * 0.002);
            weight.step(tally, 120, 121);
        }
    }

    @Test
    void whileReadsWaitABoostNeverRisesAndAfterAWhileMayFall() {
        Multiplier boost = new Multiplier(Constraint.HOURLY_MISSED, Family.CONTINUOUS);
        hold(boost, 600, 1.6 * ALLOWED);
        double before = boost.value();
        assertThat(before).isGreaterThan(1.5).isLessThan(9);

        IntStream.range(0, 50).forEach(_ -> boost.hold(missing(0), 5, 121));
        assertThat(boost.value()).isEqualTo(before);
        IntStream.range(0, 200).forEach(_ -> boost.hold(missing(0.5), 5, 121));
        assertThat(boost.value()).isEqualTo(before);
        IntStream.range(0, 200).forEach(_ -> boost.hold(missing(0), 5, 121));
        assertThat(boost.value()).isLessThan(1);
    }

    @Test
    void anHoursBoostFadesWhileNoAnswersSteerIt() {
        Multiplier boost = new Multiplier(Constraint.HOURLY_MISSED, Family.CONTINUOUS);
        hold(boost, 3600, 0.5);
        assertThat(boost.value()).isGreaterThan(9);

        IntStream.range(0, 120).forEach(_ -> boost.step(new Tally(), 5, 121));
        assertThat(boost.value()).isGreaterThan(9);
        IntStream.range(0, 240).forEach(_ -> boost.step(new Tally(), 5, 121));
        assertThat(boost.value()).isLessThan(1);
    }

    /** Returns the share missed under a boost, where {@code unboosted} would be without it. */
    private static double hold(Multiplier boost, int seconds, double unboosted) {
        double sum = 0;
        for (int second = 0; second < seconds; second += 5) {
            double missed = unboosted / StrictMath.pow(Math.max(1, boost.value()), 0.25);
            boost.step(missing(missed), 5, 121);
            sum += missed;
        }
        return 5 * sum / seconds;
    }

    private static Tally missing(double missed) {
        Tally tally = new Tally();
        tally.add(Figure.QUERIES, 100);
        tally.add(Figure.MATCHES, 100);
        tally.add(Figure.MISSED, 100 * missed);
        tally.add(Figure.POLLER_MISSED, 2);
        return tally;
    }

    /** Returns the share of matches missed. */
    private double run(Multiplier multiplier, int hours, double needed, double noise) {
        double sum = 0;
        for (int second = 0; second < hours * 3600; second += 5) {
            double missed = ALLOWED * StrictMath.pow(needed / multiplier.value(), 0.25);
            missed *= 1 + noise * random.nextDouble(-0.5, 0.5);
            multiplier.step(missing(missed), 5, 121);
            sum += missed;
        }
        return sum / (hours * 720);
    }
}
