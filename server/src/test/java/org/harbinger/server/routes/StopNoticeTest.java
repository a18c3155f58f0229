package org.harbinger.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StopNoticeTest {
    private long nowNanos;
    private final StopNotice notice = new StopNotice(() -> nowNanos);

    @ParameterizedTest
    @CsvSource({"0, 0, 0, 0", "1, 2, 0, 0", "2, 2, 0, 7", "50, 10, 0, 7", "50, 2, 60, 0"})
    void onlyAServerThatIsBeingCheckedGivesNotice(int checks, int periodS, int quietS, int noticeS) {
        for (int check = 0; check < checks; check++) {
            assertThat(notice.passesCheck()).isTrue();
            nowNanos += Duration.ofSeconds(periodS).toNanos();
        }
        nowNanos += Duration.ofSeconds(quietS).toNanos();

        assertThat(notice.give()).hasSeconds(noticeS);
        assertThat(notice.passesCheck()).isFalse();
    }
}
