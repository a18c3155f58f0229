package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.PushedReading;
import org.junit.jupiter.api.Test;

class PushLinesTest {
    @Test
    void aLineKeepsABooleanApartFromANumber() {
        for (PushedReading reading : List.of(
                new PushedReading("a", 1, 1_800_000_000_000L, true),
                new PushedReading("a", 0, 1_800_000_000_000L, true),
                PushedReading.of("a", 1, 1_800_000_000_000L))) {
            Fields line = Fields.parse(PushLines.write(List.of(reading)));

            assertThat(PushLines.read(line)).isEqualTo(reading);
        }
    }
}
