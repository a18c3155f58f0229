package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is restored a second time, to bring back a dock that was removed by mistake. */
class RestoredNumbersTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    /** A backup from before the dock's last push gives it no reading, so its next is the first to be shown. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNumberTheRestoredReadingAboveAllThatTheDockHasSaidSince(boolean hasTheLastPush) {
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        cluster.demand(dock);
        Registered backup = cluster.await(cluster.registry().get("d"));
        restore(backup, backup.reading().seq());
        long restored = seq();

        cluster.runSeconds(600);
        cluster.demand(dock);
        for (double value : new double[] {2, 9}) {
            cluster.runSeconds(10);
            cluster.await(cluster.registry().push(List.of(PushedReading.of("d", value, cluster.sim.nowMillis())), ""));
        }
        long seen = seq();
        assertThat(seen).isGreaterThanOrEqualTo(restored + 3);
        Registered latest = cluster.await(cluster.registry().get("d"));
        cluster.await(cluster.registry().delete("d"));
        restore(hasTheLastPush ? latest : backup, backup.reading().seq());
        if (!hasTheLastPush) {
            assertThat(cluster.await(cluster.registry().get("d")).reading()).isNull();
            cluster.runSeconds(10);
            cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 8, cluster.sim.nowMillis())), ""));
        }

        assertThat(seq()).isGreaterThanOrEqualTo(seen);
    }

    private void restore(Registered backup, long highestSeq) {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(highestSeq));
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
