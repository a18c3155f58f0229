package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removed sensor's ledger is kept in the directory, whose surviving replica may have missed all that came after. */
class RecoveredTombstoneTest {
    private final TestCluster cluster = new TestCluster(3, 3);

    @ParameterizedTest
    @ValueSource(ints = {30, 3})
    void shouldKeepTheBudgetOfASensorWhoseOldRemovalIsAllThatARecoveryKnows(int readsPerHour) {
        Sensor dock = new Sensor("d0", TestCluster.KIND, "north", 51.5, -0.12, "", 0, readsPerHour, false);
        cluster.await(cluster.registry().put(dock));
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.settle();

        // While s2 is down, the sensor is registered again and spends what it has saved up.
        cluster.machine("s2").crash();
        cluster.runSeconds(15);
        cluster.await(cluster.registry().put(dock));
        keepAsking(dock, Duration.ofSeconds(30));

        List.of("s0", "s1").forEach(server -> cluster.machine(server).crash());
        cluster.start("s2");
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));
        cluster.await(cluster.registry().put(dock));
        keepAsking(dock, Duration.ofHours(1));

        List<Transmission> contacts = cluster.transmissions.get(dock.id());
        long hourEndNanos = contacts.getFirst().nanos() + Duration.ofHours(1).toNanos();
        assertThat(contacts.stream()
                        .filter(contact -> contact.nanos() < hourEndNanos)
                        .count())
                .as("contacts in the first hour")
                .isLessThanOrEqualTo(readsPerHour);
    }

    private void keepAsking(Sensor sensor, Duration length) {
        long endNanos = cluster.sim.nowNanos() + length.toNanos();
        while (cluster.sim.nowNanos() < endNanos) {
            cluster.demand(sensor);
            cluster.runSeconds(7);
        }
    }
}
