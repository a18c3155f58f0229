package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** One dock that holds 7 bikes, while something is wrong between it and the servers. */
class GatewayFaultsTest {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldNotCallAGatewaySilentOnceItsSensorsHaveLeft() {
        cluster.await(cluster.registry().put(sensor));
        cluster.gateway("north").crash();
        cluster.runSeconds(20);
        assertThat(cluster.status().silentGateways()).containsExactly("north");

        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12)));
        cluster.runSeconds(5);

        assertThat(cluster.status().silentGateways()).isEmpty();
    }
}
