package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** Under steady moves, changes and removals, what a server holds levels off. */
class ChurnTest {
    private static final int SENSORS = 200;

    private final Random random = new Random(1);
    private final List<Sensor> sensors = new ArrayList<>();
    private TestCluster cluster;
    private int writes;

    @Test
    void shouldLevelOffThoughTheWritesNeverPause() {
        start(3, 4L << 30);

        int firstPeak = churn(400, 10);
        int secondPeak = churn(400, 10);

        assertThat(secondPeak).isLessThan(firstPeak * 11 / 10).isLessThan(SENSORS + 10 * 380);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldFreeSlotsInAQuietShardOnceNoCursorNeedsThem() {
        start(1, 4L << 30);
        Query query = TestCluster.everything().withLimit(SENSORS / 2);
        Answer first = cluster.search("s0", query);
        churn(5, SENSORS);

        cluster.runSeconds(290);
        List<String> listed = new ArrayList<>(TestCluster.ids(first));
        listed.addAll(TestCluster.ids(cluster.search("s0", query.withCursor(first.nextCursor()))));
        cluster.runSeconds(30);

        assertThat(listed).hasSize(SENSORS).doesNotHaveDuplicates();
        assertThat(ShardReplicas.slots(cluster, "s0")).isLessThan(SENSORS + 64);
    }

    @Test
    void shouldFreeTheSlotsOfRemovedSensors() {
        start(1, 4L << 30);
        sensors.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));

        cluster.runSeconds(320);

        assertThat(ShardReplicas.slots(cluster, "s0")).isLessThan(64);
    }

    /** Five minutes of these records would take several times the heap. */
    @Test
    void shouldStayHealthyAndTakeEveryMoveOnASmallHeap() {
        start(1, 32 << 20);

        for (int look = 0; look < 20; look++) {
            churn(5, SENSORS);
            assertThat(cluster.status().problems()).isEmpty();
        }

        assertThat(ShardReplicas.slots(cluster, "s0")).isLessThan(5_000);
        cluster.assertHolds(sensors);
    }

    private void start(int servers, long heapBytes) {
        cluster = new TestCluster(1, servers);
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        sensors.addAll(cluster.register(SENSORS));
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.machine(server).setHeapBytes(heapBytes);
            cluster.start(server);
            cluster.settle();
        }
    }

    /** Moves some sensors each second, or changes their attributes. Gives the most slots that a server had. */
    private int churn(int seconds, int each) {
        int peak = 0;
        for (int second = 0; second < seconds; second++) {
            List<Sensor> batch = new ArrayList<>();
            while (batch.size() < each) {
                int n = writes++ % SENSORS;
                sensors.set(
                        n,
                        random.nextBoolean()
                                ? TestCluster.sensor("d" + n, random)
                                : sensors.get(n).withAttributes(Map.of("edition", "e" + writes)));
                batch.add(sensors.get(n));
            }
            assertThat(cluster.await(cluster.registry().putAll(batch)).refused())
                    .isEmpty();
            cluster.runSeconds(1);
            for (String server : cluster.running()) {
                peak = Math.max(peak, ShardReplicas.slots(cluster, server));
            }
        }
        return peak;
    }
}
