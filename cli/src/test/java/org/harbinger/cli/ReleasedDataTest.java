package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * What each release stored must open whole in every later one. Never change these samples; add a folder for each new
 * release with {@code make-sample}. A data folder is kept without the file that ties it to its cluster's credentials.
 */
@Timeout(120)
class ReleasedDataTest {
    static final List<Path> RELEASES = List.of(
            Path.of("src/test/resources/released/47b4fe5"),
            Path.of("src/test/resources/released/5afd523"),
            Path.of("src/test/resources/released/aa481e6"),
            Path.of("src/test/resources/released/a22198db"),
            Path.of("src/test/resources/released/6146ec24"),
            Path.of("src/test/resources/released/3c08a826"),
            Path.of("src/test/resources/released/a77d042a"));

    private static final String TOKEN = "hbo_the-token-of-the-sample-data-folder";
    private static final List<Sensor> SENSORS = List.of(
            new Sensor("d1", "bike-dock", "north", 51.501, -0.12, "Market Square", 20, 30, false),
            new Sensor("007", "bike-dock", "north", 51.503, -0.115, "Quay, Süd", 15, 5, false),
            new Sensor("n1", "noise", "north", -37.814, 144.963, "", 0, 30, true));

    @TempDir
    Path folder;

    @ParameterizedTest
    @FieldSource("RELEASES")
    void aDataFolderOpensWithItsReadingsLedgersAndModels(Path release) throws IOException {
        Path data = Files.createDirectories(folder.resolve("data"));
        try (FileSystem zip = FileSystems.newFileSystem(release.resolve("data.zip"));
                Stream<Path> files = Files.list(zip.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, data.resolve(file.getFileName().toString()));
            }
        }
        try (OneServer server = new OneServer(folder, TOKEN)) {
            assertHoldsSensorsAndModels(server);
            SensorState dock = server.operator.sensor("d1").join();
            assertThat(dock.reading().value()).isEqualTo(7);
            assertThat(dock.reading().seq()).isPositive();
            assertThat(dock.readsLeft()).isLessThan(3);
            assertThat(server.operator.call("GET", "/v1/keys", null).join().toString())
                    .contains("\"app\"");
        }
    }

    @ParameterizedTest
    @FieldSource("RELEASES")
    void aBackupRestoresAndItsExportChangesNothing(Path release) throws IOException {
        try (OneServer server = new OneServer(folder)) {
            assertThat(RestoreCommand.restore(server.operator, release.resolve("backup.jsonl.gz")))
                    .isEqualTo(3);
            assertHoldsSensorsAndModels(server);

            Map<String, String> environment = Map.of("HARBINGER_URL", server.url, "HARBINGER_TOKEN", server.token);
            try (Launched importing = new Launched(
                    environment, "import", release.resolve("export.csv").toString())) {
                assertThat(importing.awaitExit()).isZero();
                assertThat(importing.output()).contains("0 created, 0 updated, 3 unchanged");
            }
        }
    }

    @Test
    void aBackupThatShowsArmsGivesEverySensorACapWhichTheOperatorCanClear() throws IOException {
        Path backup = folder.resolve("armed.jsonl.gz");
        try (FileSystem zip =
                FileSystems.newFileSystem(Path.of("../index/src/test/resources/released/3c08a826-armed.zip"))) {
            Files.copy(zip.getPath("backup.jsonl.gz"), backup);
        }
        try (OneServer server = new OneServer(folder)) {
            RestoreCommand.restore(server.operator, backup);
            List<String> ids = List.of("armed", "switched-off", "lowered", "plain");
            List<SensorState> restored = server.operator.sensors(ids, false).join();
            RestoreCommand.restore(server.operator, backup);

            assertThat(restored).extracting(one -> one.liabilities().readCap()).containsExactly(10, 10, 1, 25);
            assertThat(restored).noneMatch(one -> one.sensor().reports());
            assertThat(server.operator.sensor("plain").join().version())
                    .isEqualTo(restored.getLast().version());

            Map<String, String> environment = Map.of("HARBINGER_URL", server.url, "HARBINGER_TOKEN", server.token);
            try (Launched uncapping = new Launched(environment, "sensors", "uncap", "armed", "plain")) {
                assertThat(uncapping.awaitExit()).isZero();
            }
            assertThat(server.operator.sensors(ids, false).join())
                    .extracting(one -> one.liabilities().readCap())
                    .containsExactly(null, 10, 1, null);
        }
    }

    private static void assertHoldsSensorsAndModels(OneServer server) {
        List<SensorState> found = server.operator
                .sensors(List.of("d1", "007", "gone", "n1"), false)
                .join();
        assertThat(found).extracting(SensorState::sensor).isEqualTo(SENSORS);
        assertThat(server.operator.kindModel("bike-dock").join()).isNotEmpty();
        Answer docks = server.client
                .search(Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(0), Mode.COUNT))
                .join();
        // The readings grow too old to be predicted, but their forecasts remain.
        assertThat(docks.counts().inScope()).isEqualTo(2);
        assertThat(docks.expectedMatches()).isGreaterThan(1.99);
    }
}
