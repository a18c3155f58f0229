package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Gateway;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.metadata.RescueNote;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Role;
import org.harbinger.server.access.Secrets;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

@Timeout(180)
class RescueCommandTest {
    private static final Sensor DOCK = Sensor.of("d1", "bike-dock", "north", 51.5, -0.1);

    @TempDir
    Path folder;

    @Test
    void shouldWriteABackupOfTheOldClusterAndNoteItInTheFolderAndTheMark() throws IOException {
        Path old = folder.resolve("old");
        String token;
        long cluster;
        try (OneServer server = withADock(old)) {
            token = server.token;
            cluster = Long.parseUnsignedLong(Wholeness.basisOf(server.operator).cluster(), 16);
        }
        GenerationMarkFile mark = new GenerationMarkFile(old, "s1");
        mark.write(new ClusterGeneration(cluster, 0));

        assertThat(rescue(0, old.resolve("data"), "--credentials", old, "--out", out()))
                .contains("Saved 1 sensors")
                .doesNotContain("missing");

        assertThat(mark.read()).isEqualTo(new ClusterGeneration(cluster, RescueNote.GENERATION));
        assertThat(old.resolve("data/rescued")).exists();
        assertThat(namesIn(folder)).containsExactly("old", "rescued.jsonl.gz");
        BackupFile.Origin origin = BackupFile.headOf(out()).origin();
        assertThat(origin.credentials())
                .isEqualTo(Credentials.load(old, Role.SERVER).clusterId());
        assertThat(origin.tokenHash()).isEqualTo(Secrets.hash(token));
        assertThat(origin.endedHashes()).isEmpty();
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            RestoreCommand.restore(next.operator, out());
            assertThat(next.operator.sensor("d1").join().sensor()).isEqualTo(DOCK);
            assertThat(isComplete(next)).isTrue();
        }
    }

    @Test
    void shouldKeepTheNewClusterIncompleteUntilTheMissingSensorsAreGivenUp() throws IOException {
        Path old = folder.resolve("old");
        Path regular = folder.resolve("regular.jsonl.gz");
        try (OneServer server = withADock(old)) {
            BackupCommand.save(server.operator, regular);
            server.operator.call("PUT", "/v1/restores/current", null).join();
        }

        assertThat(rescue(0, old.resolve("data"), "--out", out())).contains("Sensors are missing from the file");

        assertThat(BackupFile.headOf(out()).catalog().format()).isNotEqualTo(BackupFile.FORMAT);
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            for (Path file : List.of(out(), regular)) {
                assertThatThrownBy(() -> RestoreCommand.restore(next.operator, file))
                        .hasMessageContaining("restore --abandon");
                assertThat(isComplete(next)).isFalse();
            }
            next.operator.remove("/v1/restores/current").join();
            assertThat(isComplete(next)).isTrue();
        }
    }

    @ParameterizedTest
    @FieldSource("org.harbinger.cli.ReleasedDataTest#RELEASES")
    void shouldSaveTheFolderOfEachReleaseAndLeaveItAsItWas(Path release) throws IOException {
        Path data = unpack(release.resolve("data.zip"), "/");
        List<String> before = namesIn(data);

        assertThat(rescue(0, data, "--as-plain-backup", "--out", out()))
                .contains("nothing keeps the old cluster from starting again");

        assertThat(namesIn(data)).isEqualTo(before);
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            RestoreCommand.restore(next.operator, out());
            assertThat(next.operator
                            .sensors(List.of("d1", "007", "gone", "n1"), false)
                            .join())
                    .extracting(SensorState::sensor)
                    .extracting(Sensor::name)
                    .containsExactly("Market Square", "Quay, Süd", "");
            assertThat(next.operator.kindModel("bike-dock").join()).isNotEmpty();
        }
    }

    @Test
    void shouldWantTheMarkOfAServerWithPeersUntilItsRescueIsNoted() throws IOException {
        Path data = unpack(Path.of("../index/src/test/resources/released/3c08a826.zip"), "s2");

        assertThat(rescue(1, data, "--out", out())).contains("generation-s2", "--note-only", "--no-generation-files");

        assertThat(namesIn(data)).doesNotContain(RescueNote.FILE);
        assertThat(rescue(0, data, "--note-only", "--no-generation-files")).contains("Noted the rescue for s2");
        assertThat(rescue(0, data, "--note-only")).contains("Noted the rescue for s2");
    }

    @Test
    void shouldRefuseWhatIsNotAStoppedFolderOfOneClusterAndChangeNothing() throws IOException {
        Path one = folder.resolve("one/data");
        Path other = folder.resolve("other/data");
        withADock(folder.resolve("other")).close();
        try (OneServer _ = withADock(folder.resolve("one"))) {
            assertThat(rescue(1, one, "--out", out())).contains("a server is running on the data folder");
        }

        assertThat(rescue(1, one, other, "--out", out())).contains("are of two different clusters");
        assertThat(rescue(1, one, one.resolve("."), "--out", out())).contains("is given twice");
        assertThat(rescue(1, folder.resolve("one"), "--out", out())).contains("is not a server's data folder");
        assertThat(rescue(1, folder.resolve("none"), "--out", out())).contains("there is no folder");
        assertThat(rescue(1, one, "--out", one.resolve("server"))).contains("never replaces a file");
        assertThat(rescue(2, one)).contains("--out or --note-only is needed");
        assertThatThrownBy(() -> RescueCopies.requireRoom(folder, 500 << 20, 2, 100 << 20))
                .hasMessageContainingAll("need 528 MB", "500 MB free");
        assertThat(namesIn(folder)).containsExactly("one", "other");
        assertThat(namesIn(one)).doesNotContain(RescueNote.FILE);
    }

    private Path unpack(Path sample, String inner) throws IOException {
        Path data = Files.createDirectories(folder.resolve("sample"));
        try (FileSystem zip = FileSystems.newFileSystem(sample);
                Stream<Path> files = Files.list(zip.getPath(inner))) {
            for (Path file : files.toList()) {
                Files.copy(file, data.resolve(file.getFileName().toString()));
            }
        }
        return data;
    }

    private static OneServer withADock(Path home) throws IOException {
        OneServer server = new OneServer(home);
        server.operator
                .putGateways(List.of(new Gateway("north", "127.0.0.1:1", 10, true)))
                .join();
        server.operator.putSensor(DOCK).join();
        return server;
    }

    private static boolean isComplete(OneServer server) {
        return server.client
                .search(Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE))
                .join()
                .complete();
    }

    private Path out() {
        return folder.resolve("rescued.jsonl.gz");
    }

    private static List<String> namesIn(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    /** Gives what the command printed. */
    private static String rescue(int exit, Object... arguments) throws IOException {
        String[] words = Stream.concat(Stream.of("rescue"), Stream.of(arguments))
                .map(Object::toString)
                .toArray(String[]::new);
        try (Launched command = new Launched(Map.of(), words)) {
            int actual = command.awaitExit();
            assertThat(actual).as(command.output()).isEqualTo(exit);
            return command.output();
        }
    }
}
