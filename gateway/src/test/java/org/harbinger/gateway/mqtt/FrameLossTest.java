package org.harbinger.gateway.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.harbinger.gateway.ReplyFormat;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.core.JsonPointer;

@Tag("fast")
class FrameLossTest {
    /** None of these frames has a measurement, and each still counts as one that came. */
    @ParameterizedTest
    @EnumSource(names = {"CHIRPSTACK", "TTS"})
    void gapsInACounterAreLossAndRepeatsAndJoinsAreNot(MessageFormat format) {
        MessageReader reader = new MessageReader(
                format,
                List.of(new TopicPattern("{id}")),
                JsonPointer.compile("/id"),
                Set.of(),
                id -> List.of(new MessageReader.Quantity(id, ReplyFormat.UNDECLARED)));
        String template = format == MessageFormat.TTS
                ? "{'end_device_ids': {'dev_addr': '%s'}, 'uplink_message': {'f_cnt': %s}}"
                : "{'devAddr': '%s', 'fCnt': %s, 'rxInfo': []}";

        for (String frame : List.of("a 500", "a 501", "a 501", "a 504", "a 0", "a 1", "b 70", "b 71")) {
            String body = template.replace('\'', '"').formatted(frame.substring(0, 1), frame.substring(2));
            assertThat(reader.read(new Message("bay", body.getBytes(UTF_8), false, 1, null), _ -> {}))
                    .isEmpty();
        }

        assertThat(reader.frameLoss()).isEqualTo(2.0 / 6);
    }
}
