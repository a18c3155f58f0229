package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import org.junit.jupiter.api.Test;

class TrustTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Trust trust = new Trust();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void honestForecastsAreLeftAlone() {
        testForAnHour((risk, _) -> risk);

        assertThat(trust.realRisk(0.1f, HOUR_MILLIS)).isBetween(0.09f, 0.11f);
        assertThat(trust.realRisk(0, HOUR_MILLIS)).isLessThan(0.003f);
    }

    @Test
    void changesThatTheModelCannotImagineBecomeDoubtThatGrowsWithAgeAndLaterFades() {
        testForAnHour((risk, hours) -> risk + 0.1 * hours);
        assertThat(trust.realRisk(0, HOUR_MILLIS)).isBetween(0.07f, 0.12f);

        for (int hour = 0; hour < 4; hour++) {
            testForAnHour((risk, _) -> risk);
        }
        assertThat(trust.realRisk(0, HOUR_MILLIS)).isLessThan(0.005f);
    }

    private void testForAnHour(DoubleBinaryOperator realRisk) {
        for (int second = 0; second < 3600; second++) {
            for (int read = 0; read < 10; read++) {
                float risk = (float) (0.3 * Math.pow(random.nextDouble(), 4));
                double hours = random.nextDouble();
                boolean failed = random.nextDouble() < realRisk.applyAsDouble(risk, hours);
                trust.test(risk, (long) (hours * HOUR_MILLIS), failed, 1);
            }
            trust.update(1, 1);
        }
    }
}
