package org.harbinger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class ClientDeadlineTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    /** The client moves so many bytes in each of 300 seconds, and then none. */
    @ParameterizedTest
    @CsvSource({"0, 60", "1000, 120", "2000, 360", "1000000, 360"})
    void bytesThatMoveEarnTimeButNoneToKeep(int bytesASecond, int overdueAtSecond) {
        Turn turn = new Turn();
        long startNanos = System.nanoTime();
        ClientDeadline deadline = new ClientDeadline(turn, startNanos);
        int second = 0;
        long nowNanos;
        do {
            nowNanos = startNanos + ++second * SECOND_NANOS;
            deadline.progressed(nowNanos, second <= 300 ? bytesASecond : 0);
        } while (!deadline.isOverdue(nowNanos, false));

        assertThat(second).isEqualTo(overdueAtSecond);
        assertThat(turn.stateAt(nowNanos).lastedNanos()).isEqualTo(ConnectionLimiter.CLIENT_TIMEOUT_NANOS);
    }
}
