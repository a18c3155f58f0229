package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Host;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageTest {
    private static final long GROUP = 1;
    private static final String FIRST_SEGMENT = "log-000000000001";

    private final RegisterCluster cluster = new RegisterCluster(3);

    @Test
    void theDiskStaysBoundedThoughOneGroupIsIdle() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.create(2, "b", "c", "a");
        cluster.write("a", 2, 7);
        for (int value = 1; value <= 3_000; value++) {
            cluster.write("a", GROUP, value);
            cluster.simulation.runFor(Duration.ofMillis(20));
            assertThat(cluster.machine("a").disk().usedBytes()).isLessThan(80_000);
        }
        cluster.names.forEach(name -> cluster.machine(name).losePower());
        cluster.names.forEach(cluster::boot);

        assertThat(cluster.read("a", GROUP)).isEqualTo(3_000);
        assertThat(cluster.read("a", 2)).isEqualTo(7);
    }

    /** The idle groups hold 54 MB, which takes several blocks and segments to write again. */
    @Test
    void theDiskStaysBoundedWhenManyIdleGroupsLagAtOnce() {
        RegisterCluster lone = new RegisterCluster(1, 1, 1 << 20);
        List<String> server = lone.names;
        for (int group = 1; group <= 61; group++) {
            lone.create(group, "a");
        }
        for (int idle = 2; idle <= 61; idle++) {
            lone.await(lone.on("a").submit(idle, server, Register.write(idle, 900_000), RegisterCluster.PATIENCE));
        }
        for (int value = 1; value <= 60; value++) {
            var write = lone.on("a").submit(GROUP, server, Register.write(value, 3 << 20), RegisterCluster.PATIENCE);
            lone.runUntil(() -> write.isDone() || lone.machine("a").disk().usedBytes() > 250_000_000);
            assertThat(lone.machine("a").disk().usedBytes()).isLessThan(250_000_000);
            lone.runUntil(() -> lone.replica("a", GROUP).status().tailBytes() == 0);
        }
        lone.machine("a").losePower();
        lone.boot("a");

        assertThat(lone.read("a", 61)).isEqualTo(61);
    }

    @Test
    void largeCommandsAreCommittedAndThenLeaveTheHeap() {
        cluster.create(GROUP, "a", "b", "c");
        for (int value = 1; value <= 3; value++) {
            cluster.await(cluster.on("b")
                    .submit(GROUP, cluster.names, Register.write(value, 5 << 20), RegisterCluster.PATIENCE));
        }

        assertThat(cluster.read("c", GROUP)).isEqualTo(3);
        cluster.runUntil(() -> cluster.replica("c", GROUP).status().tailBytes() == 0);
    }

    @Test
    void aLeaderWithAFullDiskHandsOver() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.machine("a").disk().setFull(true);
        cluster.write("a", GROUP, 7);
        cluster.write("a", GROUP, 8);

        cluster.runUntil(() -> !cluster.leader(GROUP).orElse("a").equals("a"));
        assertThat(cluster.on("a").isDiskFull()).isTrue();
        cluster.write("a", GROUP, 9);
    }

    @Test
    void fullDisksRefuseWritesAndLoseNothing() {
        cluster.create(GROUP, "a");
        cluster.write("a", GROUP, 7);
        cluster.machine("a").disk().setFull(true);
        CompletableFuture<ByteString> first = cluster.replica("a", GROUP).propose(Register.write(8, 0));
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(first).isNotDone();
        assertThat(cluster.failureOf(cluster.replica("a", GROUP).propose(Register.write(9, 0))))
                .isEqualTo(Reason.DISK_FULL);
        assertThat(Register.valueOf(
                        cluster.await(cluster.replica("a", GROUP).confirmRead()).stamp()))
                .isEqualTo(7);

        cluster.machine("a").disk().setFull(false);
        cluster.await(first);
        cluster.machine("a").losePower();
        cluster.boot("a");
        assertThat(cluster.read("a", GROUP)).isEqualTo(8);
    }

    @Test
    void aTornTailIsNotDamage() throws IOException {
        cluster.create(GROUP, "a");
        cluster.write("a", GROUP, 7);
        rewrite("a", "log-", bytes -> Arrays.copyOf(bytes, bytes.length + 9));

        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void aLoneReplicaWithADamagedLogWaitsForTheOperator() throws IOException {
        cluster.create(GROUP, "a");
        for (int value = 1; value <= 9; value++) {
            cluster.write("a", GROUP, value);
        }
        rewrite("a", "log-", StorageTest::flipMiddle);

        cluster.assertStuck(GROUP);
        assertThat(cluster.replica("a", GROUP).status().waiting()).contains("missing or damaged");

        cluster.await(cluster.on("a").recover(GROUP, List.of("a"), ByteString.EMPTY));
        assertThat(cluster.read("a", GROUP)).isBetween(1L, 8L);
    }

    @Test
    void aBlockWhoseSyncFailedIsWrittenAgainAfterARestart() {
        cluster.create(GROUP, "a");
        cluster.write("a", GROUP, 7);
        cluster.machine("a").disk().setFailingSyncs(true);
        CompletableFuture<ByteString> unsynced = cluster.replica("a", GROUP).propose(Register.write(8, 0));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(unsynced).isNotDone();
        cluster.crash("a");
        cluster.machine("a").disk().setFailingSyncs(false);
        cluster.boot("a");
        cluster.write("a", GROUP, 9);

        cluster.machine("a").losePower();
        cluster.boot("a");

        assertThat(cluster.read("a", GROUP)).isEqualTo(9);
    }

    /** The power goes at every stage of the start, and of the writes and marks that follow. */
    @Test
    void aLoneReplicaNeverTakesALossOfPowerForDamage() {
        cluster.create(GROUP, "a");
        for (int value = 1; value <= 200; value++) {
            cluster.write("a", GROUP, value);
            cluster.replica("a", GROUP).propose(Register.write(value, 0));
            for (int cut = 0; cut < 2; cut++) {
                cluster.simulation.runFor(Duration.ofNanos(value * 25_000L));
                cluster.machine("a").losePower();
                cluster.boot("a");
            }
            assertThat(cluster.read("a", GROUP)).isEqualTo(value);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "zeroed", "cut"})
    void aLoneReplicaNoticesThatItsLastWriteIsGone(String how) throws IOException {
        cluster.create(GROUP, "a");
        cluster.write("a", GROUP, 7);
        int before = read(cluster.host("a").disk(), FIRST_SEGMENT).length;
        cluster.write("a", GROUP, 8);
        rewrite("a", "log-", bytes -> switch (how) {
            case "flipped" -> flip(bytes, bytes.length - 1);
            case "zeroed" -> Arrays.copyOf(Arrays.copyOf(bytes, before), bytes.length);
            default -> Arrays.copyOf(bytes, before);
        });
        for (int micros = 0; micros < 5_000; micros += 250) {
            cluster.simulation.runFor(Duration.ofNanos(micros * 1_000L));
            cluster.machine("a").losePower();
            cluster.boot("a");
        }

        cluster.assertStuck(GROUP);
        assertThat(cluster.replica("a", GROUP).status().waiting()).contains("missing or damaged");
        cluster.await(cluster.on("a").recover(GROUP, List.of("a"), ByteString.EMPTY));
        cluster.crash("a");
        cluster.boot("a");
        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLoneReplicaNoticesAMissingSegment(int fromEnd) throws IOException {
        Disk disk = cluster.host("a").disk();
        cluster.create(2, "a");
        cluster.create(GROUP, "a");
        for (int value = 1; segmentsOn(disk).size() < 3; value++) {
            cluster.write("a", GROUP, value);
        }
        cluster.write("a", GROUP, 1_000);
        disk.delete(segmentsOn(disk).get(3 - fromEnd));
        cluster.crash("a");
        cluster.boot("a");

        cluster.assertStuck(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-", "snapshot-", "server"})
    void anUnreadableFileIsRepaired(String prefix) {
        cluster.create(GROUP, "a", "b", "c");
        writeUntilSnapshot();
        cluster.crash("b");
        assertThat(cluster.machine("b").disk().makeUnreadable(prefix)).isPresent();
        cluster.boot("b");

        assertThat(cluster.read("b", GROUP)).isEqualTo(50);
    }

    @Test
    void anUnreadableLogIsRepairedThoughTheListOfPeersIsUnreadableToo() {
        cluster.create(GROUP, "a", "b", "c");
        writeUntilSnapshot();
        cluster.crash("b");
        assertThat(cluster.machine("b").disk().makeUnreadable("server")).isPresent();
        assertThat(cluster.machine("b").disk().makeUnreadable("log-")).isPresent();
        cluster.boot("b");

        assertThat(cluster.read("b", GROUP)).isEqualTo(50);
    }

    @Test
    void anOnlyCopyThatCannotBeReadIsNamedAndLeftAlone() {
        RegisterCluster lone = new RegisterCluster(1);
        lone.create(GROUP, "a");
        lone.crash("a");
        lone.machine("a").disk().makeUnreadable("log-");

        assertThatThrownBy(() -> lone.boot("a"))
                .hasMessageContaining(FIRST_SEGMENT + " in the data folder cannot be read (Input/output error)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-", "snapshot-", "server"})
    void aDamagedFileIsRepaired(String prefix) throws IOException {
        cluster.create(GROUP, "a", "b", "c");
        writeUntilSnapshot();
        rewrite("b", prefix, StorageTest::flipMiddle);

        assertThat(cluster.read("b", GROUP)).isEqualTo(50);
    }

    @Test
    void aLeaderWhoseSnapshotHasRottedTakesANewOne() throws IOException {
        Disk leadersDisk = cluster.host("a").disk();
        cluster.create(GROUP, "a", "b", "c");
        writeUntilSnapshot();
        rewrite(leadersDisk, "snapshot-", StorageTest::flipMiddle);
        cluster.crash("b");
        cluster.machine("b").disk().wipe();
        cluster.boot("b");

        assertThat(cluster.read("b", GROUP)).isEqualTo(50);
    }

    @Test
    void aFolderOfAnotherClusterOrServerStopsTheStart() {
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.crash("a");
        Host host = cluster.machine("a").boot();

        assertThatThrownBy(() -> Cluster.open(host, ClusterConfig.of("other", "a", "a:1"), cluster.names))
                .hasMessageContaining("belongs to another cluster");
        assertThatThrownBy(() -> Cluster.open(host, ClusterConfig.of("test", "z", "a:1"), cluster.names))
                .hasMessageContaining("belongs to server a");
    }

    private void writeUntilSnapshot() {
        for (int value = 1; value <= 50; value++) {
            cluster.write("a", GROUP, value);
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.replica("b", GROUP).status().snapshotBytes()).isPositive();
    }

    private static byte[] flipMiddle(byte[] bytes) {
        return flip(bytes, bytes.length / 2);
    }

    private static byte[] flip(byte[] bytes, int index) {
        bytes[index] ^= 1;
        return bytes;
    }

    private static List<String> segmentsOn(Disk disk) throws IOException {
        return disk.list().stream().filter(name -> name.startsWith("log-")).toList();
    }

    private static byte[] read(Disk disk, String name) throws IOException {
        try (InputStream in = disk.read(name)) {
            return in.readAllBytes();
        }
    }

    /** Changes a file, and restarts its server. */
    private void rewrite(String server, String prefix, Function<byte[], byte[]> change) throws IOException {
        rewrite(cluster.host(server).disk(), prefix, change);
        cluster.crash(server);
        SimDisk disk = cluster.machine(server).disk();
        disk.restore(disk.copy()); // The change is to the platter, so no loss of power undoes it.
        cluster.boot(server);
    }

    private static void rewrite(Disk disk, String prefix, Function<byte[], byte[]> change) throws IOException {
        String name = disk.list().stream()
                .filter(file -> file.startsWith(prefix))
                .findFirst()
                .orElseThrow();
        try (AppendFile file = disk.append(name)) {
            byte[] changed = change.apply(read(disk, name));
            file.truncate(0);
            file.write(changed);
        }
    }
}
