package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.rescue.Rescue;
import org.harbinger.runtime.Disk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard's three servers, none of which holds the metadata, are all lost. */
@Tag("fast")
class WrittenOffFilesTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(4, 9);
    private List<Sensor> ofShard = List.of();
    private List<String> lost = List.of();

    @BeforeEach
    void loseAShard() {
        List<Sensor> sensors = cluster.register(400);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        ShardRange shard = metadata.shardsOf(TestCluster.KIND).stream()
                .filter(one -> Collections.disjoint(one.members(), metadata.membersOf(Topology.METADATA_GROUP)))
                .findFirst()
                .orElseThrow();
        ofShard = sensors.stream()
                .filter(one -> metadata.shardAt(TestCluster.KIND, Cells.of(one.lat(), one.lon()))
                        .equals(shard))
                .toList();
        lost = shard.members();
        cluster.runSeconds(5);
        lost.forEach(server -> cluster.machine(server).losePower());
    }

    @Test
    void shouldGiveBackItsSensorsFromWhatOneOfThemSetAside() throws IOException {
        String reader = lost.getFirst();
        cluster.await(cluster.admin().forceRecovery(lost));
        String prefix = "written-off-" + cluster.node().topology().epoch() + "-";
        cluster.start(reader);
        cluster.runSeconds(30);
        stopAll();
        ClusterGeneration realMark = cluster.marks.get(reader);
        Disk disk = cluster.machine(reader).boot().disk();
        for (String file : disk.list()) {
            if (!file.startsWith(prefix)) {
                disk.delete(file);
            }
        }
        for (String file : disk.list()) {
            cluster.await(disk.rename(file, file.substring(prefix.length())));
        }
        cluster.machine(reader).crash();

        Rescues.File file =
                Rescues.await(cluster.sim, Rescues.start(cluster, List.of(reader), Rescue.Aim.PLAIN_BACKUP));

        assertThat(file.sensors()).containsAll(ofShard);
        assertThat(cluster.marks).containsEntry(reader, realMark);
    }

    /** Nobody would wait for such a survivor after a power cut. */
    @Test
    void shouldForceNoMapFromTheFolderItself() {
        stopAll();
        List<String> others = startAlone(lost.getFirst());

        assertThat(cluster.refusal(cluster.admin().forceRecoveryOfCopies(others)))
                .hasMessageContaining("no replica of the metadata");
    }

    private void stopAll() {
        cluster.running().forEach(server -> cluster.machine(server).losePower());
    }

    /** Gives the other servers. */
    private List<String> startAlone(String server) {
        cluster.start(server);
        cluster.runSeconds(10);
        return cluster.node().topology().serverNames().stream()
                .filter(one -> !one.equals(server))
                .toList();
    }
}
