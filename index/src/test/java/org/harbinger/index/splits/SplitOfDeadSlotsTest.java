package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Settings;
import org.junit.jupiter.api.Test;

/** Splitting a shard whose upper half is larger than one command may be, on a simulated cluster. */
class SplitOfDeadSlotsTest {
    private final TestCluster cluster = new TestCluster(1, 1);
    private final Random random = new Random(1);
    private final List<Sensor> sensors = IntStream.range(0, 10_000)
            .mapToObj(n -> TestCluster.sensor("d" + n, random))
            .toList();

    @Test
    void shouldSplitAShardWhoseLongAttributesWereChangedOften() {
        cluster.await(cluster.admin().changeSettings(_ -> Settings.DEFAULT));
        for (int edition = 0; edition < 7; edition++) {
            String text = Integer.toString(edition).repeat(250);
            Map<String, String> attributes = Map.of("a", text, "b", text, "c", text, "d", text);
            List<Sensor> changed = sensors.stream()
                    .map(sensor -> sensor.withAttributes(attributes))
                    .toList();
            assertThat(cluster.await(cluster.registry().putAll(changed)).refused())
                    .isEmpty();
        }

        cluster.await(cluster.admin().changeSettings(usual -> usual.withShardSensors(5_000)));
        cluster.runSeconds(20);

        assertThat(cluster.status().problems()).isEmpty();
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
    }
}
