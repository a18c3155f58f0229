package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Label;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** North is registered at south's address by mistake, and put right two hours later. Then south restarts. */
class MisaddressedGatewayTest {
    @Test
    void shouldReadSouthsSensorsAgain() {
        TestCluster cluster = new TestCluster(3, 3);
        Sensor southern = Sensor.of("s", TestCluster.KIND, "south", 51.5, -0.12);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "south:1", 1_000, false))));
        cluster.await(cluster.registry().putAll(List.of(southern, Sensor.of("n", TestCluster.KIND, "north", 52, 0))));
        cluster.runSeconds(7_200);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));
        cluster.settle();

        cluster.gateway("south").crash();
        cluster.startGateway("south");
        cluster.runSeconds(1_800);

        assertThat(cluster.status().silentGateways()).isEmpty();
        assertThat(cluster.demand(southern).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    /** Each answers the requests that are meant for the other, in its own name. */
    @Test
    void shouldNameBothOfTwoGatewaysWhoseAddressesAreSwapped() {
        TestCluster cluster = new TestCluster(3, 1);
        Sensor southern = Sensor.of("s", TestCluster.KIND, "south", 51.5, -0.12);
        cluster.await(cluster.admin()
                .putGateways(List.of(
                        new Gateway("north", "south:1", 1_000, false), new Gateway("south", "north:1", 1_000, false))));
        cluster.await(cluster.registry().putAll(List.of(southern, Sensor.of("n", TestCluster.KIND, "north", 52, 0))));
        cluster.runSeconds(60);

        assertThat(cluster.status().silentGateways()).containsExactlyInAnyOrder("north", "south");
    }
}
