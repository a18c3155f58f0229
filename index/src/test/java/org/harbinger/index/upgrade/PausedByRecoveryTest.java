package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.OldCluster;
import org.junit.jupiter.api.Test;

/** A cluster is upgraded while its gateways are still paused by a recovery from a minority, as 0.4.0 made them. */
class PausedByRecoveryTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Sensor> sensors = cluster.register(20);

    @Test
    void shouldNameTheGatewaysUntilEachIsResumedAndThenCountEveryBudgetAsSpent() {
        TestCluster.GATEWAYS.forEach(id -> put(id, true));
        cluster.await(ShardReplicas.metadata(cluster, "s0").edit(seen -> {
            ClusterEntry.Builder entry = seen.cluster().toBuilder();
            entry.getRepairsBuilder()
                    .addAllSharedGateways(TestCluster.GATEWAYS)
                    .setOldCluster(OldCluster.newBuilder().addAllPausedGateways(TestCluster.GATEWAYS));
            return List.of(Entries.of(entry));
        }));
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().endsWith("north, south.")
                        && problem.action().endsWith("harbinger gateways resume ID"));
        assertThat(sensorsReadAfter(280)).isZero();

        put("north", false);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().endsWith(": south."));
        put("south", false);

        assertThat(sensorsReadAfter(5))
                .as("the old cluster may have read them until now")
                .isZero();
        assertThat(sensorsReadAfter(280)).isEqualTo(sensors.size());
        cluster.settle();
    }

    private void put(String gateway, boolean paused) {
        cluster.await(cluster.admin().putGateways(List.of(new Gateway(gateway, gateway + ":1", 1_000, paused))));
    }

    private int sensorsReadAfter(int seconds) {
        cluster.transmissions.clear();
        cluster.runSeconds(seconds);
        sensors.forEach(cluster::demand);
        cluster.runSeconds(2);
        return cluster.transmissions.size();
    }
}
