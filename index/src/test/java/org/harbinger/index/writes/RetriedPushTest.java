package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.RefusedRow;
import org.junit.jupiter.api.Test;

/** One request has a second value for the time of a dock's reading, and then a later reading. */
class RetriedPushTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void theSecondValueIsRefused() {
        assertThat(push(false).refused()).extracting(RefusedRow::index).containsExactly(0);
    }

    @Test
    void soItIsIfTheLeadersReplyIsLost() {
        assertThat(push(true).refused()).extracting(RefusedRow::index).containsExactly(0);
    }

    private BulkResult push(boolean leaderFails) {
        cluster.await(cluster.registry().put(new Sensor("d", TestCluster.KIND, "", 51.5, -0.12, "", 0, 0, false)));
        String leader = cluster.settle().groups().stream()
                .filter(group -> group.sensors() > 0)
                .findFirst()
                .orElseThrow()
                .leader();
        String other = leader.equals("s0") ? "s1" : "s0";
        long firstMillis = cluster.sim.nowMillis() / 10 * 10 - 99;
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 1, firstMillis)), ""));

        if (leaderFails) {
            cluster.sim.network().cut(cluster.machine(leader), cluster.machine(other));
        }
        var result = cluster.node(other)
                .registry()
                .push(List.of(PushedReading.of("d", 5, firstMillis), PushedReading.of("d", 2, firstMillis + 10)), "");
        SensorTable table =
                ShardReplicas.docks(cluster, leader).getFirst().contents().table();
        assertThat(cluster.sim.runUntil(() -> table.value(table.slotOf("d")) == 2, Duration.ofSeconds(5)))
                .isTrue();
        if (leaderFails) {
            cluster.machine(leader).crash();
        }
        return cluster.await(result);
    }
}
