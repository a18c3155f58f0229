package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every server that the metadata names for a shard is lost. A recovery goes on from the copy on one that it no longer names. */
@Tag("fast")
class SurvivorOutsideTheMetadataTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(1, 7);

    @Test
    void shouldCopyTheShardBackToThree() {
        List<Sensor> sensors = cluster.register(20);
        cluster.settle();
        long shard = metadata().shardsOf(TestCluster.KIND).getFirst().group();
        String survivor = metadata().membersOf(shard).getLast();
        cluster.machine(survivor).crash();
        cluster.runSeconds(45);
        List<String> lost = new ArrayList<>(metadata().membersOf(shard));
        assertThat(lost).doesNotContain(survivor);
        Placing.moveMetadata(
                cluster,
                cluster.running().stream()
                        .filter(server -> !lost.contains(server))
                        .toList());
        assertThat(metadata().membersOf(shard)).containsExactlyInAnyOrderElementsOf(lost);
        lost.forEach(server -> cluster.machine(server).losePower());
        cluster.start(survivor);
        cluster.runSeconds(10);

        assertThat(cluster.await(cluster.admin().forceRecovery(lost)))
                .contains("Group " + shard + " (bike-dock) goes on from its replica on " + survivor + ".");

        cluster.runSeconds(20);
        assertThat(metadata().membersOf(shard)).hasSize(3).doesNotContainAnyElementsOf(lost);
        // Other kinds lost their whole shards, which were empty.
        cluster.await(cluster.admin().markRestore(false));
        cluster.assertHolds(sensors);
    }

    private Topology metadata() {
        return cluster.node().topology();
    }
}
