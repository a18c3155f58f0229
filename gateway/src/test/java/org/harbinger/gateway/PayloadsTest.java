package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;

class PayloadsTest {
    /** 2027-01-15T08:00:00Z. */
    private static final long SENT = 1_800_000_000_000L;

    @Test
    void aValueMeasuredOnRequestIsFresh() {
        assertThat(read("-0.25\n")).isEqualTo(Reply.fresh(-0.25));
        assertThat(read("true")).isEqualTo(Reply.fresh(1));
        assertThat(read("{\"value\": 7, \"time\": 1800000000100}")).isEqualTo(Reply.fresh(7));
        assertThat(read("{\"value\": 7, \"time\": \"2027-01-15T09:00:00.1+01:00\"}"))
                .isEqualTo(Reply.fresh(7));
    }

    @Test
    void anOldValueIsNeverFreshHoweverQuicklyItComes() {
        assertThat(read("{\"value\": 7, \"time\": 1797926400}")).isEqualTo(Reply.aged(7, 24 * 86_400_000L));
        assertThat(Payloads.read(new byte[] {'7'}, OptionalLong.of(0), SENT, SENT))
                .isEqualTo(Reply.aged(7, 0));
    }

    @Test
    void aTimeAnHourAheadOrUnreadableLeavesTheAgeUnknown() {
        for (String time : new String[] {"1800003600", "null", "-5", "\"2027-01-15T08:00:00\""}) {
            assertThat(read("{\"value\": 7, \"time\": " + time + "}")).isEqualTo(Reply.stale(7));
        }
    }

    @Test
    void anythingElseIsNoReply() {
        for (String body : new String[] {"", "7 bikes", "1,5", "\"7\"", "{}", "1e999", "[7]"}) {
            assertThat(read(body)).as(body).isEqualTo(Reply.NONE);
        }
    }

    @Property(seed = "1")
    void noBytesMakeItThrow(@ForAll byte[] body) {
        assertThat(Payloads.read(body, OptionalLong.empty(), SENT, SENT).value())
                .isFinite();
    }

    private static Reply read(String body) {
        return Payloads.read(body.getBytes(StandardCharsets.UTF_8), OptionalLong.empty(), SENT, SENT + 200);
    }
}
