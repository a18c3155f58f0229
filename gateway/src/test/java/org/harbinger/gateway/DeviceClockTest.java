package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeviceClockTest {
    private static final long SENT = 1_800_000_000_000L;

    private final DeviceClock clock = new DeviceClock();

    @ParameterizedTest
    @ValueSource(longs = {20_000, 2_000, -40_000})
    void afterAStrayTimeOnlyTheSecondThatLooksLikeNowVerifies(long strayMillis) {
        read(strayMillis);
        read(-300);

        assertThat(read(100)).isEqualTo(Result.RESULT_STALE_READING);
        assertThat(read(100)).isEqualTo(Result.RESULT_READING);
    }

    @ParameterizedTest
    @ValueSource(longs = {-900, 100, 700})
    void aNearMissCostsTheNextReplyNothing(long nearMillis) {
        read(nearMillis);

        assertThat(read(100)).isEqualTo(Result.RESULT_READING);
    }

    /** A device with a right clock that measures on request sends the same bytes, and must verify. */
    @Test
    @ExpectedToFail(value = "a first reply shows nothing of its clock", withExceptions = AssertionError.class)
    void aFirstReplyOf20SecondsAgoFromAClockThatIsAsFarAheadVerifiesNothing() {
        long sampledMillis = 100 - 20_000;

        assertThat(read(sampledMillis + 20_000)).isEqualTo(Result.RESULT_STALE_READING);
    }

    private Result read(long afterRequestMillis) {
        byte[] body =
                ("{\"value\": 7, \"time\": " + (SENT + afterRequestMillis) + "}").getBytes(StandardCharsets.UTF_8);
        return Payloads.read(body, OptionalLong.empty(), SENT, SENT + 200, clock)
                .result();
    }
}
