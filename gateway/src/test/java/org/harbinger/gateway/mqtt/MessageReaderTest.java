package org.harbinger.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.mqtt.MessageReader.Quantity;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonPointer;

@Tag("fast")
class MessageReaderTest {
    private static final OptionalLong EIGHT = OptionalLong.of(SetClock.START_MILLIS);

    private static final String CHIRPSTACK = """
            {'deduplicationId': '3ac7e3c4', 'time': '2027-01-15T08:00:00.000123+00:00',
             'deviceInfo': {'deviceName': 'Weir', 'devEui': '0101', 'tags': {}}, 'fCnt': 4, 'fPort': 1, 'data': 'qg==',
             'object': {'level': 1.3, 'battery': 3.6},
             'rxInfo': [{'gatewayId': '0016', 'nsTime': '2027-01-15T08:00:00.200+00:00', 'rssi': -36}]}""";

    private static final String TTS = """
            {'end_device_ids': {'device_id': 'weir', 'application_ids': {'application_id': 'rivers'}, 'dev_eui': '0004'},
             'received_at': '2027-01-15T08:00:00.210000000Z',
             'uplink_message': {'f_port': 1, 'frm_payload': 'qg==', 'decoded_payload': {'level': 1.3, 'battery': 3.6},
                                'rx_metadata': [{'time': '1980-01-06T00:00:00Z'}], 'received_at': '2027-01-15T08:00:00.000456789Z'}}""";

    private final List<String> problems = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"/level, ''", "/object/level, /time"})
    void readsChirpStack(String valuePath, String timePath) {
        assertThat(read(MessageFormat.CHIRPSTACK, valuePath, timePath, CHIRPSTACK))
                .containsExactly(new Sample("0101", 1.3, EIGHT, 0));
    }

    @ParameterizedTest
    @CsvSource({"/level, ''", "/uplink_message/decoded_payload/level, /received_at"})
    void readsTheThingsStack(String valuePath, String timePath) {
        assertThat(read(MessageFormat.TTS, valuePath, timePath, TTS))
                .containsExactly(new Sample("weir", 1.3, EIGHT, 0));
    }

    @Test
    void aRadioGatewaysClockCannotMakeAnUplinkFresher() {
        String ahead = CHIRPSTACK.replace("08:00:00.000123", "08:30:00");

        assertThat(read(MessageFormat.CHIRPSTACK, "/level", "", ahead)
                        .getFirst()
                        .sentMillis())
                .hasValue(SetClock.START_MILLIS + 200);
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "3, -1740000"})
    void anUplinkThroughASlowClockIsNoOlderThanTheFrameBeforeIt(int frame, long afterMillis) {
        MessageReader reader = chirpStackReader();
        String slow = CHIRPSTACK
                .replace("08:00:00.000123", "07:31:00")
                .replace("08:00:00.200", "08:01:00")
                .replace("'fCnt': 4", "'fCnt': " + frame);
        assertThat(reader.read(message("any", CHIRPSTACK), problems::add)).hasSize(1);

        for (int copy = 0; copy < 2; copy++) {
            assertThat(reader.read(message("any", slow), problems::add))
                    .containsExactly(new Sample(
                            "0101",
                            1.3,
                            OptionalLong.of(SetClock.START_MILLIS + afterMillis),
                            0,
                            SetClock.START_MILLIS + 60_000));
        }
        assertThat(reader.read(message("any", CHIRPSTACK), problems::add))
                .containsExactly(new Sample("0101", 1.3, EIGHT, 0));
    }

    @ParameterizedTest
    @CsvSource({"a1, 399", "b2, 500"})
    void anUplinkThatWasSurelyHeldBackClaimsNoLaterTime(String address, int frame) {
        MessageReader reader = chirpStackReader();
        String held = CHIRPSTACK
                .replace("08:00:00.000123", "07:58:00")
                .replace("08:00:00.200", "08:01:00")
                .replace("'fCnt': 4", "'devAddr': '" + address + "', 'fCnt': " + frame);
        String later = CHIRPSTACK.replace("'fCnt': 4", "'devAddr': 'a1', 'fCnt': 400");
        assertThat(reader.read(message("any", later), problems::add)).hasSize(1);

        assertThat(reader.read(message("any", held), problems::add))
                .containsExactly(new Sample("0101", 1.3, OptionalLong.of(SetClock.START_MILLIS - 120_000), 0));
    }

    private static MessageReader chirpStackReader() {
        return new MessageReader(
                MessageFormat.CHIRPSTACK,
                List.of(new TopicPattern("#")),
                JsonPointer.compile("/deviceInfo/devEui"),
                device -> List.of(new Quantity(device, ReplyFormat.parse("/level", "", "", "", false))));
    }

    @Test
    void aPathFromTheTopMayLeadOutsideThePayload() {
        String uplink = CHIRPSTACK.replace("'rssi'", "'gwTime': 1799999980, 'rssi'");

        assertThat(read(MessageFormat.CHIRPSTACK, "/object/level", "/rxInfo/0/gwTime", uplink))
                .containsExactly(new Sample("0101", 1.3, OptionalLong.of(SetClock.START_MILLIS - 20_000), 0));
        assertThat(read(MessageFormat.CHIRPSTACK, "/data", "", uplink.replace("qg==", "1234")))
                .as("the raw frame is not a member that the payload lacks")
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"nan", "NaN", "-inf", "Infinity"})
    void aFailedMeasurementCostsNoOtherValue(String failed) {
        String body = "{'id': 'a nan, b', 'heat': " + failed + ", 'level': 7, 'time': 1800000000}";

        assertThat(read(MessageFormat.JSON, "/level", "", body)).containsExactly(new Sample("a nan, b", 7, EIGHT, 0));
        assertThat(read(MessageFormat.JSON, "/heat", "", body)).isEmpty();
    }

    @Test
    void joinsAndMacFramesAreNeitherReadingsNorProblems() {
        assertThat(read(
                        MessageFormat.TTS,
                        "/level",
                        "",
                        "{'end_device_ids': {'device_id': 'weir'}, 'join_accept': {}}"))
                .isEmpty();
        assertThat(read(MessageFormat.CHIRPSTACK, "/level", "", "{'deviceInfo': {'devEui': '01'}, 'fPort': 0}"))
                .isEmpty();
        assertThat(problems).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-15T09:00:00+0100",
        "2027-01-15 09:00:00+01",
        "2027-01-15 13:30:00 +0530",
        "2027-01-15t08:00:00z"
    })
    void readsEachSpellingOfAnOffset(String time) {
        assertThat(read(MessageFormat.JSON, "/level", "", "{'id': 'a', 'level': 7, 'time': '" + time + "'}"))
                .containsExactly(new Sample("a", 7, EIGHT, 0));
    }

    @ParameterizedTest
    @CsvSource({"2027-01-15T08:00:00", "15/01/2027 08:00", "86400", "1970-01-02T00:00:00Z"})
    void aTimeThatCannotBeReadIsNotNow(String time) {
        assertThat(read(MessageFormat.JSON, "/level", "", "{'id': 'a', 'level': 7, 'time': '" + time + "'}"))
                .isEmpty();
        assertThat(problems).singleElement().asString().contains("has a time that is no");
    }

    @ParameterizedTest
    @CsvSource({
        "1970-01-01 00:00:05, true",
        "0000-00-00 00:00:00, true",
        "Thu Jan  1 00:00:05 1970, true",
        "'', true",
        "2027-01-14 08:00:00.1970, false"
    })
    void onlyAnUnsetClockGivesWayToTheNetworksTime(String time, boolean unset) {
        String uplink =
                "{'time': '2027-01-15T08:00:00Z', 'deviceInfo': {'devEui': 'a'}, 'fPort': 1, 'object': {'level': 7, 'time': '"
                        + time + "'}}";

        assertThat(read(MessageFormat.CHIRPSTACK, "/level", "", uplink))
                .isEqualTo(unset ? List.of(new Sample("a", 7, EIGHT, 0)) : List.of());
    }

    @Test
    void anAgeIsNotTakenOffTheTimeOfMeasurement() {
        assertThat(read(MessageFormat.JSON, "", "", "{'id': 'a', 'value': 7, 'time': 1800000000, 'age': 60}"))
                .containsExactly(new Sample("a", 7, EIGHT, 0));
    }

    @Test
    void anUnsetClockGivesWayToTheNetworkServers() {
        assertThat(read(
                        MessageFormat.CHIRPSTACK,
                        "/level",
                        "",
                        CHIRPSTACK.replace("2027-01-15T08:00:00.000123", "1980-01-06T00:00:00")))
                .containsExactly(new Sample("0101", 1.3, OptionalLong.of(SetClock.START_MILLIS + 200), 0));
    }

    @Test
    void readsPlainJson() {
        assertThat(read(
                        MessageFormat.JSON,
                        "",
                        "",
                        "{'id': 19335882998, 'value': 7, 'taken_at': '2027-01-15T08:00:00Z'}"))
                .containsExactly(new Sample("19335882998", 7, EIGHT, 0));
        assertThat(read(MessageFormat.JSON, "", "", "{'id': '007', 'out_of_service': true, 'age': 2}"))
                .containsExactly(new Sample("007", Double.NaN, OptionalLong.empty(), 2000));
        assertThat(read(MessageFormat.JSON, "/d/0", "/taken_at", "{'id': 'a', 'd': ['7'], 'taken_at': 1800000000}"))
                .containsExactly(new Sample("a", 7, EIGHT, 0));
    }

    @Test
    void aTopicCanNameADeviceWithSeveralSensorsOfWhichOneIsMissing() {
        MessageReader reader = new MessageReader(
                MessageFormat.JSON,
                List.of(new TopicPattern("docks/{id}/state")),
                JsonPointer.compile("/id"),
                device -> Stream.of("bikes", "ebikes", "free")
                        .map(name ->
                                new Quantity(device + "-" + name, ReplyFormat.parse("/" + name, "", "", "", false)))
                        .toList());

        assertThat(reader.read(message("docks/d7/state", "{'bikes': 7, 'free': 13}"), problems::add))
                .map(sample -> sample.sensor() + " " + sample.value())
                .containsExactly("d7-bikes 7.0", "d7-free 13.0");
        assertThat(reader.read(message("an/old/subscription", "{'id': 'd7', 'bikes': 1}"), problems::add))
                .isEmpty();
        assertThat(problems)
                .hasSize(2)
                .startsWith("has no number or boolean at /ebikes (sensor d7-ebikes)")
                .last()
                .asString()
                .contains("matches no --topic");
    }

    /** An exception would end the flow of messages. */
    @Test
    void noMemberOfAnyTypeMakesItThrow() {
        List<String> oddities =
                List.of("null", "[]", "[[1]]", "{}", "''", "'x'", "true", "-1", "0.5", "1e999", "9".repeat(40));
        for (MessageFormat format : MessageFormat.values()) {
            String sound = switch (format) {
                case CHIRPSTACK -> CHIRPSTACK;
                case TTS -> TTS;
                case JSON ->
                    "{'id': 'a', 'level': 1, 'time': 1800000000, 'taken_at': 1800000000, 'age': 1, 'in_service': true}";
            };
            for (int at = sound.indexOf("': "); at >= 0; at = sound.indexOf("': ", at + 1)) {
                for (String oddity : oddities) {
                    String body = sound.substring(0, at) + "': " + oddity + ", 'was" + sound.substring(at);
                    assertThat(read(format, "/level", "", body)).as(body).hasSizeLessThan(2);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'#', /docks/7",
        "docks/#, docks",
        "docks/+/state, docks//state",
        "/{id}/, /7/",
        "+/{id}/#, a/7/b/c",
        "{id}/#, 7"
    })
    void aFilterMatchesWhatABrokerWouldSend(String filter, String topic) {
        assertThat(new TopicPattern(filter).matches(topic)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        JSON       | {'id': 'a', 'value': 7                          | nor valid JSON
        JSON       | 7                                               | has no id at /id
        JSON       | " "                                             | has no id at /id
        JSON       | {'id': ['a'], 'value': 7}                       | has no id at /id
        JSON       | {'id': 'a\\n', 'value': 7}                      | control characters
        JSON       | {'id': 'a', 'value': 1e999}                     | has no number
        JSON       | {'id': 'a', 'value': 7, 'fault': 1}             | undeclared members fault
        JSON       | {'id': 'a', 'value': 7, 'taken_at': 'noon'}     | at /taken_at
        JSON       | {'id': 'a', 'value': 7, 'time': {}}             | at /time
        CHIRPSTACK | {'devEUI': 'AgI=', 'fPort': 5}                  | check --format
        CHIRPSTACK | {'deviceInfo': {'devEui': '01'}, 'object': {}}  | at /time
        CHIRPSTACK | {'deviceInfo': {'devEui': '01'}, 'fPort': 5, 'time': 1800000000} | give the device a codec
        """)
    void aBadMessageNamesItsCause(MessageFormat format, String body, String cause) {
        assertThat(read(format, "", "", body)).isEmpty();
        assertThat(problems).singleElement().asString().contains(cause);
    }

    @Test
    void undatedMessagesKeepTheirOrderAndDoNotGrowYoungerWhileTheBridgeIsPaused() {
        SetClock clock = new SetClock();
        ArrivalTimes arrivals = new ArrivalTimes(clock);
        long start = clock.wallMillis();
        Pings pings = new Pings(start);
        Function<String, Long> dateOf = sensor -> arrivals.dateMillis(
                sensor, new Message("any", new byte[0], false, pings.earliestMillis(clock.wallMillis()), null));

        assertThat(Stream.of("a", "a", "b").map(dateOf)).containsExactly(start, start + 1, start);
        clock.advance(3_600_000);
        assertThat(dateOf.apply("a")).isEqualTo(start + 2);
        pings.sent(clock.wallMillis());
        pings.answered(clock.wallMillis());
        assertThat(dateOf.apply("a")).isEqualTo(clock.wallMillis());
    }

    @Test
    void aFaultThatIsBarelyLateHoldsAsOfItsArrival() {
        String fault = CHIRPSTACK.replace("'battery': 3.6", "'in_service': false");

        assertThat(read(MessageFormat.CHIRPSTACK, "/level", "", fault))
                .containsExactly(new Sample("0101", Double.NaN, EIGHT, 0, SetClock.START_MILLIS + 200));
    }

    @Test
    void anUndatedMessageIsDatedByItsArrivalOnlyWhileThePingsAreOnTime() {
        Pings pings = new Pings(0);
        pings.sent(1_000);
        pings.answered(1_020);

        assertThat(pings.earliestMillis(1_900)).isEqualTo(1_880);
        pings.sent(2_000);
        assertThat(pings.earliestMillis(2_500)).isEqualTo(1_000);
        pings.answered(9_000);
        assertThat(pings.earliestMillis(9_500)).isEqualTo(2_000);
    }

    @Test
    void aTimeInWholeSecondsFollowsAnUndatedMessageOfThatSecond() {
        SetClock clock = new SetClock();
        ArrivalTimes arrivals = new ArrivalTimes(clock);
        long second = clock.wallMillis();
        clock.advance(300);
        Message message = new Message("any", new byte[0], false, clock.wallMillis(), null);
        assertThat(arrivals.dateMillis("a", message)).isEqualTo(second + 300);

        assertThat(arrivals.afterUndated("a", second, message)).hasValue(second + 301);
        assertThat(arrivals.afterUndated("a", second - 1000, message)).isEmpty();
        assertThat(arrivals.afterUndated("a", second + 100, message)).isEmpty();
        Message heldUp = new Message("any", new byte[0], false, second + 3_000, null);
        assertThat(arrivals.afterUndated("a", second, heldUp)).isEmpty();
        arrivals.noteDated("a", second, message);
        assertThat(arrivals.afterUndated("a", second, message)).isEmpty();
        assertThat(arrivals.dateMillis("a", message)).isEqualTo(second + 999);
        assertThat(arrivals.afterUndated("a", second, message)).as("a repeat").isEmpty();
    }

    private List<Sample> read(MessageFormat format, String valuePath, String timePath, String body) {
        ReplyFormat declared = ReplyFormat.parse(valuePath, timePath, "", "", false);
        return new MessageReader(
                        format,
                        List.of(new TopicPattern("#")),
                        JsonPointer.compile(format.usualIdPath()),
                        device -> List.of(new Quantity(device, declared)))
                .read(message("any", body), problems::add);
    }

    private static Message message(String topic, String body) {
        return new Message(topic, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8), false, 0, null);
    }
}
