package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.map.Topology;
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
                cluster.node().topology().membersOf(Topology.MAP_GROUP).subList(0, 1);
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
        cluster.node().topology().membersOf(Topology.MAP_GROUP).stream()
                .limit(2)
                .forEach(server -> cluster.machine(server).losePower());

        assertThat(cluster.sim.runUntil(() -> !cutOff(cluster).isEmpty(), Duration.ofSeconds(40)))
                .isFalse();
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
