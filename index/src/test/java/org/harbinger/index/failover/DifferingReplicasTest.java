package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.OldReplicas;
import org.harbinger.index.shard.ShardMachine;
import org.junit.jupiter.api.Test;

/** Replicas that an earlier release left with different readings of a dock. */
class DifferingReplicasTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldAllComeToTheNewestReading() {
        cluster.await(cluster.registry().put(dock));
        cluster.await(cluster.registry().put(new Sensor("d", dock.kind(), "north", 51.5, -0.12, "", 10, 30, true)));
        cluster.settle();
        inherit("s0", 0, Double.NaN);
        inherit("s1", 2, 8);
        inherit("s2", 1, 9);

        cluster.runSeconds(10);

        assertThat(cluster.running().stream().map(this::look)).containsOnly(List.of(2L, 8.0));
    }

    @Test
    void shouldAlsoMendAReplicaThatComesLater() {
        cluster.await(cluster.registry().put(dock));
        cluster.await(cluster.registry().put(new Sensor("d", dock.kind(), "north", 51.5, -0.12, "", 10, 30, true)));
        cluster.settle();
        inherit("s0", 2, 8);
        cluster.runSeconds(10);

        inherit("s2", 0, Double.NaN);
        cluster.runSeconds(10);

        assertThat(cluster.running().stream().map(this::look)).containsOnly(List.of(2L, 8.0));
    }

    /** 47b4fe5 took 40 of 10 bikes as the second reading. Its snapshot now opens with none, and its log gives the first. */
    @Test
    void shouldAgreeOnADockThatWasNeverChangedAndLastSentNonsense() {
        cluster.await(cluster.registry().put(new Sensor("d", dock.kind(), "north", 51.5, -0.12, "", 10, 30, true)));
        cluster.settle();
        for (String server : cluster.running()) {
            SensorTable table =
                    ShardReplicas.docks(cluster, server).getFirst().contents().table();
            table.setLastSeq(table.slotOf("d"), 2);
        }
        inherit("s0", 2, 40);
        inherit("s1", 1, 8);
        inherit("s2", 2, 40);

        cluster.runSeconds(10);

        assertThat(cluster.running().stream().map(this::look)).containsOnly(List.of(1L, 8.0));
    }

    private void inherit(String server, long seq, double value) {
        ShardMachine shard = ShardReplicas.docks(cluster, server).getFirst();
        SensorTable table = shard.contents().table();
        table.setReading(table.slotOf("d"), value, seq, seq == 0 ? 0 : cluster.sim.nowMillis() - 60_000, 0);
        OldReplicas.reloadAsReleased(shard);
    }

    private List<Number> look(String server) {
        SensorTable table =
                ShardReplicas.docks(cluster, server).getFirst().contents().table();
        return List.of(table.seq(table.slotOf("d")), table.value(table.slotOf("d")));
    }
}
