package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Group;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server gets little CPU or has a slow disk, while every server is searched and sensors are registered. */
class StarvedServerTest {
    private static final Duration STOP = Duration.ofMillis(60);

    private final Random random = new Random(1);
    private TestCluster cluster;
    private int written;

    private void begin(TestCluster made) {
        cluster = made;
        cluster.register(200);
        cluster.runSeconds(70);
        cluster.settle();
    }

    /** The first server leads the metadata, and so must find itself out. */
    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1"})
    void shouldDoWithoutAStarvedServerAndTakeItBack(String slow) {
        begin(new TestCluster(1, 5));
        long usualNanos = medianWriteNanos(5);

        cluster.machine(slow).throttle(STOP);
        medianWriteNanos(4);

        assertThat(medianWriteNanos(10)).isLessThan(usualNanos * 3 / 2);
        assertThat(starved()).containsExactly(slow);
        assertThat(cluster.node(slow).groups()).noneMatch(Group::isLeading);
        assertThat(cluster.search(slow, TestCluster.nearby()).complete()).isTrue();
        assertThat(cluster.status().health()).isEqualTo(Health.DEGRADED);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains(slow + " is slow"));

        cluster.machine(slow).throttle(Duration.ZERO);
        cluster.settle();
        cluster.runSeconds(5);
        assertThat(starved()).isEmpty();
        assertThat(cluster.node(slow).groups()).anyMatch(Group::isLeading);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void shouldWaitForNoSlowDisk(int servers) {
        begin(new TestCluster(1, servers));
        long usualNanos = medianWriteNanos(5);

        cluster.machine("s1").disk().slow(Duration.ofMillis(40));

        assertThat(medianWriteNanos(10)).isLessThan(usualNanos * 3 / 2);
        assertThat(starved()).isEmpty();
        assertThat(cluster.node("s1").groups()).noneMatch(Group::isLeading);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains("The disk of s1"));
    }

    @Test
    void shouldBlameNobodyWhenAllAreSlow() {
        begin(new TestCluster(1, 5));

        for (String server : cluster.running()) {
            cluster.machine(server).throttle(Duration.ofMillis(random.nextInt(25, 70)));
            cluster.machine(server).disk().slow(Duration.ofMillis(random.nextInt(20, 50)));
        }
        medianWriteNanos(30);

        assertThat(cluster.status().problems())
                .noneMatch(problem -> problem.what().contains("slow"));
    }

    @Test
    void shouldNotBlameAServerForOnePause() {
        begin(new TestCluster(1, 3));

        cluster.machine("s1").throttle(Duration.ofMillis(99));
        cluster.sim.runFor(Duration.ofMillis(300));
        cluster.machine("s1").throttle(Duration.ZERO);
        cluster.runSeconds(5);

        assertThat(starved()).isEmpty();
    }

    @Test
    void shouldTakeAStarvedServerBackWhenItIsNeeded() {
        begin(new TestCluster(1, 3));
        cluster.machine("s1").throttle(STOP);
        cluster.runSeconds(5);
        assertThat(starved()).containsExactly("s1");

        cluster.machine("s2").losePower();
        cluster.runSeconds(10);

        assertThat(starved()).isEmpty();
    }

    /** A leader of the metadata from the last release would never take a name off the list. */
    @Test
    void shouldListNobodyBeforeTheUpgradeIsFinalized() {
        begin(TestCluster.upgradedFrom(ClusterVersion.RELEASE_0_5.number() - 1, 1, 3));

        cluster.machine("s1").throttle(STOP);
        cluster.runSeconds(10);

        assertThat(starved()).isEmpty();
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains("s1 is slow"));
    }

    private List<String> starved() {
        return cluster.running().stream()
                .filter(server -> cluster.node(server).isStarved())
                .toList();
    }

    private long medianWriteNanos(int seconds) {
        List<Long> tookNanos = new ArrayList<>();
        for (int step = 0; step < 10 * seconds; step++) {
            cluster.running().forEach(server -> cluster.startSearch(server, TestCluster.nearby()));
            long fromNanos = cluster.sim.nowNanos();
            if (step % 3 == 0) {
                cluster.node("s2")
                        .registry()
                        .put(TestCluster.sensor("new" + written++, random))
                        .thenRun(() -> tookNanos.add(cluster.sim.nowNanos() - fromNanos));
            }
            cluster.sim.runFor(Duration.ofMillis(103));
        }
        return tookNanos.stream().sorted().toList().get(tookNanos.size() / 2);
    }
}
