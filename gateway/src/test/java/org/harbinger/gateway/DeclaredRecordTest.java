package org.harbinger.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SenML from a plain CoAP or HTTP device that is declared to measure on request. Its replies take 3 s. */
@Tag("fast")
class DeclaredRecordTest {
    private static final long SENT = 1_800_000_000_000L;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{"n":"a","bv":100,"v":1.5}]                       | /0/v      |       | 101.5 |
            [{"bn":"a","bv":100,"v":0},{"n":"b","v":"1.5"}]    | /1/v      |       | 101.5 |
            [{"n":"a","v":1.5},{"n":"b","bv":100,"t":-9,"v":0}] | /0/v     |       | 1.5   |
            {"data":[{"n":"a","bv":100,"v":1.5,"note":"x"}]}   | /data/0/v |       | 101.5 |
            [{"n":"a","u":"Cel","v":1.5,"t":-8}]               | /0/v      |       | 1.5   | 8000
            [{"bn":"a","bt":1799998000},{"t":200,"v":1.5}]     | /1/v      |       | 1.5   | 1800000
            [{"n":"a","bt":1800000000,"t":-1800,"v":1.5}]      | /0/v      | /0/bt | 1.5   | 1800000
            [{"n":"a","t":1799998200000,"v":1.5}]              | /0/v      | /0/t  | 1.5   | 1800000
            {"bt":-1800,"e":[{"n":"a","bv":true},{"n":"b","v":1.5}]} | /e/1/v |    | 1.5   | 1800000
            [{"t":21.5,"v":3.3}]                               | /0/v      |       | 3.3   |
            {"n":"a","t":21.5,"v":3.3}                         | /v        |       | 3.3   |
            """)
    void theBaseFieldsAndTheTimeCount(String body, String valuePath, String timePath, double value, Long ageMillis) {
        assertThat(read(body, valuePath, timePath == null ? "" : timePath).withProblem(""))
                .isEqualTo(ageMillis == null ? Reply.fresh(value) : Reply.aged(value, ageMillis));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{"n":"a","v":1.5,"scale_":100}]          | unknown SenML label scale_
            [{"n":"a","v":1.5,"bv":"100"}]            | bv that is not a plain number
            [{"n":"a","v":1.5,"vb":true,"bv":100}]    | no one number
            [{"n":"a","v":1.5,"t":"-1800"}]           | t that is not a plain number
            [{"n":"a","v":1.5,"bt":90000,"t":-1800}]  | neither an age nor a Unix time
            [{"n":"a","v":1.5,"bt":1799998200000}]    | neither an age nor a Unix time
            """)
    void whatIsNotUnderstoodIsNoReading(String body, String cause) {
        Reply reply = read(body, "/0/v", "");

        assertThat(reply.result()).isEqualTo(Result.RESULT_NO_REPLY);
        assertThat(reply.problem()).contains(cause);
    }

    private static Reply read(String body, String valuePath, String timePath) {
        ReplyFormat format = ReplyFormat.parse(valuePath, timePath, "", "", true);
        return Payloads.read(body.getBytes(UTF_8), format, OptionalLong.empty(), SENT, SENT + 3_000);
    }
}
