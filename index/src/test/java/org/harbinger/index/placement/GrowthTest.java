package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no fault, no query is refused or incomplete while servers join, replicas move and shards split. */
class GrowthTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldAnswerEveryQueryWhole(long seed) {
        TestCluster cluster = new TestCluster(seed, 3);
        List<Sensor> sensors = cluster.register(600);
        cluster.settle();
        Random random = new Random(seed);
        List<String> ready = new ArrayList<>(cluster.running());
        List<CompletableFuture<String>> faults = new ArrayList<>();

        for (int step = 0; step < 6_000; step++) {
            if (step < 2_000 && step % 250 == 0) {
                String server = "s" + (3 + step / 250);
                cluster.start(server);
                var _ = cluster.node(server).ready().thenRun(() -> ready.add(server));
            }
            if (step == 1_000) {
                var _ = cluster.admin().changeSettings(settings -> settings.withShardSensors(20));
            }
            Sensor middle = sensors.get(random.nextInt(sensors.size()));
            Query query = TestCluster.everything().withArea(new Area.Circle(middle.lat(), middle.lon(), 1_500));
            String server = ready.get(random.nextInt(ready.size()));
            String when = "step " + step + " at " + server + ": ";
            faults.add(cluster.startSearch(server, query)
                    .handle((answer, failure) ->
                            failure != null ? when + failure : answer.complete() ? "" : when + "incomplete"));
            cluster.sim.runFor(Duration.ofMillis(10));
        }

        assertThat(faults.stream().map(cluster::await).filter(fault -> !fault.isEmpty()))
                .isEmpty();
        assertThat(cluster.status().groups().stream().flatMap(group -> group.members().stream()))
                .contains("s10");
    }
}
