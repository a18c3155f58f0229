package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From five servers on every group has five copies, and the cluster outlives two failures with no operator. */
class FiveCopiesTest {
    private static final int SENSORS = 150;

    private TestCluster cluster;
    private List<Sensor> sensors;

    private ClusterStatus begin(long seed, int servers) {
        cluster = new TestCluster(seed, servers);
        sensors = new ArrayList<>(cluster.register(SENSORS));
        cluster.runSeconds(40);
        return cluster.settle();
    }

    @Test
    void shouldGrowWithTheClusterUpToFive() {
        begin(1, 3);
        for (int servers = 4; servers <= 6; servers++) {
            cluster.start("s" + (servers - 1));
            cluster.runSeconds(5);

            assertThat(cluster.settle().groups())
                    .extracting(GroupStatus::copies)
                    .containsOnly(Math.min(servers, 5));
        }
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldKeepThreeCopiesOfShardsWhenTheOperatorSaysSo() {
        begin(1, 5);

        cluster.await(cluster.admin().changeSettings(settings -> settings.withReplicas(3, 5)));
        assertThat(cluster.settle().groups())
                .allSatisfy(group -> assertThat(group.members())
                        .hasSize(List.of("map", "directory").contains(group.holds()) ? 5 : 3));
        cluster.assertHolds(sensors);

        cluster.await(cluster.admin().changeSettings(settings -> settings.withReplicas(5, 5)));
        assertThat(cluster.settle().groups()).extracting(GroupStatus::copies).containsOnly(5);
    }

    @Test
    void shouldLetAServerOfFiveBeDrainedAndRemoved() {
        begin(1, 5);

        cluster.await(cluster.admin().drain("s1", true));
        cluster.settle();
        cluster.machine("s1").crash();
        cluster.await(cluster.admin().removeServer("s1"));

        assertThat(cluster.settle().groups()).extracting(GroupStatus::copies).containsOnly(4);
    }

    @Test
    void shouldStopGrowingWhileAQuarterOfTheHeapIsFreeAndSaySo() {
        cluster = TestCluster.withThreeCopies(1, 5);
        Random random = new Random(1);
        String text = "x".repeat(250);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 1_000)
                        .mapToObj(n -> TestCluster.sensor("d" + n, random)
                                .withAttributes(Map.of("a", text, "b", text, "c", text, "d", text)))
                        .toList()));
        cluster.settle();
        restartAllWithHeap(7 << 20);

        cluster.await(cluster.admin().changeSettings(settings -> settings.withReplicas(5, 5)));
        cluster.runSeconds(120);

        ClusterStatus status = cluster.status();
        assertThat(status.groups()).extracting(GroupStatus::copies).contains(5).anyMatch(copies -> copies < 5);
        assertThat(status.problems()).extracting(Problem::action).anyMatch(action -> action.contains("replicas=3"));
        assertThat(status.problems())
                .as("no heap is low, and no copy is behind")
                .hasSize(1);
        cluster.await(cluster.registry().put(TestCluster.sensor("new", random)));

        restartAllWithHeap(1L << 30);
        assertThat(cluster.settle().groups()).extracting(GroupStatus::copies).containsOnly(5);
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "2, 5", "3, 5", "4, 7", "5, 9"})
    void shouldAnswerWholeTwoSecondsAfterAnyTwoDie(long seed, int servers) {
        List<String> voters = votersOfSomeGroup(begin(seed, servers), seed);

        voters.subList(0, 2).forEach(server -> cluster.machine(server).losePower());

        assertWholeAfterTwoSeconds();
    }

    @ParameterizedTest
    @CsvSource({"1, 5, 1", "2, 5, 2", "3, 5, 4", "4, 7, 1", "5, 7, 4", "6, 4, 1", "7, 4, 3"})
    void shouldAnswerWholeTwoSecondsAfterOneDiesWhileOthersRestart(long seed, int servers, int restarts) {
        List<String> voters = votersOfSomeGroup(begin(seed, servers), seed);

        cluster.machine(voters.getFirst()).losePower();
        for (String server : voters.subList(1, 1 + restarts)) {
            cluster.machine(server).crash();
            cluster.start(server);
        }

        assertWholeAfterTwoSeconds();
    }

    @Test
    void shouldGoOnAfterARestartOfAllBesideADeadServerAndOneThatDiedLongAgo() {
        begin(1, 6);
        cluster.machine("s5").losePower();
        cluster.runSeconds(120);

        cluster.machine("s0").losePower();
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.start(server);
        }
        cluster.runSeconds(10);

        assertTakesAWriteAndHoldsAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void shouldLoseNothingWhenTwoDisksAreWipedAtOnce(int servers) {
        List<String> wiped = votersOfSomeGroup(begin(1, servers), 0).subList(0, 2);

        for (String server : wiped) {
            cluster.machine(server).losePower();
            cluster.machine(server).disk().wipe();
        }
        wiped.forEach(cluster::start);
        cluster.runSeconds(40);

        assertThat(cluster.settle().groups()).extracting(GroupStatus::copies).containsOnly(5);
        assertTakesAWriteAndHoldsAll();
    }

    /** The leader first. Seed 0 gives the metadata. */
    private static List<String> votersOfSomeGroup(ClusterStatus status, long seed) {
        List<GroupStatus> groups = status.groups().stream()
                .filter(group -> group.holds().equals(seed % 3 == 0 ? "map" : TestCluster.KIND))
                .toList();
        GroupStatus group = groups.get((int) (seed % groups.size()));
        return Stream.concat(Stream.of(group.leader()), group.members().stream())
                .distinct()
                .toList();
    }

    private void assertWholeAfterTwoSeconds() {
        cluster.runSeconds(2);
        for (int step = 0; step < 60; step++) {
            List<CompletableFuture<Answer>> answers = cluster.running().stream()
                    .map(server -> cluster.startSearch(server, TestCluster.nearby()))
                    .toList();
            cluster.sim.runFor(Duration.ofMillis(200));
            assertThat(answers).as("at step %d", step).allSatisfy(answer -> {
                assertThat(cluster.await(answer).complete()).isTrue();
                assertThat(TestCluster.ids(answer.join())).hasSize(SENSORS);
            });
        }
        assertTakesAWriteAndHoldsAll();
    }

    private void assertTakesAWriteAndHoldsAll() {
        Sensor late = TestCluster.sensor("late", new Random(1));
        cluster.await(cluster.registry().put(late));
        sensors.add(late);
        cluster.assertHolds(sensors);
    }

    private void restartAllWithHeap(long heapBytes) {
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.machine(server).setHeapBytes(heapBytes);
            cluster.start(server);
        }
        cluster.runSeconds(10);
    }
}
