package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class QuotaTest {
    private final Quota quota = new Quota(0);

    @Test
    void allowsOneSecondsBurstAndThenItsRate() {
        assertThat(taken(100, 0)).isEqualTo(100);
        assertThat(taken(100, 250)).isEqualTo(25);
        assertThat(taken(100, 60_000)).isEqualTo(100);
    }

    @Test
    void allowsRatesUnderOneASecondAndARaiseAppliesAtOnce() {
        assertThat(taken(0.1, 0)).isEqualTo(1);
        assertThat(taken(0.1, 9_999)).isZero();
        assertThat(taken(0.1, 10_000)).isEqualTo(1);
        assertThat(taken(50, 10_000)).isEqualTo(50);
    }

    private long taken(double perSecond, long nowMillis) {
        return IntStream.range(0, 1000)
                .filter(_ -> quota.tryTake(perSecond, nowMillis * 1_000_000))
                .count();
    }

    @Test
    void openWatchesTakeUpToHalfOfTheRate() {
        Quota shared = new Quota(0);
        shared.addWatches((int) Quota.mostWatches(100));

        assertThat(Quota.mostWatches(100)).isEqualTo(200);
        assertThat(IntStream.range(0, 100).filter(_ -> shared.tryTake(100, 0)).count())
                .isEqualTo(50);
    }
}
