package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class ReadinessTest {
    private long nowMillis;

    /** Each run has 620 s in which {@code led} of the shards have a leader, just after its recovery if it has one. */
    @ParameterizedTest
    @CsvSource({"false, false, 0, 15", "true, false, 1, 12.2", "true, true, 0, 12.2", "true, false, 0, 10"})
    void onlyAnOutageWithinARestLowersTheFloor(boolean recovers, boolean calm, double led, double floor) {
        Readiness readiness = new Readiness(true, () -> nowMillis);
        readiness.setCalm(calm);
        if (recovers) {
            readiness.budgetsSpent();
        }
        while (nowMillis < Workload.DURATION_MILLIS) {
            nowMillis += 1_000;
            readiness.pass(() -> nowMillis <= 620_000 ? led : 1);
        }

        assertThat(readiness.shortfalls(floor + 0.1)).isEmpty();
        assertThat(readiness.shortfalls(floor - 0.1)).singleElement().asString().contains("not driven hard");
    }
}
