package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sensor without a gateway cannot be read or paused, and stops every backup. */
@Tag("fast")
class GatewayRemovalTest {
    @Test
    void shouldNotBothRemoveAGatewayAndRegisterASensorBehindIt() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("spare", "spare:1", 10, true))));
        cluster.settle();

        CompletableFuture<?> removal = cluster.node("s0").admin().deleteGateway("spare");
        CompletableFuture<?> registration =
                cluster.node("s1").registry().put(Sensor.of("d1", TestCluster.KIND, "spare", 51.5, -0.12));
        cluster.await(CompletableFuture.allOf(removal, registration).handle((_, _) -> 0));

        Topology topology = cluster.await(cluster.admin().currentTopology());
        assertThat(cluster.listAll())
                .as("each sensor has a gateway")
                .allMatch(found -> topology.gateway(found.sensor().gateway()) != null);
    }
}
