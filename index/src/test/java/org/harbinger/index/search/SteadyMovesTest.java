package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;

/** Sensors change shards all the time, so many of a search's looks have a move between two of their parts. */
class SteadyMovesTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(1, 5);
    private final Random random = new Random(1);

    @Test
    void countsStayCompleteAndExact() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        IntStream.range(0, 60).forEach(this::keepMoving);
        Duration brief = NetworkConditions.CALM.delay();
        cluster.sim
                .network()
                .setConditions(
                        cluster.machine("s0"), new NetworkConditions(brief, brief, 0, 0, 0.5, Duration.ofMillis(120)));
        Query count = Query.of(TestCluster.KIND, new Area.Box(-1, 51, 0, 52), Range.atLeast(5), Mode.COUNT);

        for (int n = 0; n < 15; n++) {
            Answer answer = cluster.search("s0", count);

            assertThat(answer.complete()).as("count %d", n).isTrue();
            assertThat(answer.counts().inScope()).isEqualTo(300);
        }
    }

    @Test
    @KnownBug(
            value = "Every look is in doubt: journal/bugs/count-incomplete-beside-moves.md",
            failsWith = "^.count [0-9]+. Expecting value to be true")
    void soDoTheyWhenEveryLookIsSlow() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        Duration brief = NetworkConditions.CALM.delay();
        cluster.sim
                .network()
                .setConditions(
                        cluster.machine("s0"), new NetworkConditions(brief, brief, 0, 0, 0.5, Duration.ofMillis(300)));
        Query count = Query.of(TestCluster.KIND, new Area.Box(-1, 51, 0, 52), Range.atLeast(5), Mode.COUNT)
                .withWaitMillis(0);
        if (!cluster.search("s0", count).complete()) {
            throw new IllegalStateException("the delays alone spoil the count");
        }
        IntStream.range(0, 200).forEach(this::keepMoving);

        for (int n = 0; n < 15; n++) {
            Answer answer = cluster.search("s0", count);

            assertThat(answer.complete()).as("count %d", n).isTrue();
        }
    }

    private void keepMoving(int n) {
        var _ = cluster.node("s1")
                .registry()
                .put(TestCluster.sensor("d" + n, random))
                .thenRun(() -> keepMoving(n));
    }
}
