package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.ids;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code top} reads its shards at different moments, and must not miss a sensor that moves between two of them. */
class TopDuringMovesTest {
    private static final Map<String, String> MARK = Map.of("marked", "yes");

    private final TestCluster cluster = new TestCluster(11, 6);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listsASensorThatMovesIntoAShardWhichHasBeenRead(boolean circle) {
        List<Sensor> sensors = cluster.register(400);
        cluster.runSeconds(30);
        cluster.settle();
        ShardRange home = cluster.node().topology().shardAt(KIND, 0);
        String coordinator = home.members().getFirst();
        Sensor near = sensors.stream()
                .filter(sensor -> shardOf(sensor).group() == home.group())
                .findFirst()
                .orElseThrow();
        Sensor far = sensors.stream()
                .filter(sensor -> !shardOf(sensor).members().contains(coordinator))
                .findFirst()
                .orElseThrow();
        cluster.await(cluster.registry().put(marked("mover", far)));
        cluster.runSeconds(15);
        Query query = top(circle ? new Area.Circle(near.lat(), near.lon(), 50_000) : Area.EVERYWHERE);
        assertThat(ids(cluster.search(coordinator, query))).containsExactly("mover");

        for (String holder : shardOf(far).members()) {
            cluster.sim.network().cut(cluster.machine(coordinator), cluster.machine(holder));
        }
        CompletableFuture<Answer> search = cluster.startSearch(coordinator, query);
        cluster.sim.runFor(Duration.ofMillis(5));
        cluster.machine(coordinator).suspend();
        cluster.await(cluster.registry().put(marked("mover", near)));
        cluster.runSeconds(2);
        cluster.sim.network().heal();
        cluster.machine(coordinator).resume();

        Answer answer = cluster.await(search);
        assertThat(answer.complete()).isTrue();
        assertThat(ids(answer)).containsExactly("mover");
    }

    @Test
    void listsEverySensorAmidMovesRemovalsAndSplits() {
        Random random = new Random(17);
        List<Sensor> others = new ArrayList<>(cluster.register(200));
        List<String> movers = IntStream.range(0, 6).mapToObj(n -> "mover" + n).toList();
        cluster.await(cluster.registry().putAll(anywhere(movers, random)));
        int shardsBefore = cluster.node().topology().shardsOf(KIND).size();
        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            List<Sensor> added = List.of(
                    TestCluster.sensor("a" + round, random),
                    TestCluster.sensor("b" + round, random),
                    TestCluster.sensor("c" + round, random));
            others.addAll(added);
            CompletableFuture<?> writes = CompletableFuture.allOf(
                    cluster.registry().putAll(anywhere(movers, random)),
                    cluster.registry().putAll(added),
                    cluster.registry().delete(others.remove(random.nextInt(100)).id()));
            for (int n = 0; n < 40 && !writes.isDone(); n++) {
                Sensor centre = TestCluster.sensor("centre", random);
                searches.add(cluster.startSearch(
                        "s" + random.nextInt(6), top(new Area.Circle(centre.lat(), centre.lon(), 50_000))));
                cluster.sim.runFor(Duration.ofMillis(2));
            }
            cluster.await(writes);
            cluster.sim.runFor(Duration.ofMillis(300));
        }

        List<Answer> whole =
                searches.stream().map(cluster::await).filter(Answer::complete).toList();
        assertThat(cluster.node().topology().shardsOf(KIND)).hasSizeGreaterThan(shardsBefore);
        assertThat(whole).hasSizeGreaterThan(searches.size() * 9 / 10);
        whole.forEach(answer -> assertThat(ids(answer)).containsExactlyInAnyOrderElementsOf(movers));
    }

    private static Query top(Area area) {
        return Query.of(KIND, area, Range.atLeast(5), Mode.TOP)
                .withWaitMillis(0)
                .withWhere(MARK);
    }

    private static List<Sensor> anywhere(List<String> ids, Random random) {
        return ids.stream()
                .map(id -> marked(id, TestCluster.sensor(id, random)))
                .toList();
    }

    /** It is paused, so it has no evidence, and {@code top} lists it for lack of matches. */
    private static Sensor marked(String id, Sensor beside) {
        return new Sensor(id, KIND, "north", beside.lat(), beside.lon(), "", 0, 30, true).withAttributes(MARK);
    }

    private ShardRange shardOf(Sensor sensor) {
        return cluster.node().topology().shardAt(KIND, Cells.of(sensor.lat(), sensor.lon()));
    }
}
