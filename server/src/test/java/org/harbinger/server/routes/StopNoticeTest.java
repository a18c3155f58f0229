package org.harbinger.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class StopNoticeTest {
    private long nowNanos;
    private Duration slept = Duration.ZERO;
    private final StopNotice notice = new StopNotice(() -> nowNanos);

    @ParameterizedTest
    @CsvSource({"0, 0, 0, 2200", "1, 2, 0, 2200", "2, 2, 0, 7000", "50, 10, 0, 7000", "50, 2, 60, 2200"})
    void onlyAServerThatIsBeingCheckedGivesTheWholeNotice(int checks, int periodS, int quietS, int noticeMillis) {
        for (int check = 0; check < checks; check++) {
            assertThat(notice.passesCheck()).isTrue();
            nowNanos += Duration.ofSeconds(periodS).toNanos();
        }
        nowNanos += Duration.ofSeconds(quietS).toNanos();

        notice.give(time -> slept = slept.plus(time));

        assertThat(slept).hasMillis(noticeMillis);
    }

    @Test
    void aBalancerThatHasOnlyJustStartedGetsItToo() {
        notice.give(time -> {
            assertThat(notice.passesCheck()).isFalse();
            slept = slept.plus(time);
        });

        assertThat(slept).hasSeconds(7);
    }
}
