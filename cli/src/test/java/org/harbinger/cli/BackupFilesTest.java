package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Sensor;
import org.harbinger.cli.Meddler.Fate;
import org.harbinger.client.Operator;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.ports.Ports;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a backup carries into another cluster, and how its file and an export's are written. */
@Timeout(120)
class BackupFilesTest {
    @TempDir
    Path folder;

    @Test
    void anotherClusterTakesConfirmedKeysAndSettingsButReadsNoSensorUntilTheOldOneHasStopped() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = withASensor("old", "g", "d1");
                OneServer spare = withASensor("spare", "test", "t1")) {
            int usualAge = old.operator.kinds().join().stream()
                    .filter(kind -> kind.name().equals("bike-dock"))
                    .findFirst()
                    .orElseThrow()
                    .maxAgeSeconds();
            old.operator.putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(usualAge)).join();
            old.operator.changeSettings(Map.of("anonymous_queries_per_s", 0)).join();
            old.operator.call("PUT", "/v1/keys/app", Map.of("queries_per_s", 9)).join();
            BackupCommand.save(old.operator, file);

            RestoreCommand.restore(spare.operator, file);

            KeyRestore.of(spare.operator, file).takeAll();
            BackupFile.Catalog restored = BackupCommand.catalogOf(spare.operator);
            assertThat(restored.keys()).extracting(BackupFile.Key::name).containsExactly("app");
            assertThat(restored.settings().get("anonymous_queries_per_s").intValue())
                    .isZero();
            assertThat(Wholeness.basisOf(spare.operator).kindsWithMaxAge()).containsExactly("bike-dock");
            assertThat(restored.gateways())
                    .filteredOn(Gateway::paused)
                    .extracting(Gateway::id)
                    .containsExactly("g");

            spare.operator.call("DELETE", "/v1/keys/app", null).join();
            spare.startGateways("g");
            RestoreCommand.restore(spare.operator, file, true);

            assertThat(KeyRestore.of(spare.operator, file).takeAll().leftOut()).containsExactly("app");
            assertThat(spare.operator.gateways().join()).noneMatch(Gateway::paused);
            assertThat(BackupCommand.catalogOf(spare.operator).keys()).isEmpty();
        }
    }

    @Test
    void aRestoreThatCouldNotCountTheBudgetsAsSpentResumesNoGateway() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = withASensor("old", "g", "d1");
                OneServer spare = withASensor("spare", "test", "t1")) {
            BackupCommand.save(old.operator, file);
            RestoreCommand.restore(spare.operator, file);
            spare.startGateways("g");

            try (Meddler proxy = new Meddler(
                    spare, request -> request.equals("POST /v1/restores") ? Fate.UNAUTHORIZED : Fate.PASSED)) {
                assertThatThrownBy(() -> RestoreCommand.restore(proxy.operator, file, true))
                        .hasMessageContaining("the proxy says no");
            }

            assertThat(spare.operator.gateways().join())
                    .filteredOn(Gateway::paused)
                    .extracting(Gateway::id)
                    .containsExactly("g");
        }
    }

    @Test
    void oneBackupsRestoreDoesNotEndAnothers() throws IOException {
        Path small = folder.resolve("small.jsonl.gz");
        Path large = folder.resolve("large.jsonl.gz");
        Path damaged = Files.writeString(folder.resolve("damaged.jsonl.gz"), "no backup");
        try (OneServer old = withASensor("old", "g", "d1");
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            BackupCommand.save(old.operator, small);
            old.operator
                    .putSensor(Sensor.of("d2", "bike-dock", "g", 51.5, -0.12))
                    .join();
            BackupCommand.save(old.operator, large);
            assertThatThrownBy(() -> RestoreCommand.restore(spare.operator, damaged))
                    .hasMessageContaining("damaged");
            assertThat(Wholeness.basisOf(spare.operator).incomplete()).isFalse();
            // The first step of the large one's restore.
            spare.operator
                    .call("PUT", "/v1/restores/current?backup=" + BackupFile.nameOf(large), null)
                    .join();

            assertThatThrownBy(() -> RestoreCommand.restore(spare.operator, damaged))
                    .hasMessageContaining("damaged");
            assertThatThrownBy(() -> RestoreCommand.restore(spare.operator, small))
                    .hasMessageContaining("another backup");
            assertThat(Wholeness.basisOf(spare.operator).incomplete()).isTrue();

            assertThat(RestoreCommand.restore(spare.operator, large)).isOne();
            assertThat(Wholeness.basisOf(spare.operator).incomplete()).isFalse();
        }
    }

    /** A file that could be read once may fail the next time, as on a network share. */
    @Test
    void aRunThatCannotReadItsFileDoesNotEndAnEarlierRunsRestore() throws IOException {
        Path unreadable = Files.writeString(folder.resolve("backup.jsonl.gz"), "no backup");
        try (OneServer server = new OneServer(folder.resolve("cluster"))) {
            server.operator
                    .call("PUT", "/v1/restores/current?backup=" + BackupFile.nameOf(unreadable), null)
                    .join();

            assertThatThrownBy(() -> RestoreCommand.restore(server.operator, unreadable))
                    .hasMessageContaining("damaged");

            assertThat(Wholeness.basisOf(server.operator).incomplete()).isTrue();
        }
    }

    @Test
    void theTimeOfAMoveGoesThroughABackup() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer server = withASensor("cluster", "g", "d1");
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            assertThat(server.operator.sensor("d1").join().movedAt()).isNull();
            server.operator.putSensor(Sensor.of("d1", "bike-dock", "g", 10, 10)).join();
            Instant moved = server.operator.sensor("d1").join().movedAt();

            BackupCommand.save(server.operator, file);
            RestoreCommand.restore(spare.operator, file);

            assertThat(spare.operator.sensor("d1").join().movedAt()).isNotNull().isEqualTo(moved);
        }
    }

    @Test
    void smallMovesAddUpAcrossABackup() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer server = withASensor("cluster", "g", "d1");
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            Sensor first = server.operator.sensor("d1").join().sensor();
            // Each step is 8.9 m.
            server.operator
                    .putSensor(Sensor.of("d1", first.kind(), "g", first.lat() + 8e-5, first.lon()))
                    .join();

            BackupCommand.save(server.operator, file);
            RestoreCommand.restore(spare.operator, file);
            assertThat(spare.operator.sensor("d1").join().movedAt()).isNull();
            spare.operator
                    .putSensor(Sensor.of("d1", first.kind(), "g", first.lat() + 16e-5, first.lon()))
                    .join();

            assertThat(spare.operator.sensor("d1").join().movedAt()).isNotNull();
        }
    }

    @Test
    void thePlacesThatSmallMovesVisitedGoThroughABackup() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer server = withASensor("cluster", "g", "d1");
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            for (double lat : List.of(51.5 + 8e-5, 51.5)) {
                server.operator
                        .putSensor(Sensor.of("d1", "bike-dock", "g", lat, -0.12))
                        .join();
            }
            BackupCommand.save(server.operator, file);
            RestoreCommand.restore(spare.operator, file);
            assertThat(spare.operator.sensor("d1").join().movedAt()).isNull();

            spare.operator
                    .putSensor(Sensor.of("d1", "bike-dock", "g", 51.5 - 8e-5, -0.12))
                    .join();

            assertThat(spare.operator.sensor("d1").join().movedAt()).isNotNull();
        }
    }

    @Test
    void backupsShareAMarkUntilASensorIsAdded() throws IOException {
        try (OneServer server = withASensor("cluster", "g", "d1")) {
            String first = markOfNewBackup(server, "first");
            assertThat(markOfNewBackup(server, "second")).isEqualTo(first).isNotEqualTo("0");

            server.operator.putSensor(Sensor.of("d2", "bike-dock", "g", 10, 10)).join();

            assertThat(markOfNewBackup(server, "third")).isNotIn(first, "0");
        }
    }

    private String markOfNewBackup(OneServer server, String name) throws IOException {
        BackupCommand.save(server.operator, folder.resolve(name));
        return BackupFile.read(folder.resolve(name), _ -> {}).origin().markOrNone();
    }

    @Test
    void whatArmsHaveLeftASensorWithGoesThroughABackup() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer server = withASensor("cluster", "g", "d1");
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            Sensor sensor = new Sensor("d2", "bike-dock", "g", 51.5, -0.12, "", 0, 6, false).withReports(true);
            Liabilities owed = new Liabilities(30, 1, true, 20_000, "f00000000000000d", "b007", null);
            SensorState state =
                    new SensorState(sensor, 1, null, 0, false, 0, false, false, 0, null, false, owed, null, null, null);
            BackupFile.write(
                    file,
                    BackupCommand.catalogOf(server.operator),
                    List.of(BackupFile.Lines.of(List.of(state))).iterator());
            RestoreCommand.restore(server.operator, file);

            Path again = folder.resolve("again.jsonl.gz");
            BackupCommand.save(server.operator, again);
            RestoreCommand.restore(spare.operator, again);

            assertThat(spare.operator.sensor("d1").join().liabilities()).isNull();
            Liabilities kept = spare.operator.sensor("d2").join().liabilities();
            assertThat(kept).isEqualTo(Liabilities.ofCap(1, kept.debtSeconds()));
            assertThat(kept.debtSeconds()).isGreaterThan(19_000);
        }
    }

    @Test
    void aClusterWithoutAnIdKeepsWhatWasSetBackToItsDefault() throws IOException {
        try (OneServer server = withASensor("cluster", "g", "d1")) {
            BackupFile.Catalog usual = BackupCommand.catalogOf(server.operator);
            server.operator.changeSettings(Map.of("app_reads_per_hour", 20)).join();
            server.operator.putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(9_999)).join();
            BackupFile.Head head =
                    new BackupFile.Head(BackupCommand.catalogOf(server.operator), BackupFile.Origin.UNKNOWN);
            server.operator.changeSettings(usual.settings()).join();
            server.operator.putKind(Kind.BIKE_DOCK).join();

            RestoreBasis released = new RestoreBasis("", 0, true, List.of(), null, null);
            new CatalogRestore(server.operator, head, released).run(Set.of("g"), true);

            assertThat(BackupCommand.catalogOf(server.operator)).isEqualTo(usual);
        }
    }

    @Test
    void aKindThatHasAnotherFamilyNowStopsNoRestore() throws IOException {
        Path before = folder.resolve("before.jsonl.gz");
        Path after = folder.resolve("after.jsonl.gz");
        Kind changed = new Kind("bike-dock", "", Family.CONTINUOUS, 0, 100);
        try (OneServer server = withASensor("cluster", "g", "d1");
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            Operator operator = server.operator;
            operator.putSensor(Sensor.of("d2", "bike-dock", "g", 51.5, -0.12)).join();
            History history = History.ofSamples(new long[] {1_000}, new double[] {7});
            operator.putKindModel(
                            "bike-dock",
                            Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                                    .kindModel())
                    .join();
            BackupCommand.save(operator, before);
            operator.call("DELETE", "/v1/sensors/d1", null).join();
            operator.call("DELETE", "/v1/sensors/d2", null).join();
            operator.deleteKind("bike-dock").join();
            operator.putKind(changed).join();
            operator.putSensor(Sensor.of("d1", "bike-dock", "g", 51.5, -0.12)).join();

            assertThat(RestoreCommand.restore(operator, before)).isOne();
            BackupCommand.save(operator, after);
            assertThat(RestoreCommand.restore(spare.operator, after)).isEqualTo(2);

            assertThat(spare.operator.kinds().join())
                    .filteredOn(kind -> kind.name().equals("bike-dock"))
                    .extracting(Kind::family)
                    .containsExactly(Family.CONTINUOUS);
        }
    }

    @Test
    void readingsInAnotherUnitAreLeftOut() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer server = withASensor("cluster", "g", "d1")) {
            Operator operator = server.operator;
            operator.putKind(new Kind("heat", "F", Family.CONTINUOUS, -100, 200))
                    .join();
            SensorState.LastReading reading = new SensorState.LastReading(68, 1, Instant.EPOCH.plusSeconds(1));
            List<SensorState> saved = Stream.of("heat", "bike-dock")
                    .map(kind -> new SensorState(
                            Sensor.of(kind, kind, "g", 51.5, -0.12),
                            1,
                            reading,
                            0,
                            false,
                            0,
                            false,
                            false,
                            0,
                            null,
                            false,
                            null,
                            null,
                            null,
                            null))
                    .toList();
            BackupFile.write(
                    file,
                    BackupCommand.catalogOf(operator),
                    List.of(BackupFile.Lines.of(saved)).iterator());
            operator.putKind(new Kind("heat", "C", Family.CONTINUOUS, -100, 200))
                    .join();

            assertThat(RestoreCommand.restore(operator, file)).isEqualTo(2);

            assertThat(operator.sensor("heat").join().reading()).isNull();
            assertThat(operator.sensor("bike-dock").join().reading().value()).isEqualTo(68);
        }
    }

    @Test
    void aBuiltInKindThatIsInUseKeepsItsUnitAndRange() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer spare = withASensor("spare", "test", "t1")) {
            old.operator
                    .putKind(new Kind("bike-dock", "bikes", Family.COUNT, 0, 5))
                    .join();
            old.operator
                    .putKind(new Kind("river-gauge", "mm", Family.CONTINUOUS, -100, 900))
                    .join();
            old.operator
                    .putKind(new Kind("air-monitor", "mg/m3", Family.CONTINUOUS, 0, 10))
                    .join();
            BackupCommand.save(old.operator, file);
            spare.operator
                    .putSensor(Sensor.of("t2", "river-gauge", "test", 1, 2))
                    .join();

            RestoreCommand.restore(spare.operator, file);

            assertThat(spare.operator.kinds().join())
                    .extracting(kind -> kind.name() + " " + kind.unit() + " " + kind.max())
                    .contains("bike-dock bikes 1000.0", "river-gauge m 900.0", "air-monitor mg/m3 10.0");
        }
    }

    @Test
    void aBuiltInKindThatIsInUseKeepsItsFamily() throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer spare = withASensor("spare", "test", "t1")) {
            old.operator.deleteKind("bike-dock").join();
            old.operator
                    .putKind(new Kind("bike-dock", "", Family.CONTINUOUS, 0, 100))
                    .join();
            BackupCommand.save(old.operator, file);
            List<Kind> kinds = spare.operator.kinds().join();

            RestoreCommand.restore(spare.operator, file);

            assertThat(spare.operator.kinds().join()).isEqualTo(kinds);
        }
    }

    @Test
    void aFirstLineThatLacksAPartIsNoBackup() throws IOException {
        Path file = folder.resolve("bare.jsonl.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("{\"format\":1}\n".getBytes(StandardCharsets.UTF_8));
        }

        assertThatThrownBy(() -> BackupFile.read(file, _ -> {})).hasMessageContaining("is not a backup");
    }

    @Test
    void anExportKeepsALinkAndAModeAndGzips() throws IOException {
        Path target = Files.writeString(folder.resolve("private"), "old");
        Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
        Path link = Files.createSymbolicLink(folder.resolve("sensors.csv.gz"), target.getFileName());
        try (OneServer server = withASensor("cluster", "g", "d1");
                Launched export = new Launched(
                        Map.of("HARBINGER_URL", server.url, "HARBINGER_TOKEN", server.token),
                        "export",
                        "--out",
                        link.toString())) {
            assertThat(export.awaitExit()).as(export::output).isZero();
        }

        assertThat(link).isSymbolicLink();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
                .isEqualTo("rw-------");
        try (InputStream in = new GZIPInputStream(Files.newInputStream(target))) {
            assertThat(new String(in.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("id,kind,")
                    .contains("\nd1,");
        }
    }

    @Test
    void aFailedWriteLeavesOnlyTheOldFile() throws IOException {
        Path file = Files.writeString(folder.resolve("sensors.csv"), "old");

        assertThatThrownBy(() -> WholeFile.replace(file, out -> {
                    out.close();
                    throw new IOException("the disk is full");
                }))
                .hasMessage("the disk is full");

        assertThat(folder.toFile().list()).containsExactly("sensors.csv");
        assertThat(file).hasContent("old");
    }

    private OneServer withASensor(String name, String gateway, String id) throws IOException {
        OneServer server = new OneServer(folder.resolve(name));
        server.operator
                .putGateways(List.of(new Gateway(gateway, Ports.freeAddress(), 5, false)))
                .join();
        server.operator
                .putSensor(Sensor.of(id, "bike-dock", gateway, 51.5, -0.12))
                .join();
        return server;
    }
}
