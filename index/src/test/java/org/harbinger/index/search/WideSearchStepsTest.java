package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Tile;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Test;

/** Searches of one shard that has 10,000 sensors, none of which matches. */
class WideSearchStepsTest {
    private static final Query COUNT = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(50), Mode.COUNT)
            .withWaitMillis(0);
    private static final Area AROUND = TestCluster.nearby().area();
    private static final List<Query> FORMS = List.of(
            COUNT,
            COUNT.withArea(AROUND),
            COUNT.withMode(Mode.RELIABLE).withLimit(5),
            COUNT.withMode(Mode.TOP).withLimit(5),
            COUNT.withMode(Mode.TOP).withLimit(5).withArea(AROUND),
            COUNT.withMode(Mode.ANY).withLimit(5).withArea(AROUND),
            COUNT.withArea(new Tile(8, 127, 85).box())
                    .withoutDemand()
                    .withLater(LaterTime.in(Duration.ZERO))
                    .withProjection(Projection.USUAL.withGrid()));

    private final TestCluster cluster = new TestCluster(1, 1);
    private final Loop loop;
    private final FairQueue queue;

    WideSearchStepsTest() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        Random random = new Random(1);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 10_000)
                        .mapToObj(n -> TestCluster.sensor("d" + n, random))
                        .toList()));
        cluster.settle();
        loop = cluster.queryLoop("s0");
        queue = cluster.node().queueOf(loop);
    }

    @Test
    void everyFormLetsAnotherAppRunBetweenItsStepsAndIsChargedMeanwhile() {
        // The first is shared, and so is handed over only after the turn in which it ends.
        for (Query query : FORMS.subList(1, FORMS.size())) {
            long[] heldBytes = {0};
            // If two apps' searches take turns, the second is half done when the first ends.
            loop.execute(() -> List.of("one", "other")
                    .forEach(app -> cluster.node()
                            .search(query, app, loop)
                            .thenRun(() -> heldBytes[0] += queue.budget().heldBytes())));
            cluster.runSeconds(1);

            assertThat(heldBytes[0]).as("%s", query).isGreaterThan(100_000);
            assertThat(queue.budget().heldBytes()).isZero();
        }
    }

    @Test
    void noFormGoesOnForACallerThatHasLeft() {
        var load = ShardReplicas.docks(cluster, "s0").getFirst().load();
        for (Query query : FORMS) {
            long served = load.queriesServed();
            loop.execute(() -> cluster.node().search(query, "app", loop).completeExceptionally(Refusal.overloaded()));
            cluster.runSeconds(1);

            assertThat(load.queriesServed()).as("%s", query).isEqualTo(served);
        }
    }
}
