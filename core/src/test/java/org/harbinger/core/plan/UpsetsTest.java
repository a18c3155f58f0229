package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UpsetsTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final float SURE = 0.0005f;

    private final Upsets upsets = new Upsets();
    private final Lumpiness lumpiness = new Lumpiness();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aFewFailuresAmongSureForecastsPutAllOfThemInDoubtForAWhile() {
        pass(600, SURE, 0);
        assertThat(upsets.addedRisk(SURE, HOUR_MILLIS)).isZero();

        pass(120, SURE, 0.05);
        assertThat(upsets.addedRisk(SURE, HOUR_MILLIS)).isBetween(0.005f, 0.05f);
        assertThat(upsets.addedRisk(SURE, 10_000)).isLessThan(0.002f);
        assertThat(upsets.addedRisk(0.05f, HOUR_MILLIS)).isZero();

        pass(1200, SURE, 0);
        assertThat(upsets.addedRisk(SURE, HOUR_MILLIS)).isZero();
    }

    @Test
    void failuresThatComeSinglyAreNotLumpy() {
        pass(12 * 3600, 0.05f, 0.05);

        assertThat(lumpiness.variance()).isLessThan(0.03);
    }

    @Test
    void theSameFailuresInOneSixthOfEachHourAre() {
        for (int hour = 0; hour < 12; hour++) {
            pass(3000, 0.05f, 0.02);
            pass(600, 0.05f, 0.2);
        }

        assertThat(lumpiness.variance()).isGreaterThan(0.8);
    }

    private void pass(int seconds, float risk, double realRisk) {
        for (int second = 0; second < seconds; second++) {
            boolean failed = random.nextDouble() < realRisk;
            upsets.test(risk, risk, HOUR_MILLIS, failed);
            lumpiness.test(risk, failed);
            upsets.update(1);
            lumpiness.update(1);
        }
    }
}
