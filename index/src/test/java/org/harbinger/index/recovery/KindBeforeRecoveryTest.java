package org.harbinger.index.recovery;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** The first shard of a new kind is empty, and so looks like the replacement of a lost one. Every group is forced. */
class KindBeforeRecoveryTest {
    private static final List<String> LOST = List.of("s0", "s1");
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);

    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Sensor> sensors = cluster.register(20);

    @Test
    void shouldFindNoLossInAKindWhoseShardWasNotCreatedYet() {
        cluster.settle();
        var _ = cluster.admin().putKind(NOISE);
        cluster.sim.runUntil(() -> cluster.node("s2").topology().kind(NOISE.name()) != null, Duration.ofSeconds(5));
        LOST.forEach(server -> cluster.machine(server).losePower());

        cluster.await(cluster.admin().forceRecoveryOfCopies(LOST));

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldFindNoLossInAKindThatIsAddedMeanwhile() {
        cluster.settle();
        LOST.forEach(server -> cluster.machine(server).losePower());

        CompletableFuture<?> recovery = cluster.admin().forceRecoveryOfCopies(LOST);
        cluster.sim.runUntil(() -> cluster.node().topology().isRecovering(), Duration.ofMinutes(1));
        CompletableFuture<?> added = cluster.admin().putKind(NOISE);
        cluster.await(recovery);
        cluster.await(added);

        cluster.assertHolds(sensors);
    }
}
