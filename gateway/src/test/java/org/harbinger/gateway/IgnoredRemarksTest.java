package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IgnoredRemarksTest {
    /** 2027-01-15T08:00:00Z. */
    private static final long SENT = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"age\": {\"seconds\": 600}",
                "\"time\": {\"year\": 2026, \"month\": 12, \"day\": 11, \"hour\": 8}",
                "\"meta\": {\"stale\": true}",
                "\"meta\": {\"valid\": false}",
                "\"sensor\": {\"error\": \"fan stalled\"}",
                "\"errors\": [\"fan stalled\"]",
                "\"error_message\": \"fan stalled\"",
                "\"sensor_error\": true",
                "\"status\": \"sensor error\"",
                "\"status\": \"failure\"",
                "\"state\": \"error\"",
                "\"station\": {\"is_renting\": false}"
            })
    void aValueThatItsDeviceCallsOldOrFaultyIsNotFresh(String member) {
        byte[] body = ("{\"value\": 0, " + member + "}").getBytes(StandardCharsets.UTF_8);

        assertThat(Payloads.read(body, OptionalLong.empty(), SENT, SENT + 200, new DeviceClock())
                        .result())
                .isNotEqualTo(Result.RESULT_READING);
    }
}
