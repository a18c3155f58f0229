package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.RemovalRace;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A gateway is deleted just as its first sensor is registered. */
@Tag("fast")
class GatewayRemovalRaceTest {
    @Test
    void shouldNotAcknowledgeBoth() {
        TestCluster cluster = new TestCluster(3, 3);
        cluster.settle();

        CompletableFuture<?> registered =
                cluster.node("s1").registry().put(Sensor.of("d", TestCluster.KIND, "south", 51.5, 0));
        CompletableFuture<?> deleted = cluster.admin().deleteGateway("south");
        cluster.runSeconds(40);

        assertThat(registered.isCompletedExceptionally() || deleted.isCompletedExceptionally())
                .as("one of the two is refused")
                .isTrue();
    }

    @Test
    void shouldAcknowledgeExactlyOneWhateverTheOffset() {
        TestCluster cluster = new TestCluster(4, 4);
        int deletions = 0;
        for (int step = -RemovalRace.STEPS; step < RemovalRace.STEPS; step++) {
            cluster.await(cluster.admin().putGateways(List.of(new Gateway("spare", "spare:1", 10, true))));
            cluster.runSeconds(1);
            RemovalRace race = RemovalRace.run(
                    cluster,
                    step,
                    () -> cluster.node("s0").admin().deleteGateway("spare"),
                    () -> cluster.node("s3").registry().put(Sensor.of("d", TestCluster.KIND, "spare", 51.5, 0)));
            assertThat(race.deleted()).isNotEqualTo(race.saved());
            assertThat(cluster.await(cluster.admin().currentTopology())
                            .cluster()
                            .getClosedGatewaysMap())
                    .isEmpty();
            assertThat(cluster.await(cluster.registry().delete("d"))).isEqualTo(race.saved());
            deletions += race.deleted() ? 1 : 0;
        }
        assertThat(deletions).isStrictlyBetween(0, 2 * RemovalRace.STEPS);
    }
}
