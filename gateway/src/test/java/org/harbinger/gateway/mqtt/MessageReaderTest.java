package org.harbinger.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.ValueMap;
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
    private static final long RECEIVED = SetClock.START_MILLIS + 200;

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
                .containsExactly(new Sample("0101", 1.3, EIGHT, 0).asOf(RECEIVED));
    }

    @ParameterizedTest
    @CsvSource({"/level, ''", "/uplink_message/decoded_payload/level, /received_at"})
    void readsTheThingsStack(String valuePath, String timePath) {
        assertThat(read(MessageFormat.TTS, valuePath, timePath, TTS))
                .containsExactly(new Sample("weir", 1.3, EIGHT, 0).asOf(SetClock.START_MILLIS));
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
    @CsvSource({"5, 1, true", "3, -1740000, false"})
    void anUplinkThroughASlowClockIsNoOlderThanTheFrameBeforeIt(int frame, long afterMillis, boolean overtakes) {
        MessageReader reader = chirpStackReader();
        String slow = CHIRPSTACK
                .replace("08:00:00.000123", "07:31:00")
                .replace("08:00:00.200", "08:01:00")
                .replace("'fCnt': 4", "'fCnt': " + frame);
        assertThat(reader.read(message("any", CHIRPSTACK), problems::add)).hasSize(1);

        for (int copy = 0; copy < 2; copy++) {
            assertThat(reader.read(message("any", slow), problems::add))
                    .containsExactly(new Sample("0101", 1.3, OptionalLong.of(SetClock.START_MILLIS + afterMillis), 0)
                            .asOf(SetClock.START_MILLIS + 60_000));
        }
        assertThat(reader.read(message("any", CHIRPSTACK), problems::add))
                .containsExactly(new Sample("0101", 1.3, EIGHT, 0).asOf(overtakes ? 0 : RECEIVED));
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
                Set.of(),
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
        assertThat(read(MessageFormat.JSON, "/heat", "", body)).containsExactly(Sample.unknown("a nan, b", EIGHT));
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
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        CHIRPSTACK | 'fPort': 1   | 'fPort': 0
        CHIRPSTACK | 'fPort': 1   | 'other': 1
        CHIRPSTACK | 'fPort': 1   | 'fPort': 202
        CHIRPSTACK | 'fPort': 1   | 'fPort': 224
        CHIRPSTACK | 'fPort': 1   | 'fPort': 226
        CHIRPSTACK | 'qg=='       | ''
        CHIRPSTACK | 'qg=='       | null
        CHIRPSTACK | 'level': 1.3 | 'firmware': 2
        TTS        | 'f_port': 1  | 'f_cnt': 1
        TTS        | 'f_port': 1  | 'f_port': 201
        TTS        | frm_payload  | session_key_id
        TTS        | 'uplink_message' | 'simulated': true, 'uplink_message'
        TTS        | uplink_message | downlink_queued
        """)
    void aFrameWithNoMeasurementIsSkippedWhateverItsCodecMadeOfIt(MessageFormat format, String usual, String other) {
        String frame = format == MessageFormat.TTS ? TTS : CHIRPSTACK;

        assertThat(read(format, "/level", "", frame.replace(usual, other))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "202, 1"})
    void onlyTheNamedPortsHaveMeasurements(int port, int samples) {
        MessageReader reader = new MessageReader(
                MessageFormat.CHIRPSTACK,
                List.of(new TopicPattern("#")),
                JsonPointer.compile("/deviceInfo/devEui"),
                Set.of(202),
                device -> List.of(new Quantity(device, ReplyFormat.parse("/level", "", "", "", false))));

        assertThat(reader.read(message("any", CHIRPSTACK.replace("'fPort': 1", "'fPort': " + port)), problems::add))
                .hasSize(samples);
        assertThat(problems).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'level': 1.3 | 'level': null
        'level': 1.3 | 'level': 'error'
        'level': 1.3 | 'level': 1.3, 'in_service': 'maybe'
        'object'     | 'undecoded'
        """)
    void anUplinkThatCannotBeUsedLeavesItsSensorUnknown(String usual, String other) {
        assertThat(read(MessageFormat.CHIRPSTACK, "/level", "", CHIRPSTACK.replace(usual, other)))
                .containsExactly(Sample.unknown("0101", EIGHT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        unavailable                            |            | UNKNOWN NaN
        null                                   |            | UNKNOWN NaN
        {'value': 0                            |            | UNKNOWN NaN
        {'value': 0, 'fault': 1}               |            | UNKNOWN NaN
        {'value': 0, 'taken_at': 'noon'}       |            | UNKNOWN NaN
        {'out_of_service': true, 'why': 'ice'} |            | UNKNOWN NaN
        {'battery': 3.6}                       |            |
        {}                                     |            |
        false                                  |            | BOOLEAN 0.0
        true                                   | 1=0,0=1    | PLAIN 0.0
        Occupied                               | occupied=0 | PLAIN 0.0
        {'value': 'occupied'}                  | occupied=0 | PLAIN 0.0
        offline                                | occupied=0 | UNKNOWN NaN
        """)
    void aPlainMessageGivesAValueOrADoubtOrNothing(String body, String map, String expected) {
        ReplyFormat declared = ReplyFormat.UNDECLARED.with(ValueMap.parse(Objects.toString(map, "")));
        MessageReader reader = new MessageReader(
                MessageFormat.JSON,
                List.of(new TopicPattern("{id}")),
                JsonPointer.compile("/id"),
                Set.of(),
                device -> List.of(new Quantity(device, declared)));

        assertThat(reader.read(message("a", body), problems::add))
                .map(sample -> sample.form() + " " + sample.value())
                .isEqualTo(Stream.ofNullable(expected).toList());
    }

    @Test
    void aTimelyUplinkBehindABacklogHoldsAsOfALaterTimeThanThatBacklog() {
        MessageReader reader = chirpStackReader();
        String late = CHIRPSTACK.replace("08:00:00.000123", "07:50:00").replace("00.200", "00.100");

        assertThat(Stream.of(late, CHIRPSTACK.replace("'fCnt': 4", "'fCnt': 5"))
                        .map(uplink -> reader.read(message("any", uplink), problems::add)
                                .getFirst()
                                .asOfMillis()))
                .containsExactly(RECEIVED - 100, RECEIVED);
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
                .containsExactly(Sample.unknown("a"));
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
                .containsExactly(unset ? new Sample("a", 7, EIGHT, 0) : Sample.unknown("a", EIGHT));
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
                .containsExactly(new Sample("0101", 1.3, OptionalLong.of(RECEIVED), 0).asOf(RECEIVED));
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
                Set.of(),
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
        JSON       | false | {'id': 'a', 'value': 7                          | nor valid JSON
        JSON       | false | 7                                               | has no id at /id
        JSON       | false | " "                                             | has no id at /id
        JSON       | false | {'id': ['a'], 'value': 7}                       | has no id at /id
        JSON       | false | {'id': 'a\\n', 'value': 7}                      | control characters
        JSON       | true  | {'id': 'a', 'value': 1e999}                     | has no number
        JSON       | true  | {'id': 'a', 'value': 7, 'fault': 1}             | undeclared members fault
        JSON       | true  | {'id': 'a', 'value': 7, 'taken_at': 'noon'}     | at /taken_at
        JSON       | true  | {'id': 'a', 'value': 7, 'time': {}}             | at /time
        CHIRPSTACK | false | {'devEUI': 'AgI=', 'fPort': 5}                  | check --format
        CHIRPSTACK | false | {'deviceInfo': {'devEui': '01'}, 'fPort': 5, 'object': {}}  | at /time
        CHIRPSTACK | true  | {'deviceInfo': {'devEui': '01'}, 'fPort': 5, 'time': 1800000000} | give the device a codec
        """)
    void aBadMessageNamesItsCause(MessageFormat format, boolean doubts, String body, String cause) {
        assertThat(read(format, "", "", body)).map(Sample::isUnknown).isEqualTo(doubts ? List.of(true) : List.of());
        assertThat(problems).singleElement().asString().contains(cause);
    }

    @Test
    void undatedMessagesKeepTheirOrderAndDoNotGrowYoungerWhileTheBridgeIsPaused() {
        SetClock clock = new SetClock();
        ArrivalTimes arrivals = new ArrivalTimes(clock);
        long start = clock.wallMillis();
        Pings pings = new Pings(start);
        Function<String, Long> dateOf = sensor ->
                arrivals.dateMillis(sensor, new Message("any", new byte[0], false, pings.earliestMillis(), null));

        assertThat(Stream.of("a", "a", "b").map(dateOf)).containsExactly(start, start + 1, start);
        clock.advance(3_600_000);
        assertThat(dateOf.apply("a")).isEqualTo(start + 2);
        pings.sent(clock.wallMillis(), 0);
        pings.answered();
        assertThat(dateOf.apply("a")).isEqualTo(clock.wallMillis());
    }

    @Test
    void aFaultThatIsBarelyLateHoldsAsOfItsArrival() {
        String fault = CHIRPSTACK.replace("'battery': 3.6", "'in_service': false");

        assertThat(read(MessageFormat.CHIRPSTACK, "/level", "", fault))
                .containsExactly(new Sample("0101", Double.NaN, EIGHT, 0).asOf(RECEIVED));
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
                        Set.of(),
                        device -> List.of(new Quantity(device, declared)))
                .read(message("any", body), problems::add);
    }

    private static Message message(String topic, String body) {
        return new Message(topic, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8), false, 0, null);
    }
}
