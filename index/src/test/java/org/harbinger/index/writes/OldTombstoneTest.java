package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** The survivor of a forced recovery knows that a dock was removed, but not that it was registered again and read. */
class OldTombstoneTest {
    private final TestCluster cluster = new TestCluster(3, 3);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldCountItsBudgetAsSpentWhenItIsImportedAgain() {
        cluster.await(cluster.registry().put(dock));
        cluster.await(cluster.registry().delete("d"));
        cluster.settle();
        cluster.machine("s2").crash();
        cluster.runSeconds(15);
        cluster.await(cluster.registry().put(dock));
        demandFor(30);

        cluster.machine("s0").crash();
        cluster.machine("s1").crash();
        cluster.start("s2");
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));
        cluster.await(cluster.registry().put(dock));
        demandFor(3_600);

        List<TestCluster.Transmission> all = cluster.transmissions.get("d");
        assertThat(all.stream()
                        .filter(one -> one.nanos() - all.getFirst().nanos() < 3_600_000_000_000L)
                        .count())
                .as("contacts in the first hour")
                .isLessThanOrEqualTo(30);
    }

    private void demandFor(int seconds) {
        for (int second = 0; second < seconds; second += 6) {
            cluster.demand(dock);
            cluster.runSeconds(6);
        }
    }
}
