package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a log segment is gone, in ways that could pass for a write that never finished. */
@Tag("fast")
class DamagedLogEndTest {
    private static final long GROUP = 1;

    @ParameterizedTest
    @ValueSource(strings = {"log-", "log- synced-"})
    void twoOfFiveWaitForTheOnlySoundCopyOfAWrite(String damagedFiles) throws IOException {
        RegisterCluster cluster = new RegisterCluster(5);
        cluster.create(GROUP, "a", "b", "c", "d", "e");
        cluster.await(cluster.on("a").moveLeader(GROUP, cluster.names, "a", RegisterCluster.PATIENCE));
        cluster.write("a", GROUP, 7);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.crash("d", "e");
        cluster.write("a", GROUP, 8);
        cluster.crash("a");
        for (String server : List.of("b", "c")) {
            for (String prefix : damagedFiles.split(" ", -1)) {
                flipLastBit(cluster.host(server).disk(), prefix);
            }
            restart(cluster, server);
        }
        List.of("d", "e").forEach(cluster::boot);

        cluster.assertStuck(GROUP);
        cluster.boot("a");

        assertThat(cluster.read("d", GROUP)).isEqualTo(8);
    }

    @Test
    void aDamagedMarkBesideASoundLogCostsNothing() throws IOException {
        RegisterCluster lone = new RegisterCluster(1);
        lone.create(GROUP, "a");
        lone.write("a", GROUP, 7);
        flipLastBit(lone.host("a").disk(), "synced-");

        restart(lone, "a");

        assertThat(lone.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void anOldCopyOfASegmentBeforeANewerOneIsDamage() throws IOException {
        RegisterCluster lone = new RegisterCluster(1);
        Disk disk = lone.host("a").disk();
        lone.create(GROUP, "a");
        lone.create(2, "a");
        lone.write("a", GROUP, 7);
        Map<String, byte[]> old = new TreeMap<>();
        for (String prefix : List.of("log-", "synced-")) {
            String name = files(disk, prefix).getFirst();
            old.put(name, read(disk, name));
        }
        lone.write("a", GROUP, 8);
        for (int value = 1; files(disk, "log-").size() < 2; value++) {
            lone.write("a", 2, value);
        }
        for (Map.Entry<String, byte[]> file : old.entrySet()) {
            replace(disk, file.getKey(), file.getValue());
        }

        restart(lone, "a");

        lone.assertStuck(GROUP);
        assertThat(lone.replica("a", GROUP).status().waiting()).contains("missing or damaged");
    }

    private static void restart(RegisterCluster cluster, String server) {
        cluster.crash(server);
        SimDisk disk = cluster.machine(server).disk();
        disk.restore(disk.copy());
        cluster.boot(server);
    }

    private static void flipLastBit(Disk disk, String prefix) throws IOException {
        String name = files(disk, prefix).getLast();
        byte[] bytes = read(disk, name);
        bytes[bytes.length - 1] ^= 1;
        replace(disk, name, bytes);
    }

    private static List<String> files(Disk disk, String prefix) throws IOException {
        return disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    private static byte[] read(Disk disk, String name) throws IOException {
        try (InputStream in = disk.read(name)) {
            return in.readAllBytes();
        }
    }

    private static void replace(Disk disk, String name, byte[] bytes) throws IOException {
        try (AppendFile file = disk.append(name)) {
            file.truncate(0);
            file.write(bytes);
        }
    }
}
