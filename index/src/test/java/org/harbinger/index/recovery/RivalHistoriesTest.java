package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.startAfter;

import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Minorities;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Servers that have no right to the cluster try to go on, while its real servers are paused or stopped. A minority is refused.
 * An earlier release took it, so the folders that it made must still do no harm.
 */
class RivalHistoriesTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private List<Sensor> sensors = cluster.register(20);
    private List<String> real;

    @ParameterizedTest(name = "removed: {0}; the real servers reboot: {1}")
    @CsvSource({"true,false", "true,true", "false,false"})
    void shouldKeepItsDataWhenTheServersThatItWroteOffAreRecoveredToo(boolean removed, boolean reboots) {
        List<String> lost = List.of("s1", "s2");
        cluster.settle();
        lost.forEach(server -> cluster.machine(server).losePower());
        Minorities.recoverAsEarlierRelease(cluster, lost, "real");
        startAfter(cluster, List.of("s3", "s4"), 0);
        if (removed) {
            lost.forEach(server -> cluster.await(cluster.admin().removeServer(server)));
        }

        recoverBehindItsBack(lost, List.of("s0"), reboots);

        assertOnlyTheRealClusterServes(lost);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepItsDataWhenAServerIsRecoveredWithATokenThatWasReplaced(boolean reboots) {
        cluster.settle();
        cluster.machine("s2").losePower();
        cluster.runSeconds(15);
        cluster.await(cluster.admin().setOperatorTokenHash("real"));

        recoverBehindItsBack(List.of("s2"), List.of("s0", "s1"), reboots);

        if (reboots) {
            assertThat(cluster.status().problems().getFirst().what()).contains("two histories");
            assertThat(cluster.status().problems())
                    .noneMatch(problem -> problem.action().contains("recover"));
            empty(List.of("s2"));
            MetadataWaits.goOn(cluster);
            assertHeals();
        } else {
            assertOnlyTheRealClusterServes(List.of("s2"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldGiveWayToARecoveryByCredentialsThoughItsSurvivorHadMissedANewToken(boolean reboots) {
        List<String> lost = List.of("s0", "s1");
        cluster.settle();
        cluster.machine("s2").losePower();
        cluster.runSeconds(15);
        cluster.await(cluster.admin().setOperatorTokenHash("missed"));
        lost.stream().map(cluster::machine).forEach(reboots ? Machine::losePower : Machine::pause);
        startAfter(cluster, List.of("s2"), 0);
        Minorities.assertRefused(cluster.sim, cluster.node(), lost);
        cluster.await(new RequestArrival(cluster.clock("s2"), 0, _ -> {}, Terms.NONE)
                .byCredentials(true)
                .during(() -> cluster.admin().forceRecoveryOfCopies(lost)));
        cluster.await(cluster.admin().setOperatorTokenHash("real"));
        sensors = cluster.register(21);

        lost.forEach(
                reboots ? cluster::start : server -> cluster.machine(server).resume());
        cluster.runSeconds(30);

        assertHeals();
    }

    @Test
    void shouldKeepAnEmptyServerFromAVoidRecoveryAmongItsSeeds() {
        startAfter(cluster, List.of("s3"), 0);
        cluster.await(cluster.admin().setOperatorTokenHash("real"));
        cluster.settle();
        cluster.machine("s3").losePower();
        cluster.runSeconds(120);
        cluster.await(cluster.admin().removeServer("s3"));
        cluster.settle();
        recoverBehindItsBack(List.of("s3"), List.of("s0", "s1", "s2"), true);

        for (int disk = 0; disk < 3; disk++) {
            cluster.machine("s1").crash();
            cluster.machine("s1").disk().wipe();
            cluster.start("s1", List.of("s0", "s2", "s3"));
            cluster.runSeconds(40);

            assertThat(cluster.completeIds("s1")).isPresent();
        }
    }

    @Test
    void shouldNotGoOnFromASurvivorsCopyWhoseSeedsWereRemovedAndAddedAgain() {
        List<String> others = List.of("s1", "s2");
        others.forEach(server -> cluster.machine(server).losePower());
        Minorities.recoverAsEarlierRelease(cluster, others, "real");
        cluster.runSeconds(20);
        others.forEach(server -> cluster.await(cluster.admin().removeServer(server)));
        SimDisk.Image whenAlone = cluster.machine("s0").disk().copy();
        empty(others);
        cluster.settle();
        sensors = cluster.register(21);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s0").disk().restore(whenAlone);
        cluster.marks.clear();

        startAfter(cluster, List.of("s0"), 0);

        assertThat(cluster.completeIds("s0")).isEmpty();
        startAfter(cluster, others, 0);
        assertHeals();
    }

    @Test
    @KnownBug(
            value = "a gateway cannot tell a void recovery from a valid one",
            failsWith = "L to be greater than or equal to")
    void shouldHaveAGenerationThatGatewaysTakeOnceARivalIsGone() {
        cluster.settle();
        cluster.machine("s2").losePower();
        cluster.runSeconds(15);
        cluster.await(cluster.admin().setOperatorTokenHash("real"));
        recoverBehindItsBack(List.of("s2"), List.of("s0", "s1"), false);
        long ofRival = cluster.node("s2").topology().generation().number();

        empty(List.of("s2"));
        cluster.runSeconds(60);

        assertThat(cluster.node("s0").topology().generation().number()).isGreaterThanOrEqualTo(ofRival);
    }

    @Test
    @KnownBug(
            value = "nothing that it can hear shows the recovery to be void",
            failsWith = "not to be equal to: .rival")
    void shouldKeepAnEmptyServerFromARivalThatIsItsOnlyRunningSeed() {
        cluster.settle();
        cluster.machine("s2").losePower();
        cluster.runSeconds(15);
        cluster.await(cluster.admin().setOperatorTokenHash("real"));
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        startAfter(cluster, List.of("s2"), 0);
        Minorities.recoverAsEarlierRelease(cluster, List.of("s0", "s1"), "rival");

        startAfter(cluster, List.of("s3"), 0);

        assertThat(cluster.node("s3").topology().operatorTokenHash()).isNotEqualTo("rival");
    }

    private void recoverBehindItsBack(List<String> rivals, List<String> named, boolean reboots) {
        sensors = cluster.register(21);
        real = cluster.running();
        real.stream().map(cluster::machine).forEach(reboots ? Machine::losePower : Machine::pause);
        startAfter(cluster, rivals, 0);
        if (rivals.size() > named.size()) {
            // They are most of the cluster that they know. Only an earlier release can have left so many behind.
            cluster.await(cluster.admin().forceRecovery(named));
        } else {
            Minorities.recoverAsEarlierRelease(cluster, named, "rival");
        }
        real.forEach(
                reboots ? cluster::start : server -> cluster.machine(server).resume());
        cluster.runSeconds(30);
    }

    private void assertOnlyTheRealClusterServes(List<String> rivals) {
        for (String server : real) {
            Answer answer = cluster.search(server, TestCluster.everything());
            assertThat(answer.complete()).as(server).isTrue();
            assertThat(TestCluster.ids(answer)).hasSameSizeAs(sensors);
        }
        for (String server : rivals) {
            assertThat(cluster.search(server, TestCluster.everything()).complete())
                    .as(server)
                    .isFalse();
            cluster.refusal(cluster.node(server).registry().delete("d0"));
            assertThat(cluster.await(cluster.node(server).admin().status())
                            .problems()
                            .getFirst()
                            .what())
                    .contains("two histories");
        }
        empty(rivals);
        assertHeals();
    }

    private void empty(List<String> servers) {
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(server -> cluster.machine(server).disk().wipe());
        startAfter(cluster, servers, 0);
    }

    private void assertHeals() {
        TestCluster.GATEWAYS.forEach(id -> cluster.gateway(id).crash()); // They have seen the rival's generation.
        TestCluster.GATEWAYS.forEach(cluster::startGateway);
        cluster.settle();
        cluster.assertHolds(sensors);
        assertThat(cluster.node().topology().operatorTokenHash()).isEqualTo("real");
    }
}
