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
import org.harbinger.index.metadata.ShardRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search may look at its shards several times, but waits only once for those that have fallen silent. */
class SilentShardsTest {
    private static final long TIMEOUT_MILLIS = 5_000;
    private static final String COORDINATOR = "s0";

    private final TestCluster cluster = TestCluster.withThreeCopies(11, 9);

    private final List<CompletableFuture<Answer>> searches = new ArrayList<>();
    private final List<String> late = new ArrayList<>();
    private List<Sensor> sensors;
    /** The holders of a shard that the coordinator lacks. */
    private List<String> farHolders;

    @BeforeEach
    void register() {
        sensors = cluster.register(400);
        cluster.runSeconds(30);
        cluster.settle();
        farHolders = cluster.node().topology().shardsOf(TestCluster.KIND).stream()
                .map(ShardRange::members)
                .filter(members -> !members.contains(COORDINATOR))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void onAServerThatIsCutOff() {
        cluster.sim.network().isolate(cluster.machine(COORDINATOR));
        startSearches();

        assertAllEndInTime();
    }

    @Test
    void onAServerThatCannotHearOneShard() {
        farHolders.forEach(server -> cluster.sim.network().cut(cluster.machine(server), cluster.machine(COORDINATOR)));
        startSearches();

        assertAllEndInTime();
    }

    /** The server that a search was handed to has waited for the shard already. */
    @Test
    void onAServerThatMustTakeASearchBack() {
        farHolders.forEach(server -> cluster.machine(server).pause());
        startSearches();
        cluster.sim.runFor(Duration.ofMillis(3_500));
        cluster.sim.network().isolate(cluster.machine(COORDINATOR));

        assertAllEndInTime();
    }

    private void startSearches() {
        for (int n = 0; n < 36; n++) {
            Area area = new Area.Circle(sensors.get(n).lat(), sensors.get(n).lon(), 20_000);
            Query query = Query.of(TestCluster.KIND, area, Range.atLeast(5), Mode.values()[n % 3])
                    .withWaitMillis(n / 3 % 2 * 1_000)
                    .withLimit(100);
            long dueNanos = cluster.sim.nowNanos() + (query.waitMillis() + TIMEOUT_MILLIS) * 1_000_000;
            searches.add(cluster.startSearch(COORDINATOR, query).whenComplete((_, _) -> {
                if (cluster.sim.nowNanos() > dueNanos) {
                    late.add(query.mode() + " " + Duration.ofNanos(cluster.sim.nowNanos() - dueNanos));
                }
            }));
        }
    }

    private void assertAllEndInTime() {
        assertThat(searches.stream().map(cluster::await).toList()).anyMatch(answer -> !answer.complete());
        assertThat(late).isEmpty();
    }
}
