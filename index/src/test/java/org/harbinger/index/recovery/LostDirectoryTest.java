package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;

/** A directory partition that is rebuilt from the shards must not reuse the versions that their fences turn away. */
class LostDirectoryTest {
    private final TestCluster cluster = new TestCluster(4, 7);

    @Test
    void shouldSaveASensorThatWasRemovedBeforeItsPartitionWasLost() {
        List<Sensor> sensors = registerApartFromMetadata();
        sensors.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));

        loseAPartition();
        cluster.await(cluster.admin().markRestore(false));

        assertThat(cluster.await(cluster.registry().putAll(sensors)).created()).isEqualTo(sensors.size());
        assertThat(cluster.listAll().size()).as("acknowledged registrations").isEqualTo(sensors.size());
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldRestoreASensorThatLeftItsShardAfterTheBackup() {
        List<Sensor> sensors = registerApartFromMetadata();
        List<BackedUp> backup = sensors.stream()
                .map(sensor -> new BackedUp(sensor, null, 0, false, ByteString.EMPTY))
                .toList();
        // A move into a shard that is then lost leaves the same fence behind.
        sensors.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));

        loseAPartition();
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        assertThat(cluster.await(cluster.admin().restoreSensors(backup)).refused())
                .isEmpty();
        cluster.await(cluster.admin().markRestore(false));

        assertThat(cluster.listAll().size())
                .as("sensors after a finished restore")
                .isEqualTo(sensors.size());
    }

    private List<Sensor> registerApartFromMetadata() {
        List.of("s0", "s1", "s2")
                .forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        List<Sensor> sensors = cluster.register(300);
        cluster.settle();
        for (int added = 7; partitionApartFromMetadata().isEmpty(); added++) {
            assertThat(added).isLessThan(20);
            cluster.start("s" + added);
            cluster.settle();
        }
        return sensors;
    }

    private void loseAPartition() {
        List<String> lost = partitionApartFromMetadata().orElseThrow();
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
    }

    private Optional<List<String>> partitionApartFromMetadata() {
        Topology topology = cluster.node().topology();
        return topology.directoryGroups().stream()
                .map(group -> List.copyOf(group.getMembersList()))
                .filter(servers -> !servers.containsAll(topology.membersOf(Topology.METADATA_GROUP)))
                .findFirst();
    }
}
