package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's clock may be wrong by any amount, so its time never shows that it measured on request. */
@Tag("fast")
class DeviceClockTest {
    private static final long SENT = 1_800_000_000_000L;
    private static final ReplyFormat ON_REQUEST = ReplyFormat.parse("", "", "", "", true);

    @Test
    void aFirstReplyOf20SecondsAgoFromAClockThatIsAsFarAheadVerifiesNothing() {
        long sampledMillis = 100 - 20_000;

        assertThat(read(sampledMillis + 20_000, ReplyFormat.UNDECLARED).result())
                .isEqualTo(Result.RESULT_STALE_READING);
    }

    @ParameterizedTest
    @ValueSource(longs = {-40_000, -900, 0, 100, 700, 20_000})
    void noTimeVerifiesByItself(long afterRequestMillis) {
        assertThat(read(afterRequestMillis, ReplyFormat.UNDECLARED).result()).isEqualTo(Result.RESULT_STALE_READING);
        assertThat(read(afterRequestMillis, ReplyFormat.parse("/value", "/time", "", "", false))
                        .result())
                .isEqualTo(Result.RESULT_STALE_READING);
    }

    @ParameterizedTest
    @ValueSource(longs = {-5_000, -900, 100, 20_000})
    void aDeviceThatIsDeclaredToMeasureOnRequestNeedsNoGoodClock(long afterRequestMillis) {
        assertThat(read(afterRequestMillis, ON_REQUEST)).isEqualTo(Reply.fresh(7));
    }

    @Test
    void aTimeThatContradictsTheDeclarationWinsAndIsNamed() {
        Reply reply = read(-5_001, ON_REQUEST);

        assertThat(reply.withProblem("")).isEqualTo(Reply.aged(7, 5_001));
        assertThat(reply.problem()).contains("measures_on_request");
    }

    private static Reply read(long afterRequestMillis, ReplyFormat format) {
        byte[] body =
                ("{\"value\": 7, \"time\": " + (SENT + afterRequestMillis) + "}").getBytes(StandardCharsets.UTF_8);
        return Payloads.read(body, format, OptionalLong.empty(), SENT, SENT + 200);
    }
}
