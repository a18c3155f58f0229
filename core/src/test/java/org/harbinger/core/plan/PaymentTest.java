package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentTest {
    private static final int HOUR = 3600;
    private static final double DAILY_ALLOWANCE = 0.01;
    private static final double HOURLY_ALLOWANCE = 0.012;

    private Payment payment = new Payment();

    @ParameterizedTest
    @ValueSource(doubles = {15, 50, 200})
    void aDayStaysWithinItsAllowanceWhateverThatCosts(double neededPayment) {
        pass(HOUR, neededPayment);

        assertThat(pass(24 * HOUR, neededPayment)).isCloseTo(DAILY_ALLOWANCE, withinPercentage(3));
    }

    @Test
    void aBadMinuteMovesNothingAndABadHourIsCaughtInTime() {
        pass(12 * HOUR, 50);
        double calm = payment.now();
        pass(60, 400);
        assertThat(payment.now()).isCloseTo(calm, withinPercentage(5));

        // Left alone, this hour would use 1.65 of its allowance.
        assertThat(pass(HOUR, 270)).isLessThan(1.12 * HOURLY_ALLOWANCE);
    }

    @Test
    void aCopyOfTheBooksCarriesOnAlike() {
        pass(HOUR, 400);
        Payment copy = new Payment();
        copy.adopt(payment.usual(), payment.books());
        double errors = pass(HOUR, 100);

        payment = copy;

        assertThat(pass(HOUR, 100)).isEqualTo(errors);
    }

    /** Returns the mean errors, where paying {@code neededPayment} would just meet the daily allowance. */
    private double pass(int seconds, double neededPayment) {
        double sum = 0;
        for (int second = 0; second < seconds; second += 5) {
            double errors = DAILY_ALLOWANCE * Math.pow(neededPayment / payment.now(), 0.4);
            payment.settle(errors, DAILY_ALLOWANCE, 1, 5);
            payment.hurry(errors / HOURLY_ALLOWANCE, 5);
            sum += 5 * errors;
        }
        return sum / seconds;
    }
}
