package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose disk fills hands over. Only then do the others find that they cannot store a vote. */
class BackupOfFullDisksTest {
    @ParameterizedTest
    @ValueSource(strings = {"s0 s1", "s0 s2", "s1 s2", "s0 s1 s2"})
    void shouldHaveEverySensor(String full) {
        TestCluster cluster = new TestCluster(5, 3);
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        List.of(full.split(" ", -1))
                .forEach(server -> cluster.machine(server).disk().setFull(true));
        cluster.refusal(cluster.registry().put(Sensor.of("late", TestCluster.KIND, "north", 51.5, -0.12)));

        assertThat(cluster.await(cluster.admin().currentTopology()).gateways()).hasSize(2);
        assertThat(cluster.await(cluster.registry().kindModel(TestCluster.KIND)))
                .isEmpty();
        assertThat(Backup.of(cluster).sensors()).map(Registered::sensor).containsExactlyInAnyOrderElementsOf(sensors);
    }
}
