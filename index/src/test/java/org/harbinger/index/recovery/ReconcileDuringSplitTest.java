package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard is split while a forced recovery compares the shards with the directory. */
class ReconcileDuringSplitTest {
    @ParameterizedTest
    @ValueSource(ints = {10_600, 10_800, 11_000, 11_200})
    void shouldFindTheStaleCopiesInBothHalves(int splitAfterMillis) {
        TestCluster cluster = new TestCluster(1, 6);
        List<Sensor> docks = cluster.register(60);
        // These shards are compared first, which takes a moment, as it does in any real cluster.
        Random random = new Random(1);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 1_000)
                        .mapToObj(n -> Sensor.of("a" + n, "air-monitor", "north", random.nextDouble(50), 0))
                        .toList()));
        cluster.settle();
        cluster.runSeconds(60);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        long shard = metadata.shardsOf(KIND).getFirst().group();
        String behind = metadata.membersOf(shard).getFirst();
        List<String> lost = metadata.membersOf(shard).subList(1, 3);

        cluster.machine(behind).crash();
        cluster.runSeconds(5);
        docks.subList(0, 20).forEach(one -> cluster.await(cluster.registry().delete(one.id())));
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start(behind);
        cluster.runSeconds(12);
        cluster.sim
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(5), Duration.ZERO, 0, 0, 0, Duration.ZERO));
        CompletableFuture<List<String>> recovery = cluster.admin().forceRecovery(lost);
        cluster.sim.runFor(Duration.ofMillis(splitAfterMillis));
        cluster.admin().splitBusiest(100);
        cluster.await(recovery);
        cluster.runSeconds(30);

        assertThat(TestCluster.ids(cluster.search(cluster.running().getLast(), TestCluster.everything())))
                .as("the docks that a search lists, against those in the registry")
                .containsExactlyInAnyOrderElementsOf(cluster.listAll().stream()
                        .filter(one -> one.sensor().kind().equals(KIND))
                        .map(one -> one.sensor().id())
                        .toList());
    }
}
