package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** Every size here is within the documented limits, and the half that is split off must still fit in one command. */
class SplitOverCommandLimitTest {
    @Test
    void shouldSplitAShardWhoseSensorsHaveLongAttributes() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(50_000)));
        Random random = new Random(1);
        for (int from = 0; from <= 70_000; from += 1_000) {
            List<Sensor> rows = IntStream.range(from, from + 1_000)
                    .mapToObj(n -> TestCluster.sensor("d" + n, random).withAttributes(attributesOf(n)))
                    .toList();
            assertThat(cluster.await(cluster.registry().putAll(rows)).refused()).isEmpty();
        }
        // The log says each second: "will be tried again: ... a command of 35250793 bytes is over 33554432".
        cluster.runSeconds(15);

        assertThat(cluster.status().problems()).isEmpty();
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 10)
                        .mapToObj(n -> TestCluster.sensor("late" + n, random))
                        .toList()));
    }

    private static Map<String, String> attributesOf(int sensor) {
        String text = ("street " + sensor + " ").repeat(30).substring(0, 240);
        return Map.of("a", text, "b", text, "c", text, "d", text);
    }
}
