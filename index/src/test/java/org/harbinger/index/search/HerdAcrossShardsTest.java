package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Shape;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Near-identical listings share the rows that come from other servers, and each still gets its own answer. */
class HerdAcrossShardsTest {
    private static final int HERD = 100;

    private final TestCluster cluster = TestCluster.withThreeCopies(7, 9);
    private List<Query> herd;
    private String gatherer;

    @BeforeEach
    void spreadACircleOverManyShards() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(200)));
        List<Sensor> sensors = cluster.register(1_500);
        cluster.settle();
        double lat = sensors.stream().mapToDouble(Sensor::lat).average().orElseThrow();
        double lon = sensors.stream().mapToDouble(Sensor::lon).average().orElseThrow();
        Shape earth = Shape.of(new Area.Circle(lat, lon, 1e7));
        double radiusMeters = sensors.stream()
                .mapToDouble(sensor -> earth.measure(sensor.lat(), sensor.lon()))
                .sorted()
                .toArray()[1_100];
        Random random = new Random(7);
        herd = IntStream.range(0, HERD)
                .mapToObj(_ -> TestCluster.nearby()
                        .withArea(new Area.Circle(
                                lat + random.nextDouble(0.001), lon + random.nextDouble(0.001), radiusMeters)))
                .toList();
        gatherer = QueryRelay.holdersOf(herd.getFirst(), cluster.node().topology())
                .getFirst();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void eachGetsTheSensorsAndDistancesThatItWouldGetAlone(int waitMillis) {
        List<Answer> answers = askAtOnce(
                herd.stream().map(query -> query.withWaitMillis(waitMillis)).toList());

        for (int i = 0; i < HERD; i++) {
            Answer alone = cluster.search(gatherer, herd.get(i).withWaitMillis(0));
            assertThat(answers.get(i).complete()).isTrue();
            assertThat(distances(answers.get(i))).isEqualTo(distances(alone));
            assertThat(answers.get(i).counts().inScope()).isEqualTo(alone.rows().size());
        }
        assertThat(answers.stream().map(answer -> distances(answer).keySet()).distinct())
                .hasSizeGreaterThan(1);
    }

    @Test
    void theRowsCrossTheNetworkOnlyAFewTimes() {
        long alone = bytesFor(herd.subList(0, 1));

        assertThat(bytesFor(herd)).isLessThan(alone * HERD / 4);
    }

    @Test
    void aListingWithSmallerPagesStillGetsItsCursor() {
        assertThat(askAtOnce(herd.stream().map(query -> query.withLimit(500)).toList()))
                .allMatch(page -> page.rows().size() == 500 && page.nextCursor() != null);
    }

    @Test
    void aCutOffServerTellsEveryMemberThatItsAnswerIsIncomplete() {
        cluster.sim.network().isolate(cluster.machine(gatherer));

        assertThat(askAtOnce(herd)).noneMatch(Answer::complete);
    }

    private long bytesFor(List<Query> queries) {
        long before = cluster.sim.network().bytesSent();
        askAtOnce(queries);
        return cluster.sim.network().bytesSent() - before;
    }

    private List<Answer> askAtOnce(List<Query> queries) {
        List<CompletableFuture<Answer>> answers = queries.stream()
                .map(query -> cluster.startSearch(gatherer, query))
                .toList();
        return answers.stream().map(cluster::await).toList();
    }

    private static Map<String, Double> distances(Answer answer) {
        return IntStream.range(0, answer.rows().size())
                .boxed()
                .collect(Collectors.toMap(answer.rows()::id, answer.rows()::distanceMeters));
    }
}
