package org.harbinger.index.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Charges;
import org.junit.jupiter.api.Test;

/** A list of contacts may say that it is complete only if it has every contact of the past hour. */
class LostContactsTest {
    @Test
    void shouldNotCallAListCompleteThatLacksWhatARecoveryLost() {
        TestCluster cluster = new TestCluster(3, 3);
        cluster.settle();
        cluster.machine("s2").crash();
        cluster.runSeconds(15);
        Sensor dock = cluster.register(1).getFirst();
        cluster.demand(dock);

        List.of("s0", "s1").forEach(server -> cluster.machine(server).crash());
        cluster.start("s2");
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));

        assertWholeIfComplete(cluster, dock);
    }

    private static void assertWholeIfComplete(TestCluster cluster, Sensor sensor) {
        Charges charges = cluster.await(cluster.registry().charges(sensor.id()));
        Contact.History history = cluster.await(cluster.node().audit().pastHour(sensor.id(), charges));
        int made = cluster.transmissions.get(sensor.id()).size();

        assertThat(made).isPositive();
        if (history.complete()) {
            assertThat(history.contacts()).as("a list that says it is complete").hasSize(made);
        }
    }
}
