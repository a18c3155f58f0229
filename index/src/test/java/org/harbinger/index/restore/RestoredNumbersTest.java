package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;

/** A backup is restored a second time, to bring back a dock that was removed by mistake. */
class RestoredNumbersTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldNumberTheRestoredReadingAboveAllThatTheDockHasSaidSince() {
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        cluster.demand(dock);
        Registered backup = cluster.await(cluster.registry().get("d"));
        restore(backup);
        long restored = seq();

        cluster.runSeconds(600);
        cluster.demand(dock);
        for (double value : new double[] {2, 9}) {
            cluster.runSeconds(10);
            cluster.await(cluster.registry().push(List.of(PushedReading.of("d", value, cluster.sim.nowMillis())), ""));
        }
        long seen = seq();
        assertThat(seen).isGreaterThanOrEqualTo(restored + 3);
        cluster.await(cluster.registry().delete("d"));
        restore(backup);

        assertThat(seq()).isGreaterThanOrEqualTo(seen);
    }

    private void restore(Registered backup) {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(backup.reading().seq()));
        cluster.await(cluster.admin()
                .restoreSensors(List.of(new BackedUp(backup.sensor(), backup.reading(), 0, false, backup.model()))));
        cluster.await(cluster.admin().markRestore(false));
    }

    private long seq() {
        return cluster.search("s0", TestCluster.nearby().withThresholds(0.9, 0))
                .rows()
                .seq(0);
    }
}
