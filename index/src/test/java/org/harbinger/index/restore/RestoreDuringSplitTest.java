package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore begins in a cluster that has sensors, just as one of its shards is being split. */
class RestoreDuringSplitTest {
    @ParameterizedTest
    @ValueSource(ints = {60, 80, 100, 120, 140})
    void shouldTurnNoNumberBack(int splittingMillis) {
        TestCluster cluster = new TestCluster(3, 3);
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        sensors.forEach(cluster::demand);
        cluster.await(cluster.admin().markRestore(true));
        cluster.admin().splitBusiest(1);
        cluster.sim.runFor(Duration.ofMillis(splittingMillis));

        cluster.admin().beginRestore(5);

        Map<String, Long> seen = new HashMap<>();
        for (int look = 0; look < 600; look++) {
            Rows rows = cluster.search("s" + look % 3, TestCluster.everything().withThresholds(0.9, 0))
                    .rows();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.hasReading(row)) {
                    assertThat(rows.seq(row)).isGreaterThanOrEqualTo(seen.getOrDefault(rows.id(row), 0L));
                    seen.put(rows.id(row), rows.seq(row));
                }
            }
            cluster.sim.runFor(Duration.ofMillis(1));
        }
    }
}
