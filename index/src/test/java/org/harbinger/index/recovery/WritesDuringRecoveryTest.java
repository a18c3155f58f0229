package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;

/** A lost directory partition starts empty, and takes writes before it has learnt its rows again from the shards. */
class WritesDuringRecoveryTest {
    private final TestCluster cluster = new TestCluster(4, 7);

    @Test
    void shouldNotUndoARemovalThatItAcknowledgedWhileItRecovered() {
        List.of("s0", "s1", "s2")
                .forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        Iterator<Sensor> sensors = cluster.register(300).iterator();
        cluster.settle();
        for (int added = 7; partitionApartFromMetadata().isEmpty(); added++) {
            assertThat(added).isLessThan(20);
            cluster.start("s" + added);
            cluster.settle();
        }
        List<String> lost = partitionApartFromMetadata().orElseThrow();
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);

        List<String> removed = new ArrayList<>();
        CompletableFuture<?> recovery = cluster.admin().forceRecoveryOfCopies(lost);
        while (!recovery.isDone() && sensors.hasNext()) {
            String id = sensors.next().id();
            cluster.registry().delete(id).thenRun(() -> removed.add(id));
            cluster.sim.runFor(Duration.ofMillis(50));
        }
        cluster.await(recovery);
        cluster.runSeconds(40);

        assertThat(cluster.listAll().stream().map(one -> one.sensor().id()).filter(removed::contains))
                .as("registered, though their removal was acknowledged after the loss")
                .isEmpty();
    }

    private Optional<List<String>> partitionApartFromMetadata() {
        Topology topology = cluster.node().topology();
        return topology.directoryGroups().stream()
                .map(group -> List.copyOf(group.getMembersList()))
                .filter(servers -> !servers.containsAll(topology.membersOf(Topology.METADATA_GROUP)))
                .findFirst();
    }
}
