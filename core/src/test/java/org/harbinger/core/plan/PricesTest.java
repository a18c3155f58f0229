package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.core.plan.wire.Sample;
import org.junit.jupiter.api.Test;

class PricesTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Prices prices = new Prices();

    @Test
    void sureRejectionsAreDoubtedLessOnlyWhileNearlyNothingMatches() {
        float scarce = doubtAfterAnHour(0);
        float usual = doubtAfterAnHour(0.02f);

        assertThat(scarce).isPositive().isLessThan(usual / 5);
        assertThat(usual).isEqualTo(new Trust().realRisk(0, HOUR_MILLIS));
    }

    private float doubtAfterAnHour(float matches) {
        Sample sample = Sample.newBuilder().setWeight(30).setMatches(matches).build();
        for (int second = 0; second < 3600; second += 5) {
            prices.note(sample, Standing.USUAL, 0, 0);
            prices.trust(false).test(0, HOUR_MILLIS, false, 1);
            prices.update(5);
            prices.steer(5);
        }
        return prices.trust(false).realRisk(0, HOUR_MILLIS);
    }
}
