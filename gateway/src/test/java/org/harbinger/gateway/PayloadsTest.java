package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.StringLength;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;

class PayloadsTest {
    /** 2027-01-15T08:00:00Z. */
    private static final long SENT = 1_800_000_000_000L;

    @Test
    void aValueMeasuredOnRequestIsFresh() {
        assertThat(read("-0.25\n")).isEqualTo(Reply.fresh(-0.25));
        assertThat(read("true")).isEqualTo(Reply.fresh(1).asBoolean());
        assertThat(read("{\"value\": 7, \"time\": 1800000000100}")).isEqualTo(Reply.fresh(7));
        assertThat(read("{\"value\": 7, \"time\": \"2027-01-15T09:00:00.1+01:00\"}"))
                .isEqualTo(Reply.fresh(7));
    }

    @Test
    void anOldValueIsNeverFreshHoweverQuicklyItComes() {
        assertThat(read("{\"value\": 7, \"time\": 1797926400}")).isEqualTo(Reply.aged(7, 24 * 86_400_000L));
        assertThat(Payloads.read(new byte[] {'7'}, OptionalLong.of(0), SENT, SENT, new DeviceClock()))
                .isEqualTo(Reply.aged(7, 0));
    }

    @Test
    void aTimeAnHourAheadOrUnreadableLeavesTheAgeUnknown() {
        for (String time : new String[] {"1800003600", "null", "-5", "\"2027-01-15T08:00:00\""}) {
            assertThat(read("{\"value\": 7, \"time\": " + time + "}")).isEqualTo(Reply.stale(7));
        }
    }

    @Property(seed = "1")
    void anOldValueIsNeverFreshWhateverItsTimeIsCalled(
            @ForAll @AlphaChars @StringLength(min = 7, max = 12) String key, @ForAll("oldTimes") String time) {
        for (String name : new String[] {key, "timestamp", "observedAt", "taken_at", "last_reported", "t"}) {
            String member = "\"" + name + "\": " + time;
            for (String rest :
                    new String[] {member, "\"meta\": {" + member + "}", "\"time\": 1800000000100, " + member}) {
                Reply reply = read("{\"value\": 3.41, " + rest + "}");
                assertThat(reply).as(rest).isIn(Reply.stale(3.41), Reply.aged(3.41, 35 * 86_400_000L));
            }
        }
    }

    @Provide
    Arbitrary<String> oldTimes() {
        return Arbitraries.of(
                "1796976000",
                "1796976000000",
                "1796976000000000",
                "\"1796976000\"",
                "[1796976000]",
                "\"2026-12-11T08:00:00Z\"",
                "\"2026-12-11 08:00\"",
                "\"11/12/2026\"",
                "\"Fri, 11 Dec 2026 08:00:00 GMT\"",
                "\"20261211T080000Z\"",
                "\"5 weeks ago\"");
    }

    @Test
    void anAgeOrAWarningDatesAValueToo() {
        assertThat(read("{\"value\": 7, \"age_s\": 60}")).isEqualTo(Reply.aged(7, 60_000));
        assertThat(read("{\"value\": 7, \"ageMs\": 50}")).isEqualTo(Reply.aged(7, 50));
        assertThat(read("{\"value\": 7, \"age\": 0}")).as("whole seconds").isEqualTo(Reply.aged(7, 0));
        for (String member : new String[] {"\"stale\": true", "\"age_days\": 2", "\"observed_at\": \"dawn\""}) {
            assertThat(read("{\"value\": 7, " + member + "}")).as(member).isEqualTo(Reply.stale(7));
        }
    }

    @Test
    void membersThatSayNothingAgainstAValueLeaveItFresh() {
        assertThat(read("""
                        {"value": 7, "battery": 3.6, "serial": 1234567890, "firmware": "2024.1.3", "uptime": 99, "t": 21,
                         "calibrated_at": "2020-01-01", "is_renting": true, "is_returning": false, "error": null,
                         "fault": 0, "status": "OK", "name": "Market Square"}""")).isEqualTo(Reply.fresh(7));
    }

    @Test
    void aStoredWordThatADeviceIsOutOfServiceKeepsItsAge() {
        assertThat(read("{\"is_renting\": false, \"age\": 600}")).isEqualTo(Reply.outOfService(600_000));
        assertThat(read("{\"value\": 7, \"is_renting\": false, \"last_reported\": " + (SENT - 86_400_000) + "}"))
                .isEqualTo(Reply.outOfService(86_400_000));
        Reply undated = read("{\"is_renting\": false, \"stale\": true}");
        assertThat(undated).isEqualTo(Reply.outOfService(undated.ageMillis().orElse(0)));
        assertThat(undated.ageMillis().orElseThrow()).isGreaterThan(366 * 86_400_000L);
    }

    @Test
    void aDeviceMaySayThatItIsOutOfServiceOrFaulty() {
        for (String member : new String[] {
            "\"is_renting\": false", "\"is_installed\": 0", "\"outOfService\": true", "\"status\": \"CLOSED\""
        }) {
            assertThat(read("{\"value\": 7, " + member + "}")).as(member).isEqualTo(Reply.OUT_OF_SERVICE);
        }
        for (String member : new String[] {
            "\"valid\": false", "\"error\": \"fan stalled\"", "\"status\": {\"fault\": 3}", "\"value\": 8"
        }) {
            assertThat(read("{\"value\": 7, " + member + "}")).as(member).isEqualTo(Reply.NONE);
        }
    }

    @Test
    void aFaultCountsInAnyWordsAndAtAnyDepth() {
        assertEachGives(Reply.NONE, """
                "a": {"b": [{"c": {"errorCode": 12}}]}
                "flags": ["low battery", "SENSOR_FAULT"]
                "status": {"code": "E_FAILED"}
                "status": 503
                "health": "not ok"
                "dataValid": "N"
                "no_error": false
                "valid": 0.0
                """);
    }

    @Test
    void aWordThatMayBeAboutSomethingElseNeitherVerifiesNorRejects() {
        assertEachGives(Reply.aged(7, 0), """
                "wifi": {"enabled": false}
                "door": {"state": "closed"}
                "status": "warming up"
                "error_count": 3
                "last_error": "fan stalled"
                """);
    }

    @Test
    void theDenialOfAFaultIsNoFault() {
        assertEachGives(Reply.fresh(7), """
                "errors": []
                "status": "No errors."
                "meta": {"valid": true, "stale": false, "error_count": 0}
                "error_free": true
                "error_margin": 0.5
                "state": "occupied", "name": "Bad Homburg"
                "time": {"utc": "2027-01-15T08:00:00.1Z"}
                """);
    }

    private static void assertEachGives(Reply expected, String members) {
        members.lines()
                .forEach(member -> assertThat(read("{\"value\": 7, " + member + "}"))
                        .as(member)
                        .isEqualTo(expected));
    }

    @Test
    void anythingElseIsNoReply() {
        for (String body : new String[] {"", "7 bikes", "1,5", "\"7\"", "{}", "1e999", "[7]"}) {
            assertThat(read(body)).as(body).isEqualTo(Reply.NONE);
        }
    }

    @Property(seed = "1")
    void noBytesMakeItThrow(@ForAll byte[] body) {
        assertThat(Payloads.read(body, OptionalLong.empty(), SENT, SENT, new DeviceClock())
                        .value())
                .isFinite();
    }

    private static Reply read(String body) {
        return Payloads.read(
                body.getBytes(StandardCharsets.UTF_8), OptionalLong.empty(), SENT, SENT + 200, new DeviceClock());
    }
}
