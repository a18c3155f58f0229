package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Test;

class AgedReplyTest {
    private static final long SENT = 1_800_000_000_000L;

    /** The device answered at once from a sample that was 3 s old, and the answer spent 3.2 s on the radio. */
    @Test
    void aSlowRadioDoesNotMakeAnAgedValueFresh() {
        byte[] body = "{\"value\": 7, \"age\": 3}".getBytes(StandardCharsets.UTF_8);

        assertThat(Payloads.read(body, OptionalLong.empty(), SENT, SENT + 3_200, new DeviceClock())
                        .result())
                .isEqualTo(Result.RESULT_STALE_READING);
    }
}
