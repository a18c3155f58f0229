package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.junit.jupiter.api.Test;

class PushLinesTest {
    private static final String TIMES =
            "\"taken_at\":\"2027-01-04T08:00:00Z\",\"taken_until\":\"2027-01-04T08:00:04Z\"";
    private static final long TAKEN_MILLIS =
            Instant.parse("2027-01-04T08:00:00Z").toEpochMilli();

    @Test
    void aFlawedLineKeepsItsSpan() {
        Fields line = Fields.parse(utf8("{\"id\":\"a\",\"value\":\"error\"," + TIMES + "}"));

        assertThat(PushLines.readAsUnknown(line))
                .isEqualTo(PushedReading.unknown("a", TAKEN_MILLIS).takenUntil(TAKEN_MILLIS + 4_000));
    }

    @Test
    void aLineThatIsNotJsonStillGivesItsOwnIdAndTimes() {
        for (String flaw : List.of("NaN", "-inf", "None", "", "1.#INF", "{\"id\":\"b\"} x", "\"\\\"id\\\":7\" x")) {
            byte[] line = utf8("{\"value\": " + flaw + ", \"id\" : \"é\\\"\"," + TIMES + ",\"cut\":\"of");

            assertThat(PushLines.readAsUnknown(BrokenLines.idAndTimes(line, 0, line.length)))
                    .as(flaw)
                    .isEqualTo(PushedReading.unknown("é\"", TAKEN_MILLIS).takenUntil(TAKEN_MILLIS + 4_000));
        }
    }

    @Test
    void aLineWithTwoIdsNamesNoSensor() {
        byte[] line = utf8("{\"id\":\"a\",\"value\":NaN}{\"id\":\"b\"," + TIMES + "}");

        assertThatThrownBy(() -> BrokenLines.idAndTimes(line, 0, line.length)).isInstanceOf(Refusal.class);
    }

    @Test
    void theLongestLineOfEscapesNeedsNoDeepStack() {
        byte[] line = utf8("{\"id\":7,\"value\":\"" + "a\\\"".repeat(85_000));

        assertThat(BrokenLines.idAndTimes(line, 0, line.length).id("id")).isEqualTo("7");
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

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
