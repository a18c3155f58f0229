package org.harbinger.gateway.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.gateway.SetClock.START_MILLIS;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.core.JsonPointer;

@Tag("fast")
@ParameterizedClass
@EnumSource(names = {"CHIRPSTACK", "TTS"})
class UplinksTest {
    private static final String LEVEL = "{'level': 2.5}";
    private static final String BATTERY = "{'battery': 3.6}";

    @Parameter
    MessageFormat format;

    private MessageReader reader;
    private long nowMillis = START_MILLIS + 500;

    @BeforeEach
    void open() {
        reader = new MessageReader(
                format,
                List.of(new TopicPattern("{id}")),
                JsonPointer.compile("/id"),
                Set.of(),
                id -> List.of(new MessageReader.Quantity(id, ReplyFormat.parse("/level", "", "", "", false))));
    }

    /** None of these frames has a measurement, and each still counts as one that came. */
    @Test
    void gapsInACounterAreLossAndRepeatsAndJoinsAreNot() {
        for (String frame : List.of("a 500", "a 501", "a 501", "a 504", "a 0", "a 1", "b 70", "b 71")) {
            assertThat(read(600, 0, frame, 0, "{}")).allMatch(Sample::isUnknown);
        }

        assertThat(reader.frameLoss()).isEqualTo(2.0 / 6);
    }

    @ParameterizedTest
    @CsvSource({"a 3, 1, false", "a 4, 1, true", "a 4, 0, true", "b 1, 1, false", "b 3, 1, true"})
    void aFrameWithNoValueLeavesADoubtIfOneBeforeItWasLost(String frame, int port, boolean doubts) {
        assertThat(read(0, 0, "a 2", 1, LEVEL)).hasSize(1);

        assertThat(read(600, 0, frame, port, BATTERY))
                .map(Sample::isUnknown)
                .isEqualTo(doubts ? List.of(true) : List.of());
    }

    @Test
    void aValueBehindALostFrameIsSure() {
        assertThat(read(0, 0, "a 2", 1, LEVEL)).hasSize(1);

        assertThat(read(600, 0, "a 9", 1, LEVEL)).map(Sample::value).containsExactly(2.5);
    }

    /** The radio gateway has no clock, so each frame has the time at which the network server had it. */
    @ParameterizedTest
    @CsvSource({
        "3, a 5000, nothing",
        "3, b 5000, nothing",
        "600, a 5000, unknown",
        "30, a 9, unknown",
        "600, a 0, later",
        "600, b 7, later",
        "3, a 5002, later"
    })
    void anOvertakenFrameReplacesNothing(int afterSeconds, String frame, String expected) {
        long firstMillis =
                read(0, 0, "a 5001", 1, LEVEL).getFirst().sentMillis().orElseThrow();

        List<Sample> second = read(afterSeconds, 0, frame, 1, "{'level': 0.3}");

        assertThat(second).allMatch(sample -> sample.sentMillis().orElseThrow() > firstMillis);
        assertThat(second.isEmpty() ? "nothing" : second.getFirst().isUnknown() ? "unknown" : "later")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, a 5000, true", "600, a 5000, false", "3, a 5002, false"})
    void aFrameBehindOneWithNoSurePlaceIsUnsureIfItMayBeOfTheSameBacklog(
            int afterSeconds, String frame, boolean doubts) {
        assertThat(read(0, 0, "a 5001", 1, LEVEL)).hasSize(1);
        assertThat(read(65, 0, "a 4999", 1, LEVEL)).map(Sample::isUnknown).containsExactly(true);
        nowMillis += 50;

        assertThat(read(afterSeconds, 0, frame, 1, LEVEL))
                .map(Sample::isUnknown)
                .containsExactly(doubts);
    }

    @Test
    void anOvertakenFrameMakesNoGapBeforeTheNext() {
        assertThat(read(0, 0, "a 5001", 1, LEVEL)).hasSize(1);
        assertThat(read(3, 0, "a 5000", 1, LEVEL)).isEmpty();

        assertThat(read(600, 0, "a 5002", 1, BATTERY)).isEmpty();
        assertThat(reader.frameLoss()).isZero();
    }

    @Test
    @KnownBug(
            value = "counts are kept only in memory: journal/bugs/restarted-bridge-forgets-frame-counts.md",
            failsWith = "the overtaken frame")
    void anOvertakenFrameReplacesNothingAfterARestart() {
        assertThat(read(0, 0, "a 5001", 1, LEVEL)).hasSize(1);
        open();

        assertThat(read(3, 0, "a 5000", 1, LEVEL)).as("the overtaken frame").allMatch(Sample::isUnknown);
    }

    @Test
    void aHeldUplinkKeepsItsRadioGatewaysTime() {
        assertThat(read(0, 7_200, "a 7", 1, LEVEL).getFirst().sentMillis()).hasValue(nowMillis - 7_200_000);
    }

    @Test
    void absurdCountsGiveNoAbsurdLoss() {
        for (String count : List.of("" + Long.MIN_VALUE, "" + Long.MAX_VALUE, "1e300", "-1", "4294967295", "'x'")) {
            assertThat(read(600, 0, "a " + count, 1, LEVEL)).hasSize(1);
            assertThat(reader.frameLoss()).isBetween(0.0, 1.0);
        }
    }

    /** {@code frame} is an address and a count. */
    private List<Sample> read(int afterSeconds, int heldSeconds, String frame, int port, String payload) {
        nowMillis += 1000L * afterSeconds;
        String template = format == MessageFormat.TTS
                ? """
                {'end_device_ids': {'dev_addr': '%s'}, 'uplink_message': {'f_cnt': %s, 'f_port': %d, 'frm_payload': 'qg==',
                 'decoded_payload': %s, 'rx_metadata': [{'time': '%s'}], 'received_at': '%s'}}"""
                : "{'devAddr': '%s', 'fCnt': %s, 'fPort': %d, 'data': 'qg==', 'object': %s, 'time': '%s', 'rxInfo': [{'nsTime': '%s'}]}";
        String body = template.formatted(
                frame.substring(0, 1),
                frame.substring(2),
                port,
                payload,
                Instant.ofEpochMilli(nowMillis - 1000L * heldSeconds),
                Instant.ofEpochMilli(nowMillis));
        return reader.read(new Message("weir", body.replace('\'', '"').getBytes(UTF_8), false, 1, null), _ -> {});
    }
}
