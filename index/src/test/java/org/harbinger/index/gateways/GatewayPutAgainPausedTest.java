package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard's leader is cut off from the metadata. Gateway south is deleted, put again as paused, and given a sensor. */
@Tag("fast")
class GatewayPutAgainPausedTest {
    private static final Sensor DOCK = Sensor.of("behind-south", TestCluster.KIND, "south", 51.5, -0.12);

    private final TestCluster cluster = TestCluster.withThreeCopies(3, 9);

    @BeforeEach
    void putItAgainAndSearch() {
        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "north", 51.51, -0.12)));
        List<GroupStatus> groups = cluster.settle().groups();
        List<String> holders = groups.getFirst().members();
        String leader = groups.stream()
                .filter(one -> one.sensors() > 0)
                .findFirst()
                .orElseThrow()
                .leader();
        assertThat(holders).doesNotContain(leader);
        IndexNode between = cluster.node(cluster.running().stream()
                .filter(name -> !name.equals(leader) && !holders.contains(name))
                .findFirst()
                .orElseThrow());
        for (String holder : holders) {
            cluster.sim.network().cut(cluster.machine(leader), cluster.machine(holder));
            cluster.sim.network().cut(cluster.machine(holder), cluster.machine(leader));
        }

        assertThat(cluster.await(between.admin().deleteGateway("south"))).isTrue();
        cluster.await(between.admin().putGateways(List.of(new Gateway("south", "south:1", 1_000, true))));
        cluster.await(between.registry().put(DOCK));
        cluster.search(leader, TestCluster.verifying(DOCK));
    }

    @Test
    void shouldReadNothingThroughIt() {
        assertThat(cluster.transmissions).doesNotContainKey(DOCK.id());
    }
}
