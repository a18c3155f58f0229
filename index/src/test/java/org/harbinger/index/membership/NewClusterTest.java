package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.Founding;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** When an operator's request for a new cluster is granted. */
@Tag("fast")
class NewClusterTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Sensor> sensors = cluster.register(20);

    @Test
    void shouldRefuseIfASeedBelongsToACluster() {
        cluster.start("s3");

        assertThat(cluster.refusal(createAt("s3")).code()).isEqualTo(Refusal.Code.CONFLICT);
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldRefuseAWipedServerWithoutSeedsThatItsClusterCalls() {
        cluster.machine("s0").losePower();
        cluster.machine("s0").disk().wipe();
        cluster.start("s0", List.of());

        assertThat(cluster.refusal(createAt("s0")).code()).isEqualTo(Refusal.Code.CONFLICT);
        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNameASilentSeedAndCreateNothingUntilAskedAgain() {
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.start("t0", List.of("t1"));
        assertThat(cluster.refusal(createAt("t0"))).hasMessageContaining("the seed t1");

        cluster.start("t1", List.of("t0"));
        cluster.runSeconds(30);
        assertThat(cluster.node("t0").topology().version()).isZero();

        cluster.await(createAt("t0"));
        assertThat(cluster.node("t0").topology().serverNames()).containsExactlyInAnyOrder("t0", "t1");
        assertThat(cluster.refusal(createAt("t0")).code()).isEqualTo(Refusal.Code.CONFLICT);
    }

    private CompletableFuture<Void> createAt(String server) {
        return cluster.node(server).createNewCluster(Founding.withDefaults("another hash"));
    }
}
