package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;

/** A directory that lost rows in a recovery gives out versions again that an intact shard has already fenced. */
class RecoveredDirectoryTest {
    @Test
    void shouldSaveARegistrationThatItAcknowledgesAfterARecovery() {
        TestCluster cluster = new TestCluster(4, 5);
        cluster.register(200);
        cluster.settle();
        Topology topology = cluster.node().topology();
        List<String> partition = topology.directoryGroups().getFirst().getMembersList();
        String lagging = partition.getFirst();
        List<String> lost = partition.subList(1, 3);

        // While one of the partition's servers is down, sensors are registered and removed.
        cluster.machine(lagging).crash();
        cluster.runSeconds(12);
        List<Sensor> sensors = cluster.register(260).subList(200, 260);
        sensors.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));

        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start(lagging);
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecovery(lost));
        cluster.runSeconds(30);

        assertSavesWhatItAcknowledges(cluster, sensors);
    }

    @Test
    void shouldSaveARegistrationThatItAcknowledgesAfterAWholePartitionWasRebuilt() {
        TestCluster cluster = new TestCluster(4, 7);
        List.of("s0", "s1", "s2")
                .forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        List<Sensor> removed = cluster.register(300).subList(0, 60);
        removed.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));
        cluster.settle();
        for (int added = 7;
                partitionApartFromMetadata(cluster.node().topology()).isEmpty();
                added++) {
            assertThat(added).isLessThan(20);
            cluster.start("s" + added);
            cluster.settle();
        }
        List<String> lost =
                partitionApartFromMetadata(cluster.node().topology()).orElseThrow();

        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.runSeconds(30);

        assertSavesWhatItAcknowledges(cluster, removed);
    }

    private static Optional<List<String>> partitionApartFromMetadata(Topology topology) {
        return topology.directoryGroups().stream()
                .map(group -> List.copyOf(group.getMembersList()))
                .filter(servers -> !servers.containsAll(topology.membersOf(Topology.METADATA_GROUP)))
                .findFirst();
    }

    private static void assertSavesWhatItAcknowledges(TestCluster cluster, List<Sensor> sensors) {
        sensors.forEach(sensor -> cluster.await(cluster.registry().put(sensor)));

        List<String> registered = cluster.listAll().stream()
                .map(Registered::sensor)
                .map(Sensor::id)
                .toList();
        assertThat(sensors.stream()
                        .filter(sensor -> !registered.contains(sensor.id()))
                        .count())
                .as("acknowledged after the recovery, and not registered")
                .isZero();
    }
}
