package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DoubtTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Doubt doubt = new Doubt();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void honestForecastsAreLeftAlone() {
        testForAnHour(0);

        assertThat(doubt.risk(0.1f, HOUR_MILLIS)).isBetween(0.09f, 0.11f);
        assertThat(doubt.risk(0, HOUR_MILLIS)).isLessThan(0.003f);
    }

    @Test
    void changesThatTheModelCannotImagineBecomeDoubtThatGrowsWithAgeAndLaterFades() {
        testForAnHour(0.1);
        assertThat(doubt.risk(0, HOUR_MILLIS)).isBetween(0.07f, 0.12f);

        testForAnHour(0);
        testForAnHour(0);
        assertThat(doubt.risk(0, HOUR_MILLIS)).isLessThan(0.005f);
    }

    private void testForAnHour(double unseenPerHour) {
        for (int second = 0; second < 3600; second++) {
            for (int read = 0; read < 10; read++) {
                float risk = (float) (0.3 * Math.pow(random.nextDouble(), 4));
                double hours = random.nextDouble();
                doubt.test(risk, (long) (hours * HOUR_MILLIS), random.nextDouble() < risk + unseenPerHour * hours);
            }
            doubt.pass(1);
        }
    }
}
