package org.harbinger.index.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cluster is replaced while it still runs, and so both know a gateway that has only pushed until now. */
@Tag("fast")
class GatewayWriteTest {
    private static final Gateway WITH_ADDRESS = new Gateway("north", "north:1", 1_000, false);

    private final TestCluster old = new TestCluster(1, 5);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldNotReadThroughAGatewayThatGetsItsFirstAddressWhileTheOldClusterMayUseIt() {
        old.await(old.admin().putGateways(List.of(Gateway.pushOnly("north"))));
        old.await(old.registry().put(dock));
        TestCluster next = old.successor(3);
        next.await(next.admin().putGateways(List.of(Gateway.pushOnly("north"))));
        next.await(next.registry().put(dock));

        old.await(old.admin().putGateways(List.of(WITH_ADDRESS)));
        next.await(next.admin().putGateways(List.of(WITH_ADDRESS)));
        assertThat(isReadBy(next)).isFalse();
        assertThat(isReadBy(old)).isTrue();

        next.takeGateways();
        assertThat(isReadBy(old)).isFalse();
        assertThat(isReadBy(next)).isTrue();
    }

    private boolean isReadBy(TestCluster cluster) {
        cluster.runSeconds(280);
        cluster.transmissions.clear();
        cluster.demand(dock);
        cluster.runSeconds(2);
        return cluster.transmissions.containsKey(dock.id());
    }
}
