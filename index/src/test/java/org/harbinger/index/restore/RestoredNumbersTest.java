package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;

/** A backup is restored a second time, to bring back an armed dock that was removed by mistake. */
class RestoredNumbersTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks radio = new ArmedDocks(cluster.sim);
    private final Sensor sensor =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
    private final ArmedDocks.Dock dock = radio.dock(sensor.id());

    @Test
    void shouldNumberTheRestoredReadingAboveTheDocksReports() {
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        cluster.demand(sensor);
        Registered backup = cluster.await(cluster.registry().get("d"));
        restore(backup);

        askFor(600);
        cluster.demand(sensor);
        askFor(1_000);
        for (double value : new double[] {2, 9}) {
            dock.set(value);
            cluster.runSeconds(3);
        }
        long seen = seq();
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

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second += 5) {
            cluster.search("s0", TestCluster.nearby());
            cluster.runSeconds(5);
        }
    }

    private long seq() {
        return cluster.search("s0", TestCluster.nearby().withThresholds(0.9, 0))
                .rows()
                .seq(0);
    }
}
