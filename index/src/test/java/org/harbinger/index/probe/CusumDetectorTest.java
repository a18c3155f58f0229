package org.harbinger.index.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class CusumDetectorTest {
    private final CusumDetector watch = new CusumDetector();
    private final Random random = new Random(1);

    @Test
    void aCalmDayHasNoRushAndEachStormHasOne() {
        assertThat(rushes(1, 86_400)).isZero();
        for (int storm = 0; storm < 2; storm++) {
            assertThat(rushes(12, 3)).isEqualTo(1);
            assertThat(rushes(12, 60) + rushes(1, 900)).isZero();
        }
    }

    private int rushes(double reportsPerSecond, int seconds) {
        int rushes = 0;
        for (int step = 0; step < 20 * seconds; step++) {
            watch.note(random.nextDouble() < reportsPerSecond / 20 ? 1 : 0, 50);
            rushes += watch.take() ? 1 : 0;
        }
        return rushes;
    }
}
