package org.harbinger.field.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZonedDateTime;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.field.Scenarios;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.PolledHistory;
import org.harbinger.field.world.Truth;
import org.harbinger.field.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceReaderTest {
    private static final long HOUR = 3_600_000;

    /** A Friday, two days before the clocks go forward. */
    private static final ZonedDateTime FIRST = ZonedDateTime.parse("2019-03-29T00:00Z[Europe/London]");

    private static final Scenario QUEUES = Scenario.parse(
            Scenarios.SMALL
                    .replaceAll("mix: .*", "mix: {queue: 1}")
                    .replace("bike-dock", "queue")
                    .replace("dead_sensors: 0.005", "dead_sensors: 0")
                    .replaceAll("(?s)events:.*", ""),
            "queues");

    @TempDir
    Path folder;

    private Path write(int days, String readings) throws IOException {
        Path set = Files.createDirectories(folder.resolve("queue/town"));
        Files.writeString(set.resolve("source.json"), """
                {"time_zone": "Europe/London", "native_resolution_s": 60, "first_time": %d, "last_time": %d}
                """.formatted(
                        FIRST.toEpochSecond(), FIRST.plusDays(days).toEpochSecond()));
        Files.writeString(set.resolve("sensors.csv"), "sensor,lat,lon,capacity\na,,,9000\n");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(set.resolve("readings.csv.gz")))) {
            out.write(("sensor,time,value\n" + readings).getBytes(StandardCharsets.UTF_8));
        }
        return set;
    }

    /** A sensor that reads the day of its recording times 100, plus the local hour. */
    private Truth calendar(int days) throws IOException {
        StringBuilder rows = new StringBuilder();
        for (ZonedDateTime t = FIRST; t.isBefore(FIRST.plusDays(days)); t = t.plusHours(1)) {
            rows.append("a,%d,%d\n"
                    .formatted(t.toEpochSecond(), (t.getDayOfYear() - FIRST.getDayOfYear()) * 100 + t.getHour()));
        }
        write(days, rows.toString());
        return World.load(QUEUES, folder).truth();
    }

    @Test
    void replaysTheSameWeekdayAndLocalTimeFortnightsApart() throws IOException {
        Truth truth = calendar(30);

        assertThat(IntStream.range(0, 100).mapToObj(sensor -> truth.value(sensor, HOUR / 4)))
                .containsOnly(1204.0, 2604.0);
        assertThat(truth.value(0, HOUR / 4 + 28 * 24 * HOUR)).isEqualTo(truth.value(0, HOUR / 4));
        assertThat(truth.capacity(0)).isEqualTo(9000);
        assertThat(Traces.load(QUEUES, folder).kinds().getFirst().nature()).isEqualTo(Nature.COUNT);
    }

    @Test
    void historyOfAShortTraceStopsShortOfTheMeasuredDay() throws IOException {
        Truth truth = calendar(8);
        PolledHistory history = new PolledHistory();
        truth.history(0, history);

        assertThat(history.rows()).isGreaterThan(5 * 24);
        for (int row = 0; row < history.rows(); row++) {
            assertThat(history.value(row) < 504 || history.value(row) > 603).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,1553817600,high              | line 2: value 'high' is not a number
            a,1553817600,NaN               | line 2: value 'NaN' is not finite
            b,1553817600,1                 | sensor 'b' is not in sensors.csv
            a,1553817660,1;a,1553817600,2  | line 3: the time of sensor 'a' goes backwards
            a,1553817600000,1              | is outside first_time to last_time
            a,1553817600                   | readings.csv.gz
            """)
    void namesABadRow(String rows, String complaint) throws IOException {
        write(14, rows.replace(';', '\n'));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Traces.load(QUEUES, folder))
                .withMessageContaining(complaint);
    }

    @Test
    void namesAMissingOrDamagedFile() throws IOException {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Traces.load(QUEUES, folder))
                .withMessageContaining("no traces for queue");
        Files.writeString(write(14, "").resolve("readings.csv.gz"), "plain text");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Traces.load(QUEUES, folder))
                .withMessageContaining("Not in GZIP format");
    }

    @Test
    void tuningAndHeldOutSourcesAreDisjoint() {
        Traces all = Traces.load(Scenarios.small(), null);

        assertThat(all.only(Traces.Part.TUNING).kinds().getFirst().sources())
                .hasSize(200)
                .doesNotContainAnyElementsOf(
                        all.only(Traces.Part.HELD_OUT).kinds().getFirst().sources());
    }
}
