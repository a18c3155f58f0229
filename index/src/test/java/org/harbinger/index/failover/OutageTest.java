package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers and operators are told when the cluster cannot get over a failure by itself. */
class OutageTest {
    private static final Sensor NEW = TestCluster.sensor("new", new Random(1));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldFailWritesInTwoSecondsWhileGroupsWaitForAServer(boolean otherRestarts) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.register(20);
        cluster.settle();
        List.of("s1", "s2").forEach(server -> cluster.machine(server).losePower());
        if (otherRestarts) {
            cluster.start("s1");
        }
        cluster.runSeconds(5);

        assertRefusedInTwoSeconds(cluster, () -> cluster.registry().put(NEW));
        cluster.runSeconds(5);
        assertRefusedInTwoSeconds(
                cluster, () -> cluster.admin().putGateways(List.of(new Gateway("east", "east:1", 5, false))));
    }

    @Test
    void shouldLetAWriteWaitForAnOrdinaryFailover() {
        TestCluster cluster = new TestCluster(2, 3);
        for (String server : List.of("s0", "s1", "s2")) {
            cluster.settle();
            cluster.machine(server).pause();

            cluster.await(cluster.registry().put(TestCluster.sensor(server, new Random(1))));
            cluster.machine(server).resume();
        }
    }

    @Test
    void shouldCountOnlyAnIsolatedServerAsCutOff() {
        TestCluster cluster = new TestCluster(3, 5);
        cluster.register(200);
        cluster.settle();
        List<String> apart =
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).subList(0, 1);
        apart.forEach(server -> cluster.sim.network().isolate(cluster.machine(server)));
        cluster.runSeconds(8);
        assertThat(cutOff(cluster)).isEqualTo(apart);

        cluster.sim.network().heal();
        cluster.runSeconds(5);
        assertThat(cutOff(cluster)).isEmpty();
    }

    @Test
    void shouldCountNoServerAsCutOffBecauseGroupsAreStuck() {
        TestCluster cluster = new TestCluster(4, 5);
        cluster.register(200);
        cluster.settle();
        cluster.node().topology().membersOf(Topology.METADATA_GROUP).stream()
                .limit(2)
                .forEach(server -> cluster.machine(server).losePower());

        assertThat(cluster.sim.runUntil(() -> !cutOff(cluster).isEmpty(), Duration.ofSeconds(40)))
                .isFalse();
    }

    @Test
    void shouldAskForSpaceAndNotForRecoveryWhenDisksAreFull() {
        TestCluster cluster = new TestCluster(5, 3);
        List<Sensor> sensors = cluster.register(20);
        cluster.settle();
        cluster.running().forEach(server -> cluster.machine(server).disk().setFull(true));
        for (String server : List.of("s0", "s1")) {
            cluster.machine(server).crash();
            cluster.start(server);
        }
        cluster.runSeconds(10);

        assertThat(cluster.status().health()).isEqualTo(Health.IMPAIRED);
        assertThat(advice(cluster)).contains("Free some space on s0 and s1").doesNotContain("recover");
        assertThat(cluster.refusal(cluster.admin().forceRecovery(List.of())).getMessage())
                .contains("free some space");

        cluster.running().forEach(server -> cluster.machine(server).disk().setFull(false));
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldAdviseRecoveryWhenMostDisksAreLost() {
        TestCluster cluster = new TestCluster(6, 3);
        cluster.settle();
        List.of("s1", "s2").forEach(server -> cluster.machine(server).crash());
        for (String server : List.of("s1", "s2")) {
            cluster.machine(server).disk().wipe();
            cluster.start(server);
        }
        cluster.runSeconds(10);

        assertThat(advice(cluster)).contains("harbinger servers recover");
    }

    @ParameterizedTest
    @ValueSource(strings = {"three servers", "the metadata is stuck", "a full disk"})
    void shouldPromiseNoRepairThatWillNotCome(String cause) {
        TestCluster cluster =
                new TestCluster(7, cause.equals("three servers") ? 3 : cause.equals("a full disk") ? 4 : 6);
        cluster.register(200);
        cluster.settle();
        List<String> metadata = cluster.node().topology().membersOf(Topology.METADATA_GROUP);
        cluster.machine(metadata.getFirst()).crash();
        if (cause.equals("the metadata is stuck")) {
            cluster.machine(metadata.getLast()).crash();
        } else if (cause.equals("a full disk")) {
            cluster.machine(metadata.getLast()).disk().setFull(true);
        }
        cluster.runSeconds(10);

        assertThat(advice(cluster))
                .contains("Start it again.")
                .doesNotContain("are rebuilt", "does so by itself", "finishes by itself");
    }

    @Test
    void shouldWarnAndThenRefuseSensorsBeforeTheHeapRunsOut() {
        TestCluster cluster = new TestCluster(8, 3);
        cluster.machine("s1").crash();
        cluster.machine("s1").setHeapBytes(3_000_000);
        cluster.start("s1");
        cluster.settle();
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        Random random = new Random(8);
        List<Sensor> saved = new ArrayList<>();
        boolean warned = false;
        while (cluster.node().topology().cluster().getFullServersCount() == 0) {
            assertThat(saved).hasSizeLessThan(3_000);
            warned |= cluster.status().health() == Health.DEGRADED
                    && advice(cluster).contains("larger heap");
            List<Sensor> more = IntStream.range(0, 100)
                    .mapToObj(n -> TestCluster.sensor("d" + (saved.size() + n), random))
                    .toList();
            cluster.await(cluster.registry().putAll(more));
            saved.addAll(more);
            cluster.runSeconds(3);
        }

        assertThat(warned).isTrue();
        assertThat(cluster.status().health()).isEqualTo(Health.IMPAIRED);
        assertThat(cluster.refusal(cluster.registry().put(NEW)).getMessage()).contains("heap of s1");
        saved.set(0, TestCluster.sensor("d0", random));
        cluster.await(cluster.registry().put(saved.getFirst()));
        cluster.assertHolds(saved);

        cluster.machine("s1").crash();
        cluster.machine("s1").setHeapBytes(1 << 30);
        cluster.start("s1");
        cluster.settle();
        cluster.await(cluster.registry().put(NEW));
    }

    private static String advice(TestCluster cluster) {
        return cluster.status().problems().stream()
                .map(Problem::action)
                .toList()
                .toString();
    }

    private static List<String> cutOff(TestCluster cluster) {
        return cluster.running().stream()
                .filter(server -> cluster.node(server).isCutOff())
                .toList();
    }

    private static void assertRefusedInTwoSeconds(TestCluster cluster, Supplier<CompletableFuture<?>> write) {
        long startNanos = cluster.sim.nowNanos();
        Refusal refusal = cluster.refusal(write.get());
        assertThat(Duration.ofNanos(cluster.sim.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(refusal.getMessage()).contains("no answer from", "s2");
    }
}
