package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.startAfter;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Minorities;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Servers that a recovery has left behind start or wake again. At version 9 it may have gone on from one server of five. Today's
 * servers spare one absent holder, since nothing goes on from fewer than two, so those cases have two survivors.
 */
class LeftBehindTest {
    private TestCluster cluster = TestCluster.upgradedFrom(9, 1, 5);
    private List<Sensor> sensors = cluster.register(20);
    private List<String> survivors = List.of("s4");

    @Test
    void shouldHaveGatewaysRefuseTheOldCluster() {
        List<String> lost = lose(4);
        recover(lost);
        cluster.runSeconds(5);
        cluster.machine("s4").losePower();

        startAfter(cluster, lost, 0);
        assertThat(cluster.search("s0", TestCluster.everything()).complete()).isFalse();
        MetadataWaits.goOn(cluster); // The operator is wrong.

        assertThat(cluster.search("s0", TestCluster.everything()).complete())
                .as("the old cluster serves")
                .isTrue();
        assertThat(sensorsReadAfter(5)).isZero();
    }

    @Test
    void shouldHaveGatewaysRefuseTheOldClusterThoughTheNewOneHasThemPaused() {
        List<String> lost = lose(4);
        TestCluster.GATEWAYS.forEach(id -> cluster.gateway(id).crash());
        recover(lost);
        cluster.await(cluster.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 1_000, true))
                        .toList()));
        cluster.runSeconds(5);
        TestCluster.GATEWAYS.forEach(cluster::startGateway);
        cluster.runSeconds(5);
        cluster.machine("s4").losePower();

        startAfter(cluster, lost, 0);
        MetadataWaits.goOn(cluster); // The operator is wrong.

        assertThat(cluster.completeIds("s0")).as("the old cluster serves").isPresent();
        assertThat(sensorsReadAfter(5)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLetTheOldClusterReadNothingThroughGatewaysThatHaveRestarted(boolean today) {
        int left = useVersion(today);
        List<String> lost = lose(left);
        recover(lost);
        survivors.forEach(server -> cluster.machine(server).losePower());
        TestCluster.GATEWAYS.forEach(id -> cluster.gateway(id).crash());
        TestCluster.GATEWAYS.forEach(cluster::startGateway);

        startAfter(cluster, lost, 0);

        assertThat(sensorsReadAfter(5)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "false, 4", "true, 2", "true, 3"})
    void shouldMakeLostServersWaitThatWereOnlyPaused(boolean today, int paused) {
        int left = useVersion(today);
        cluster.settle();
        List<String> lost = cluster.running().subList(0, left);
        lost.subList(0, paused).forEach(server -> cluster.machine(server).pause());
        lost.subList(paused, left).forEach(server -> cluster.machine(server).crash());
        cutOffSurvivors(); // Or its frames would wait for them.
        recover(lost);
        survivors.forEach(server -> cluster.machine(server).losePower());
        cluster.sim.network().heal();

        lost.subList(0, paused).forEach(server -> cluster.machine(server).resume());
        lost.subList(paused, left).forEach(cluster::start);

        CompletableFuture<?> write = cluster.registry().delete("d0");
        for (int look = 0; look < 20; look++) {
            assertThat(cluster.completeIds("s0")).isEmpty();
            cluster.runSeconds(1);
        }
        cluster.refusal(write);
        assertWaitsForSurvivors();
        startAfter(cluster, survivors, 0);
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldMakeLostServersWaitThatRestartSoonAfterWaking(boolean today) {
        int left = useVersion(today);
        cluster.settle();
        List<String> lost = cluster.running().subList(0, left);
        lost.forEach(server -> cluster.machine(server).pause());
        cutOffSurvivors();
        recover(lost);
        survivors.forEach(server -> cluster.machine(server).losePower());
        cluster.sim.network().heal();

        lost.forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(1);
        MetadataWaits.restart(cluster, lost, 0);

        assertThat(cluster.completeIds("s0")).isEmpty();
        cluster.refusal(cluster.registry().delete("d0"));
        assertWaitsForSurvivors();
    }

    @Test
    @KnownBug(
            value = "they have the same disks and messages as a majority that has lost one server",
            failsWith = "a complete answer with the removed sensor")
    void shouldGiveNoOutdatedAnswerFromLostServersThatKeptRunningWhileCutOff() {
        useTodaysVersion();
        cluster.settle();
        List<String> lost = cluster.running().subList(0, 4);
        cluster.sim.network().isolate(cluster.machine("s4"));
        Minorities.recoverAsEarlierRelease(cluster.sim, cluster.node("s4"), lost, "new hash");

        cluster.await(cluster.node("s4").registry().delete("d0"));

        assertThat(cluster.completeIds("s0").filter(ids -> ids.contains("d0")))
                .as("a complete answer with the removed sensor")
                .isEmpty();
    }

    @Test
    void shouldGoOnAtOnceAfterALongPauseOfAll() {
        useTodaysVersion();
        cluster.settle();
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).pause());
        cluster.runSeconds(60);

        all.forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(2);

        assertThat(cluster.completeIds("s0")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldShutTheLostServersOutAfterARecoveryFromAMajority(boolean anotherSurvivorStarts) {
        useTodaysVersion();
        List<String> lost = lose(2);
        SimDisk.Image before = cluster.machine("s2").disk().copy();
        MetadataWaits.powerCut(cluster, cluster.running(), 0);
        cluster.await(cluster.admin().forceRecovery(lost));
        assertThat(paused()).isEmpty();
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s2").disk().restore(before);

        startAfter(cluster, anotherSurvivorStarts ? List.of("s0", "s1", "s2", "s3") : List.of("s0", "s1", "s2"), 0);

        for (String server : cluster.running()) {
            boolean servesAsTheOldCluster = cluster.await(cluster.node(server)
                    .admin()
                    .currentTopology()
                    .handle((metadata, _) -> metadata != null && metadata.epoch() == 0));
            assertThat(servesAsTheOldCluster).as(server).isFalse();
        }
    }

    /** Gives the number of servers that are left behind. */
    private int useVersion(boolean today) {
        if (today) {
            useTodaysVersion();
            survivors = List.of("s3", "s4");
        }
        return cluster.running().size() - survivors.size();
    }

    private void cutOffSurvivors() {
        if (survivors.size() == 1) {
            cluster.sim.network().isolate(cluster.machine("s4"));
            return;
        }
        for (String server : cluster.running()) {
            for (String survivor : survivors.contains(server) ? List.<String>of() : survivors) {
                cluster.sim.network().cut(cluster.machine(survivor), cluster.machine(server));
                cluster.sim.network().cut(cluster.machine(server), cluster.machine(survivor));
            }
        }
    }

    private void assertWaitsForSurvivors() {
        if (survivors.size() == 1) {
            MetadataWaits.assertWaitsFor(cluster, "s4, which does not answer");
        } else {
            assertThat(cluster.status().groups().getFirst().leader()).isEmpty();
            assertThat(cluster.status().problems().getFirst().action()).startsWith("Start s3 and s4 again");
        }
    }

    private void useTodaysVersion() {
        cluster = new TestCluster(1, 5);
        sensors = cluster.register(20);
    }

    private List<String> lose(int count) {
        cluster.runSeconds(10);
        cluster.settle();
        List<String> lost = cluster.running().subList(0, count);
        lost.forEach(server -> cluster.machine(server).losePower());
        return lost;
    }

    private void recover(List<String> lost) {
        Minorities.recoverAsEarlierRelease(cluster.sim, cluster.node(survivors.getFirst()), lost, "new hash");
    }

    private List<String> paused() {
        return cluster.await(cluster.admin().currentTopology()).gateways().stream()
                .filter(Gateway::paused)
                .map(Gateway::id)
                .toList();
    }

    /** How many sensors are contacted during a wait, and a demand for each after it. */
    private int sensorsReadAfter(int seconds) {
        cluster.transmissions.clear();
        cluster.runSeconds(seconds);
        sensors.forEach(cluster::demand);
        cluster.runSeconds(2);
        return cluster.transmissions.size();
    }
}
