package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** On a lossy network servers are slow without falling silent, and each look at them may take seconds. */
class SlowShardsTest {
    private static final String COORDINATOR = "s0";

    private final TestCluster cluster = new TestCluster(11, 5);
    private final List<CompletableFuture<Answer>> searches = new ArrayList<>();
    private final List<Long> millisPastWait = new ArrayList<>();

    @Test
    void theWaitsOfOneSearchDoNotAddUp() {
        List<Sensor> sensors = cluster.register(400);
        cluster.runSeconds(30);
        cluster.settle();

        cluster.sim.network().losePackets(0.3);
        search(sensors, 0, 300);
        cluster.sim.network().isolate(cluster.machine(COORDINATOR));
        search(sensors, 300, 360);
        cluster.sim.network().rejoin(cluster.machine(COORDINATOR));
        search(sensors, 360, 600);

        searches.forEach(cluster::await);
        assertThat(millisPastWait).filteredOn(millis -> millis > 9_000).isEmpty();
        assertThat(millisPastWait).as("some use all their patience").anyMatch(millis -> millis >= 7_500);

        cluster.sim.network().losePackets(0);
        cluster.settle();
        assertThat(cluster.search(COORDINATOR, TestCluster.everything()).complete())
                .isTrue();
    }

    /** Twenty searches a second, of every sort. */
    private void search(List<Sensor> sensors, int from, int to) {
        for (int n = from; n < to; n++) {
            Sensor middle = sensors.get(n % sensors.size());
            Area area = n % 7 == 0 ? new Area.Everywhere() : new Area.Circle(middle.lat(), middle.lon(), 20_000);
            Query query = Query.of(TestCluster.KIND, area, Range.atLeast(5), Mode.values()[n % 3])
                    .withWaitMillis(n / 3 % 2 * 1_000)
                    .withLimit(100);
            long startNanos = cluster.sim.nowNanos();
            searches.add(cluster.startSearch(COORDINATOR, query)
                    .whenComplete((_, _) -> millisPastWait.add(
                            (cluster.sim.nowNanos() - startNanos) / 1_000_000 - query.waitMillis())));
            cluster.sim.runFor(Duration.ofMillis(50));
        }
    }
}
