package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.Clock;
import org.junit.jupiter.api.Test;

class CountAfterClockStepTest {
    private static final Query COUNT = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT)
            .withWaitMillis(0);

    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void anOldCountIsNotSharedWhenTheWallClockShowsItsTimeAgain() {
        cluster.register(10);
        cluster.machine("s0").clock().jump(Duration.ofMinutes(-1));
        cluster.runSeconds(15 * 60 - 10); // A server follows such a step after a quarter of an hour.
        Clock clock = cluster.node("s0").clock();
        long countedMillis = clock.wallMillis();
        assertThat(cluster.search("s0", COUNT).counts().inScope()).isEqualTo(10);

        cluster.await(cluster.registry().put(TestCluster.sensor("new", new Random(1))));
        cluster.runSeconds(20);
        assertThat(clock.wallMillis()).isLessThan(countedMillis);
        cluster.sim.runUntil(() -> clock.wallMillis() >= countedMillis, Duration.ofMinutes(1));

        assertThat(cluster.search("s0", COUNT).counts().inScope()).isEqualTo(11);
    }
}
