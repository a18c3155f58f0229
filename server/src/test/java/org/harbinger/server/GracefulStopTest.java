package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.api.Query;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class GracefulStopTest {
    private static final long FOREVER_MILLIS = 1_000_000;

    private long nowMillis;
    private Duration requestsPatience = Duration.ZERO;

    @ParameterizedTest
    @ValueSource(longs = {7_000, 8_000})
    void shouldLeaveTimeToExitWhenEveryStepRunsOut(long noticeMillis) {
        stop(noticeMillis, 3_000, FOREVER_MILLIS);

        assertThat(nowMillis).isLessThanOrEqualTo(14_000);
        assertThat(requestsPatience).isGreaterThan(Duration.ofMillis(Query.MAX_WAIT_MILLIS));
    }

    @Test
    void shouldGiveASlowHandoverAllOfItsTime() {
        stop(7_000, 3_000, 0);

        assertThat(nowMillis).isEqualTo(10_000);
    }

    @Test
    void shouldEndAsSoonAsEveryStepHas() {
        stop(2_200, 100, 300);

        assertThat(nowMillis).isEqualTo(2_600);
    }

    private void stop(long noticeMillis, long handoverMillis, long requestMillis) {
        GracefulStop.Steps steps = new GracefulStop.Steps() {
            private long handedOverMillis;

            @Override
            public void warnLoadBalancers() {
                nowMillis += noticeMillis;
            }

            @Override
            public void stopListening() {
                handedOverMillis = nowMillis + handoverMillis;
            }

            @Override
            public void awaitHandover(Duration patience) {
                nowMillis = Math.clamp(handedOverMillis, nowMillis, nowMillis + patience.toMillis());
            }

            @Override
            public void answerRequestsUnderWay(Duration patience) {
                requestsPatience = patience;
                nowMillis += Math.min(requestMillis, patience.toMillis());
            }
        };
        GracefulStop.run(steps, () -> Duration.ofMillis(nowMillis).toNanos());
    }
}
