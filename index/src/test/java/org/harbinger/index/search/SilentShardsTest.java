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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search may look at its shards several times, but waits only once for those that have fallen silent. */
class SilentShardsTest {
    private static final long PATIENCE_MILLIS = 5_000;

    private final TestCluster cluster = new TestCluster(11, 6);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void everySearchEndsSoonAfterItsWait(int unheard) {
        List<Sensor> sensors = cluster.register(400);
        cluster.runSeconds(30);
        cluster.settle();
        String coordinator = "s0";
        List<String> others = new ArrayList<>(cluster.running());
        others.remove(coordinator);
        others.sort((one, other) -> Boolean.compare(holdsAForeignShard(other), holdsAForeignShard(one)));
        others.stream()
                .limit(unheard)
                .forEach(server -> cluster.sim.network().cut(cluster.machine(server), cluster.machine(coordinator)));

        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        List<String> late = new ArrayList<>();
        for (int n = 0; n < 36; n++) {
            Area area = new Area.Circle(sensors.get(n).lat(), sensors.get(n).lon(), 20_000);
            Query query = Query.of(TestCluster.KIND, area, Range.atLeast(5), Mode.values()[n % 3])
                    .withWaitMillis(n / 3 % 2 * 1_000)
                    .withLimit(100);
            long dueNanos = cluster.sim.nowNanos() + (query.waitMillis() + PATIENCE_MILLIS) * 1_000_000;
            searches.add(cluster.startSearch(coordinator, query).whenComplete((_, _) -> {
                if (cluster.sim.nowNanos() > dueNanos) {
                    late.add(query.mode() + " " + Duration.ofNanos(cluster.sim.nowNanos() - dueNanos));
                }
            }));
        }

        assertThat(searches.stream().map(cluster::await).toList()).noneMatch(Answer::complete);
        assertThat(late).isEmpty();
    }

    /** Whether it has the first of the shards that the coordinator lacks. */
    private boolean holdsAForeignShard(String server) {
        return cluster.node().topology().shardsOf(TestCluster.KIND).stream()
                .filter(shard -> !shard.members().contains("s0"))
                .findFirst()
                .orElseThrow()
                .members()
                .contains(server);
    }
}
