package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.Settings;
import org.junit.jupiter.api.Test;

/** A shard of the usual size must split, whatever attributes its sensors have and have had. */
class LargeSplitTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void shouldSplitAShardWhoseSensorsHaveHadTheirAttributesChanged() {
        cluster.await(cluster.admin().changeSettings(_ -> Settings.DEFAULT));
        save(0, 34_000, "a");
        save(0, 34_000, "b");
        cluster.runSeconds(3_600);

        cluster.registry().putAll(sensors(34_000, 35_500, "b"));
        cluster.runSeconds(10);

        assertThat(cluster.status().problems())
                .extracting(ClusterStatus.Problem::what)
                .isEmpty();
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSize(2);
    }

    private void save(int from, int to, String letter) {
        for (int first = from; first < to; first += 2_000) {
            assertThat(cluster.await(cluster.registry().putAll(sensors(first, first + 2_000, letter)))
                            .refused())
                    .isEmpty();
        }
    }

    private static List<Sensor> sensors(int from, int to, String letter) {
        String text = letter.repeat(240);
        return IntStream.range(from, to)
                .mapToObj(n -> TestCluster.sensor("d" + n, new Random(n * 7_919L))
                        .withAttributes(Map.of("address", text, "hours", text, "notes", text, "photo", text)))
                .toList();
    }
}
