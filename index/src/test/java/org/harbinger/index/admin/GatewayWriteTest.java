package org.harbinger.index.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class GatewayWriteTest {
    private final TestCluster cluster = new TestCluster(1, 5);

    @Test
    void shouldPauseAGatewayThatGetsItsFirstAddressWhileTheOldClusterMayRun() {
        cluster.await(cluster.admin().putGateways(List.of(Gateway.pushOnly("feed"))));
        cluster.runSeconds(10);
        cluster.settle();
        List<String> lost = cluster.running().subList(0, 4);
        lost.forEach(server -> cluster.machine(server).losePower());
        cluster.await(cluster.admin().forceRecovery(lost, "first hash", false));

        cluster.await(cluster.admin().putGateways(List.of(new Gateway("feed", "feed:1", 50, false))));
        assertThat(isPaused()).isTrue();

        cluster.await(cluster.admin().forceRecovery(List.of(), "second hash", true));
        assertThat(isPaused()).isFalse();
    }

    private boolean isPaused() {
        return cluster.await(cluster.admin().currentTopology()).gateway("feed").paused();
    }
}
