package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.StringLength;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Replies are written with apostrophes for quotes. */
@Tag("fast")
class PayloadsTest {
    /** 2027-01-15T08:00:00Z. */
    private static final long SENT = 1_800_000_000_000L;

    private static final ReplyFormat ON_REQUEST = ReplyFormat.parse("", "", "", "", true);
    private static final ReplyFormat VALUE_ON_REQUEST = ReplyFormat.parse("/value", "", "", "", true);

    @Test
    void aValueAloneVerifiesOnlyIfItsDeviceIsDeclared() {
        assertThat(read("-0.25\n", ON_REQUEST)).isEqualTo(Reply.fresh(-0.25));
        assertThat(read("true", ON_REQUEST)).isEqualTo(Reply.fresh(1).asBoolean());
        assertThat(read("{'value': 450}", ON_REQUEST)).isEqualTo(Reply.fresh(450));
        assertThat(read("{'value': 7, 'is_renting': 1, 'out_of_service': false}", ON_REQUEST))
                .isEqualTo(Reply.fresh(7));

        assertThat(read("-0.25\n")).isEqualTo(Reply.aged(-0.25, 0));
        assertThat(read("true")).isEqualTo(Reply.aged(1, 0).asBoolean());
        assertThat(read("{'value': 450}")).isEqualTo(Reply.aged(450, 0));
    }

    @Test
    void aTimeDatesTheValueInEachOfItsForms() {
        for (String time : List.of(
                "1799999400",
                "1799999400000",
                "1799999400000000",
                "'1799999400'",
                "'2027-01-15T08:50:00+01:00'",
                "'2027-01-15 07:50:00Z'")) {
            assertThat(read("{'value': 7, 'time': " + time + "}")).as(time).isEqualTo(Reply.aged(7, 600_000));
        }
        Reply old = read("{'value': 7, 'time': 1797926400}");
        assertThat(old.withProblem("")).isEqualTo(Reply.aged(7, 24 * 86_400_000L));
        assertThat(old.problem()).contains("over an hour old");
    }

    @Test
    void aTimeAnHourAheadOrUnreadableLeavesTheAgeUnknownAndIsNamed() {
        for (String time : List.of("1800003600", "null", "-5", "86400", "'2027-01-15T08:00:00'", "{'hour': 8}")) {
            Reply reply = read("{'value': 7, 'time': " + time + "}");
            assertThat(reply.withProblem("")).as(time).isEqualTo(Reply.stale(7));
            assertThat(reply.problem()).contains("time");
        }
    }

    /** The device answered at once from a sample that was 3 s old, and the answer spent 3.2 s on the radio. */
    @Test
    void anAgeCountsBackFromTheRequestAndNeverVerifies() {
        for (ReplyFormat format : List.of(ReplyFormat.UNDECLARED, ON_REQUEST, VALUE_ON_REQUEST)) {
            assertThat(Payloads.read(bytes("{'value': 7, 'age': 3}"), format, OptionalLong.empty(), SENT, SENT + 3_200))
                    .isEqualTo(Reply.aged(7, 3_000));
            assertThat(read("{'value': 7, 'age': 0}", format))
                    .as("whole seconds")
                    .isEqualTo(Reply.aged(7, 0));
            assertThat(read("{'value': 7, 'age': 0.0004}", format)).isEqualTo(Reply.aged(7, 0));
            assertThat(Payloads.read(bytes("{'value': 7, 'age': 3}"), format, OptionalLong.of(2_000), SENT, SENT))
                    .isEqualTo(Reply.aged(7, 5_000));
        }
    }

    @Test
    void aCacheOverrulesEveryDeclaration() {
        for (ReplyFormat format : List.of(ReplyFormat.UNDECLARED, ON_REQUEST, VALUE_ON_REQUEST)) {
            for (String body : List.of("{'value': 7}", "{'value': 7, 'time': 1800000000000}")) {
                assertThat(Payloads.read(bytes(body), format, OptionalLong.of(0), SENT, SENT))
                        .isEqualTo(Reply.aged(7, 0));
            }
        }
    }

    @Test
    void aDeviceMaySayThatItIsOutOfService() {
        for (String member : List.of(
                "'is_renting': false",
                "'is_renting': 0",
                "'in_service': false",
                "'out_of_service': true",
                "'in_service': true, 'out_of_service': 1")) {
            assertThat(read("{'value': 7, " + member + "}")).as(member).isEqualTo(Reply.OUT_OF_SERVICE);
            assertThat(read("{'value': 7, 'name': 'x', " + member + "}", VALUE_ON_REQUEST))
                    .isEqualTo(Reply.OUT_OF_SERVICE);
        }
    }

    @Test
    void aStoredWordThatADeviceIsOutOfServiceKeepsItsAge() {
        assertThat(read("{'is_renting': false, 'age': 600}")).isEqualTo(Reply.outOfService(600_000));
        assertThat(read(
                        "{'is_renting': false, 'last_reported': " + (SENT - 86_400_000) + "}",
                        ReplyFormat.parse("/num_bikes_available", "/last_reported", "/is_renting", "", false)))
                .isEqualTo(Reply.outOfService(86_400_000));
        Reply undated = read("{'is_renting': false, 'time': 'dawn'}");
        assertThat(undated.result()).isEqualTo(Result.RESULT_OUT_OF_SERVICE);
        assertThat(undated.ageMillis().orElseThrow()).isGreaterThan(366 * 86_400_000L);
    }

    @Test
    void anUndeclaredReplyIsNotUsedAndItsMembersAreNamed() {
        assertThat(read("{'value': 7, 'status': 'defekt', 'name': 'Market 3'}"))
                .isEqualTo(Reply.unusable(
                        "the reply needs a value_path, since it has the undeclared members name, status"));
        assertThat(read("{'value': 7, '\\u001b[2J" + "x".repeat(500) + "': 1}").problem())
                .hasSize(200)
                .contains("?[2J");
    }

    @Property(seed = "1")
    void noOtherMemberIsPassedOver(@ForAll @AlphaChars @StringLength(min = 6, max = 12) String name) {
        assertThat(read("{'value': 7, '" + name + "': true}", ON_REQUEST).problem())
                .endsWith(name);
    }

    /** Each line was misread when members were judged by their words, or was a test of that. None may teach or reject. */
    @Test
    void noMemberThatOnceHadToBeJudgedIsUsed() throws IOException {
        List<String> members;
        try (InputStream file = getClass().getResourceAsStream("/undeclared-members.txt")) {
            members = new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
        assertThat(members).hasSizeGreaterThan(200);
        for (String member : members) {
            byte[] body = ("{\"value\": 0, " + member + "}").getBytes(StandardCharsets.UTF_8);
            for (ReplyFormat format : List.of(ReplyFormat.UNDECLARED, ON_REQUEST)) {
                Reply reply = Payloads.read(body, format, OptionalLong.empty(), SENT, SENT + 200);
                assertThat(reply.withProblem("")).as(member).isIn(Reply.NONE, Reply.stale(0));
                assertThat(reply.problem()).as(member).isNotEmpty();
            }
        }
    }

    @Test
    void aDeclaredValueIsReadWhateverStandsBesideIt() {
        for (String member : List.of(
                "'state': '412 µg/m³'",
                "'name': 'Market 3'",
                "'mac': '02:71:BF:10:22:A4'",
                "'time': '12:00'",
                "'time': 86400",
                "'broken_docks': 1")) {
            assertThat(read("{'value': 412, " + member + "}", VALUE_ON_REQUEST))
                    .as(member)
                    .isEqualTo(Reply.fresh(412));
        }
        assertThat(read("[{'a/b': {'v': '7.5'}}]", ReplyFormat.parse("/0/a~1b/v", "", "", "", true)))
                .isEqualTo(Reply.fresh(7.5));
    }

    @Test
    void aDeclaredPathThatLeadsToNothingUsableIsNamed() {
        ReplyFormat format = ReplyFormat.parse("/d/v", "/d/at", "/ok", "", true);
        assertThat(read("{'ok': true, 'd': {'v': 7, 'at': 1800000000}}", format))
                .isEqualTo(Reply.fresh(7));

        assertThat(read("{'ok': true, 'd': {'v': 'n/a', 'at': 1800000000}}", format))
                .isEqualTo(Reply.unusable("the reply has no number or boolean at /d/v"));
        assertThat(read("{'ok': true, 'd': {'v': 7}}", format))
                .isEqualTo(Reply.stale(7)
                        .withProblem("the reply has no Unix time, or RFC 3339 time with an offset, at /d/at"));
        for (String ok : List.of("", "'ok': 'yes', ", "'ok': 2, ", "'ok': [true], ", "'ok': null, ")) {
            assertThat(read("{" + ok + "'d': {'v': 7, 'at': 1800000000}}", format))
                    .isEqualTo(
                            Reply.unusable("the reply does not say plainly whether the device is in service, at /ok"));
        }
    }

    @Test
    void aDeclaredPathVerifiesOnlyWithMeasuresOnRequest() {
        String body = "{'value': 7, 'ok': true}";
        assertThat(read(body, ReplyFormat.parse("", "", "/ok", "", false))).isEqualTo(Reply.aged(7, 0));
        assertThat(read(body, ReplyFormat.parse("", "", "/ok", "", true))).isEqualTo(Reply.fresh(7));
        assertThat(read("{'value': 7, 'ok': true, 'stale': true}", ReplyFormat.parse("", "", "/ok", "", true))
                        .problem())
                .endsWith("members stale");
    }

    @Test
    void anyButTheDeclaredStatusIsOutOfService() {
        ReplyFormat status = ReplyFormat.parse("/value", "", "/status", "ok", true);
        assertThat(read("{'value': 7, 'status': 'OK'}", status)).isEqualTo(Reply.fresh(7));
        assertThat(read("{'value': 7, 'status': 'defekt'}", status)).isEqualTo(Reply.OUT_OF_SERVICE);

        ReplyFormat code = ReplyFormat.parse("/value", "", "/errcode", "0", true);
        assertThat(read("{'value': 7, 'errcode': 0.0}", code)).isEqualTo(Reply.fresh(7));
        assertThat(read("{'value': 7, 'errcode': 40001}", code)).isEqualTo(Reply.OUT_OF_SERVICE);
    }

    @Test
    void aStandardMemberCountsBesideANestedValue() {
        ReplyFormat nested = ReplyFormat.parse("/data/0/bikes", "", "", "", true);
        assertThat(read("{'data': [{'bikes': 7, 'is_renting': false}]}", nested))
                .isEqualTo(Reply.OUT_OF_SERVICE);
        assertThat(read("{'in_service': false, 'data': [{'bikes': 7, 'is_renting': true}]}", nested))
                .isEqualTo(Reply.OUT_OF_SERVICE);
        assertThat(read("{'data': [{'bikes': 7, 'age': 600}]}", nested)).isEqualTo(Reply.aged(7, 600_000));
        assertThat(read("{'time': 1800000000, 'data': [{'bikes': 7, 'time': 1799999400}]}", nested)
                        .withProblem(""))
                .isEqualTo(Reply.aged(7, 600_000));
        assertThat(read("{'data': [{'bikes': 7}, {'bikes': 1, 'is_renting': false}]}", nested))
                .isEqualTo(Reply.fresh(7));
    }

    @Test
    void aPathIntoAnObjectDoesNotDeclareTheRestOfIt() {
        String body = "{'value': 7, 'meta': {'at': 1800000000, 'status': 'defekt'}}";
        assertThat(read(body, ReplyFormat.parse("", "/meta/at", "", "", true)))
                .isEqualTo(Reply.unusable("the reply needs a value_path, since it has the undeclared members meta"));
    }

    @Test
    void aMemberThatOnlyAFaultFillsCanBeDeclared() {
        ReplyFormat format = ReplyFormat.parse("/value", "", "/error", "null", true);
        for (String rest : List.of("", ", 'error': null", ", 'error': ''", ", 'error': []")) {
            assertThat(read("{'value': 7" + rest + "}", format)).as(rest).isEqualTo(Reply.fresh(7));
        }
        for (String error : List.of("'fan stalled'", "3", "true", "['fan']", "{'code': 3}")) {
            assertThat(read("{'value': 7, 'error': " + error + "}", format)).isEqualTo(Reply.OUT_OF_SERVICE);
        }
    }

    @Test
    void aMapTurnsEachSpellingOfAValueAndNoOther() {
        ValueMap map = ValueMap.parse("1=0, 0=1; Occupied = 0");
        ReplyFormat bare = ON_REQUEST.with(map);
        for (String taken : List.of("1", "1.0", "true", "'1'", "'OCCUPIED'")) {
            assertThat(read(taken, bare)).as(taken).isEqualTo(Reply.fresh(0));
            assertThat(read("{'value': " + taken + ", 'x': 1}", VALUE_ON_REQUEST.with(map)))
                    .isEqualTo(Reply.fresh(0));
        }
        assertThat(read("occupied\n", bare)).isEqualTo(Reply.fresh(0));
        assertThat(read("{'value': false}", bare)).isEqualTo(Reply.fresh(1));
        assertThat(read("{'value': 2, 'in_service': false}", bare)).isEqualTo(Reply.OUT_OF_SERVICE);
        for (String other : List.of("2", "null", "'free'", "[1]", "1e999")) {
            assertThat(read("{'value': " + other + "}", bare))
                    .isEqualTo(Reply.unusable("the reply has a value that value_map does not list"));
        }
        for (String wrong : List.of("1", "1=", "=1", "1=free", "1=0,", "1=0,true=1", "a=b=1")) {
            assertThatThrownBy(() -> ValueMap.parse(wrong)).hasMessageContaining("value_map");
        }
    }

    @Test
    void aDeclarationThatCannotWorkIsRefused() {
        assertThatThrownBy(() -> new Device(URI.create("http://a"), ReplyFormat.parse("/value", "", "", "", false)))
                .hasMessageContaining("needs a time_path");
        assertThatThrownBy(() -> ReplyFormat.parse("$.value", "", "", "", true)).hasMessageContaining("JSON Pointer");
        assertThatThrownBy(() -> ReplyFormat.parse("", "", "", "ok", true))
                .hasMessageContaining("needs an in_service_path");
    }

    @Test
    void anythingElseIsNoReply() {
        for (String body :
                List.of("", "7 bikes", "7 8", "1,5", "'7'", "{}", "{'value': '7'}", "1e999", "[7]", "null")) {
            assertThat(read(body).withProblem("")).as(body).isEqualTo(Reply.NONE);
        }
    }

    @Property(seed = "1")
    void noBytesMakeItThrow(@ForAll byte[] body) {
        assertThat(Payloads.read(body, ReplyFormat.UNDECLARED, OptionalLong.empty(), SENT, SENT)
                        .value())
                .isFinite();
    }

    private static Reply read(String body) {
        return read(body, ReplyFormat.UNDECLARED);
    }

    private static Reply read(String body, ReplyFormat format) {
        return Payloads.read(bytes(body), format, OptionalLong.empty(), SENT, SENT + 200);
    }

    private static byte[] bytes(String body) {
        return body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
