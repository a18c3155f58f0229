package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sensor moves between two shards while a replica of one is down. That shard then goes on from this replica. */
class RecoveredMoveTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(4, 5);
    private final List<Sensor> sensors = cluster.register(200);

    private Sensor inRecovered;
    private Sensor inIntact;
    private String lagging;
    private List<String> lost;
    private long mostTimes;

    @BeforeEach
    void stopOneReplica() {
        cluster.settle();
        Topology topology = cluster.node().topology();
        inRecovered = sensors.getFirst();
        List<String> holders = holders(topology, inRecovered);
        for (String holder : holders) {
            List<String> others =
                    holders.stream().filter(one -> !one.equals(holder)).toList();
            for (Sensor sensor : sensors) {
                if (!holders(topology, sensor).containsAll(others)) {
                    inIntact = sensor;
                    lagging = holder;
                    lost = others;
                }
            }
        }
        Placing.moveMetadata(
                cluster,
                cluster.running().stream()
                        .filter(server -> !lost.contains(server))
                        .toList());
        assertThat(holders(cluster.node().topology(), inRecovered)).containsExactlyInAnyOrderElementsOf(holders);
        assertThat(holders(cluster.node().topology(), inIntact))
                .filteredOn(lost::contains)
                .hasSizeLessThan(2);
        cluster.machine(lagging).crash();
        cluster.runSeconds(12);
    }

    @Test
    void shouldLoseAtMostTheMoveAndNotTheSensor() {
        cluster.await(cluster.registry().put(movedTo(inIntact, inRecovered)));

        cluster.await(loseTheOthersAndRecover());
        cluster.runSeconds(30);

        Answer answer = cluster.search(lagging, TestCluster.everything());
        assertThat(answer.complete()).isTrue();
        assertThat(TestCluster.ids(answer).contains(inIntact.id()))
                .as("%s, whose registration a surviving majority held, is at its old or its new place", inIntact.id())
                .isTrue();
    }

    @Test
    void shouldCallNoListingCompleteThatHasASensorTwiceWhileItRecovers() {
        cluster.await(cluster.registry().put(movedTo(inRecovered, inIntact)));

        CompletableFuture<?> recovery = loseTheOthersAndRecover();
        for (int step = 0; step < 20_000 && !recovery.isDone(); step++) {
            cluster.startSearch(lagging, TestCluster.everything()).thenAccept(answer -> {
                if (answer.complete()) {
                    mostTimes = Math.max(mostTimes, timesListed(answer, inRecovered.id()));
                }
            });
            cluster.sim.runFor(Duration.ofMillis(5));
        }

        assertThat(mostTimes).as("times in one complete listing").isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"false, 10000", "false, 60", "true, 60"})
    void shouldListNoSensorTwiceInAnIncompleteAnswerEither(boolean inACircle, int limit) {
        cluster.await(cluster.registry().put(movedTo(inRecovered, inIntact)));
        Query query = (inACircle ? TestCluster.nearby() : TestCluster.everything()).withLimit(limit);
        List<CompletableFuture<List<String>>> listings = new ArrayList<>();

        CompletableFuture<?> recovery = loseTheOthersAndRecover();
        while (!recovery.isDone()) {
            if (cluster.node(lagging).topology().isRecovering()) {
                listings.add(list(query).exceptionally(failure -> {
                    assertThat(failure).hasMessageContaining("expired");
                    return List.of();
                }));
            }
            cluster.sim.runFor(Duration.ofMillis(20));
        }

        assertThat(listings.stream().map(cluster::await))
                .allSatisfy(ids -> assertThat(ids).doesNotHaveDuplicates())
                .anySatisfy(ids -> assertThat(ids).hasSameSizeAs(sensors));
    }

    private CompletableFuture<List<String>> list(Query query) {
        return cluster.startSearch(lagging, query)
                .thenCompose(page -> page.nextCursor() == null
                        ? CompletableFuture.completedFuture(TestCluster.ids(page))
                        : list(query.withCursor(page.nextCursor()))
                                .thenApply(rest -> Stream.concat(TestCluster.ids(page).stream(), rest.stream())
                                        .toList()));
    }

    private static long timesListed(Answer answer, String id) {
        return TestCluster.ids(answer).stream().filter(id::equals).count();
    }

    private CompletableFuture<?> loseTheOthersAndRecover() {
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start(lagging);
        cluster.runSeconds(15);
        return cluster.admin().forceRecovery(lost);
    }

    private static Sensor movedTo(Sensor sensor, Sensor neighbour) {
        return Sensor.of(sensor.id(), KIND, sensor.gateway(), neighbour.lat(), neighbour.lon());
    }

    private static List<String> holders(Topology topology, Sensor sensor) {
        return topology.shardAt(KIND, Cells.of(sensor.lat(), sensor.lon())).members();
    }
}
