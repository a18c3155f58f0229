package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class HistoryImportTest {
    private static final long START_SECONDS =
            Instant.parse("2026-03-01T00:00:00Z").getEpochSecond();
    private static final String HEADER = "id,time,value\n";
    private static final String TWO_DAYS = IntStream.range(0, 48)
            .mapToObj(hour -> "a," + (START_SECONDS + hour * 3600L) + "," + (hour % 24 - 0.25) + "\n")
            .collect(Collectors.joining());

    private final Desk desk;

    HistoryImportTest(@TempDir Path folder) {
        desk = new Desk(folder);
        desk.register(Sensor.of("a", "air-monitor", "g", 1, 2));
    }

    @Test
    void aColumnOfOccupancyIsNotTakenForFreeBays() throws IOException {
        desk.register(Sensor.of("bay", "parking-bay", "g", 1, 2));
        desk.columns.put(Column.VALUE, "is_occupied");
        String file = "id,time,is_occupied\nbay,1790000000,0\nbay,1790000600,1\n";
        Function<List<String>, HistoryImport.Options> converting = rules -> new HistoryImport.Options(
                null, desk.historyOptions.times(), new Units(rules), null, "changes", false, false);

        desk.historyOptions = converting.apply(List.of());
        assertThatThrownBy(() -> desk.loadHistory(file)).hasMessageContainingAll("is_occupied", "--convert=-1+1");
        assertThat(desk.registry.models).isEmpty();

        desk.historyOptions = converting.apply(List.of("-1+1"));
        desk.loadHistory(file);
        byte[] exchanged = desk.registry.models.get("bay");
        desk.columns.clear();
        desk.historyOptions = converting.apply(List.of());
        desk.loadHistory("id,time,value\nbay,1790000000,1\nbay,1790000600,0\n");
        assertThat(exchanged).isNotNull().isEqualTo(desk.registry.models.get("bay"));
    }

    @Test
    void theKindsModelGoesFirstAndTheSensorsIsFittedToExactlyItsReadings() throws IOException {
        desk.historyOptions = new HistoryImport.Options(desk.historyOptions.times(), null, true, false);
        String newestFirst = String.join("\n", TWO_DAYS.lines().toList().reversed());
        assertThat(desk.loadHistory(HEADER + newestFirst).summary()).contains("48 readings of 1 sensors, 0 refused");

        long[] timesMillis = new long[48];
        double[] values = new double[48];
        for (int hour = 0; hour < 48; hour++) {
            timesMillis[hour] = (START_SECONDS + hour * 3600L) * 1000;
            values[hour] = hour % 24 - 0.25;
        }
        Fitter fitter = Fitter.of(Kind.AIR_MONITOR, desk.registry.kindModel("air-monitor"));
        assertThat(desk.registry.models.keySet()).containsExactly("air-monitor", "a");
        assertThat(desk.registry.models.get("a")).isEqualTo(fitter.fitSensor(History.ofSamples(timesMillis, values)));
    }

    @Test
    void statesThatCouldBeSamplesOrChangesSaveNothingUntilTheOperatorSaysWhich() throws IOException {
        desk.register(Sensor.of("bay", "parking-bay", "g", 1, 2));
        String flips = IntStream.range(0, 48)
                .mapToObj(hour -> "bay," + (START_SECONDS + hour * 3600L) + "," + hour % 2 + "\n")
                .collect(Collectors.joining());

        assertThatThrownBy(() -> desk.loadHistory(HEADER + TWO_DAYS + flips)).hasMessageContaining("--rows changes");
        assertThat(desk.registry.models).isEmpty();

        desk.historyOptions = new HistoryImport.Options(
                null, desk.historyOptions.times(), desk.historyOptions.units(), null, "changes", false, false);
        assertThat(desk.loadHistory(HEADER + flips).summary()).contains("are a log of changes");
        assertThat(desk.registry.models).containsOnlyKeys("bay");
    }

    @Test
    void aScrapOfHistoryLeavesWhatTheShardsHaveLearntAndSixWeeksReplaceIt() throws IOException {
        assertThat(desk.loadHistory(HEADER + TWO_DAYS).summary()).contains("Trained no shared model", "--retrain");
        assertThat(desk.registry.models).containsOnlyKeys("a");

        desk.loadHistory(HEADER + TWO_DAYS + "a," + (START_SECONDS + 1000 * 3600) + ",5\n");
        assertThat(desk.registry.models).containsOnlyKeys("a", "air-monitor");
    }

    @Test
    void faultCodesAndBadTimesAreFlaggedAndTeachNothing(@TempDir Path folder) throws IOException {
        Desk clean = new Desk(folder);
        clean.register(desk.sensor("a"));
        clean.loadHistory(HEADER + TWO_DAYS);
        ImportReport report = desk.loadHistory(HEADER + TWO_DAYS + """
                a,2026-03-02T12:30:00Z,-999
                a,null,5
                a,-1,5
                a,1772454600000,5
                a,2026-12-01T01:00:00Z,5
                a,2026-02-30T01:00:00Z,5
                a,2026-03-02T12:40:00Z,
                b,2026-03-02T12:40:00Z,5
                """);
        assertThat(report.summary())
                .contains(
                        "48 readings",
                        "8 refused",
                        "id a: -999",
                        "time is missing",
                        "before the year 2000",
                        "unix-ms",
                        "in the future",
                        "not a date",
                        "value is missing",
                        "not registered");
        assertThat(desk.registry.models).usingRecursiveComparison().isEqualTo(clean.registry.models);
    }

    @Test
    void aKindsModelIsReplacedOnlyOnRequestAndADryRunSavesNothing() throws IOException {
        Times times = desk.historyOptions.times();
        desk.historyOptions = new HistoryImport.Options(times, null, false, true);
        desk.loadHistory(HEADER + TWO_DAYS);
        assertThat(desk.registry.models).isEmpty();

        byte[] earlier = Fitter.train(Kind.AIR_MONITOR, List.of(), Fitter.Effort.QUICK, 0)
                .kindModel();
        desk.registry.putKindModel("air-monitor", earlier);
        desk.historyOptions = new HistoryImport.Options(times, null, false, false);
        desk.loadHistory(HEADER + TWO_DAYS);
        assertThat(desk.registry.kindModel("air-monitor")).isEqualTo(earlier);
        desk.historyOptions = new HistoryImport.Options(times, null, true, false);
        desk.loadHistory(HEADER + TWO_DAYS);
        assertThat(desk.registry.kindModel("air-monitor")).isNotEqualTo(earlier);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        a;01/02/2026 10:00;5       | --time-format
        a;2026-02-01 10:00;5       | --zone
        a;2026-02-01T10:00Z;1,234  | --decimal-mark
        a;2026-02-01T10:00Z;1.234  | --decimal-mark
        """)
    void anAmbiguityStopsTheImport(String row, String cure) {
        assertThatThrownBy(() -> desk.loadHistory("id;time;value\n" + row)).hasMessageContainingAll("line 2", cure);
        assertThat(desk.registry.models).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        2026-07-01T10:00:00.000Z  |
        2026-07-01 15:30+05:30    |
        2026-07-01T06:00:00-0400  |
        2026-07-01 11:00:00+01    |
        2026-07-01 10:00:00 UTC   |
        2026/07/01 12:00          |
        1782900000                |
        1782900000000             | unix-ms
        01/07/2026 12:00          | dd/MM/yyyy HH:mm
        7/1/26 12:00 pm           | M/d/yy h:mm a
        """)
    void everySpellingGivesTheSameTime(String text, @Nullable String format) {
        assertThat(inParis(format).millisOf(row(Column.TIME, text)))
                .isEqualTo(Instant.parse("2026-07-01T10:00:00Z").toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-29 02:30", "2026-10-25 02:30"})
    void aLocalTimeAtAClockChangeIsFlagged(String text) {
        assertThatThrownBy(() -> inParis(null).millisOf(row(Column.TIME, text))).hasMessageContaining("clocks changed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        1,234   | , | 1.234
        1,234   | . | 1234
        1.234   | , | 1234
        1.234   |   | 1.234
        1.234,5 |   | 1234.5
        1 234,5 |   | 1234.5
        0,125   |   | 0.125
        −0.25   |   | -0.25
        """)
    void valuesFollowTheDecimalMark(String text, @Nullable Character mark, double value) {
        assertThat(Numbers.value(row(Column.VALUE, text), mark)).isEqualTo(value);
    }

    private static Times inParis(@Nullable String format) {
        return new Times(format, ZoneId.of("Europe/Paris"), Desk.NOW_MILLIS);
    }

    private static Row row(Column column, String text) {
        return new Row(1, Map.of(column, text), false, null);
    }
}
