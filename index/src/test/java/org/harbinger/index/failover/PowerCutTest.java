package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.assertWaitsFor;
import static org.harbinger.index.MetadataWaits.goOn;
import static org.harbinger.index.MetadataWaits.powerCut;
import static org.harbinger.index.MetadataWaits.restart;
import static org.harbinger.index.MetadataWaits.startAfter;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut beside a dead or wiped server waits only if that has held the metadata. {@code ControlSeatsTest} has larger clusters. */
class PowerCutTest {
    private TestCluster cluster;
    private List<Sensor> sensors;

    @Test
    void shouldNotWaitForADeadServerThatNeverHeldTheMap() {
        create(6);
        kill(stranger());

        powerCut(cluster, cluster.running(), 120);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotWaitForTheDiskOfAServerThatNeverHeldTheMap() {
        create(6);

        powerCutThatWipes(stranger());

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNeverWaitForADeadServerThatWasRemoved() {
        create(4);
        String dead = holder();
        kill(dead);
        cluster.await(cluster.admin().removeServer(dead));

        powerCut(cluster, cluster.running(), 120);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotWaitIfOneOfTheMapsServersHasStayed() {
        create(5);
        kill(holder());

        powerCut(
                cluster,
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).subList(0, 2),
                120);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotWaitForAWipedDiskAfterAMereRestart() {
        create(3);
        cluster.machine("s2").crash();
        cluster.machine("s2").disk().wipe();

        restart(cluster, List.of("s0", "s1", "s2"), 20);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotWaitForADiskThatWasReplacedEarlier() {
        create(3);
        cluster.machine("s2").crash();
        cluster.machine("s2").disk().wipe();
        cluster.start("s2");
        cluster.settle();

        powerCut(cluster, cluster.running(), 120);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldWaitForADeadHolderOfTheMapUntilItStarts() {
        create(3);
        String dead = holder();
        kill(dead);

        powerCut(cluster, cluster.running(), 120);

        assertWaitsFor(cluster, dead + ", which does not answer");
        startAfter(cluster, List.of(dead), 0);
        cluster.assertHolds(sensors);
    }

    /** As by a second operator, whose looks lie either side of the metadata's election, or after a reply that was lost. */
    @ParameterizedTest
    @ValueSource(ints = {3_400, 20_000})
    void shouldForceNothingWhenTheWordIsGivenTwice(int afterMillis) {
        create(3);
        kill(holder());
        powerCut(cluster, cluster.running(), 120);
        Topology before = cluster.node().topology();

        CompletableFuture<?> first = cluster.admin().forceRecovery(List.of());
        cluster.sim.runFor(Duration.ofMillis(afterMillis));
        cluster.await(cluster.admin().forceRecovery(List.of()));
        cluster.await(first);

        Topology after = cluster.await(cluster.admin().currentTopology());
        assertThat(after.cluster().getSeqFloor()).isEqualTo(before.cluster().getSeqFloor());
        assertThat(after.epoch()).isEqualTo(before.epoch());
        cluster.assertHolds(sensors);
    }

    /** Some of them look at metadata that has taken the confirmation, and has yet to elect. */
    @Test
    void shouldForceNothingWhenManyGiveTheWordAtOnce() {
        create(3);
        kill(holder());
        powerCut(cluster, cluster.running(), 120);

        cluster.sim
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(80), Duration.ZERO, 0, 0, 0, Duration.ZERO));

        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int millis = 0; millis < 5_000; millis += 100) {
            calls.add(cluster.admin().forceRecovery(List.of()));
            cluster.sim.runFor(Duration.ofMillis(100));
        }
        calls.forEach(cluster::await);

        assertThat(cluster.await(cluster.admin().currentTopology()).epoch()).isZero();
    }

    @Test
    void shouldGoOnWithoutADeadHolderAtTheOperatorsWordWhichCountsOnce() {
        create(3);
        String dead = holder();
        kill(dead);

        for (int cut = 0; cut < 2; cut++) {
            powerCut(cluster, cluster.running(), 120);
            assertWaitsFor(cluster, dead + ", which does not answer");
            goOn(cluster);
            cluster.assertHolds(sensors);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void shouldGoOnWithoutAHoldersDiskAtTheOperatorsWordAndSpendNoBudget(int servers) {
        create(servers);
        String wiped = holder();
        cluster.marks.remove(wiped);

        powerCutThatWipes(wiped);

        assertWaitsFor(cluster, wiped + ", which has lost its data");
        goOn(cluster);
        cluster.settle();
        cluster.assertHolds(sensors);
        sensors.forEach(cluster::demand);
        cluster.runSeconds(2);
        assertThat(cluster.transmissions).hasSameSizeAs(sensors);
    }

    @Test
    void shouldGoOnByItselfAfterAPowerCutThatCostsOneDisk() {
        create(3);

        powerCutThatWipes(holder());

        cluster.assertHolds(sensors);
    }

    /** Only a recovery that names it may give up the writes that a voter can hold. */
    @Test
    void shouldNotTakeTheOperatorsWordForAVoterThatDoesNotBoot() {
        create(3);
        cluster.machine("s2").losePower();
        powerCut(cluster, cluster.running(), 120);

        assertThat(cluster.status().problems().getFirst().action()).endsWith("recover --lost s2");
        assertThat(cluster.refusal(cluster.admin().forceRecovery(List.of()))).hasMessageContaining("do not answer");
        cluster.machine("s2").disk().wipe();
        cluster.marks.remove("s2");
        startAfter(cluster, List.of("s2"), 0);

        assertWaitsFor(cluster, "s2, which has lost its data");
    }

    /** One of two goes on beside an empty disk after a mere restart, so a recovery must outlast that too. */
    @Test
    void shouldWaitForTheWipedSurvivorOfTwoHoweverSoonTheOtherReturns() {
        create(2);
        cluster.machine("s0").crash();
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0")));
        cluster.machine("s1").crash();
        cluster.machine("s1").disk().wipe();

        startAfter(cluster, List.of("s0", "s1"), 0);

        assertWaitsFor(cluster, "s1, which has lost its data");
    }

    /** The metadata still lists three servers, of which two vote. */
    @Test
    void shouldWaitForTheWipedSurvivorOfTwoVotersThatHadDroppedTheThird() {
        create(3);
        cluster.machine("s2").pause();
        cluster.runSeconds(14);
        cluster.machine("s0").crash();
        cluster.machine("s2").resume();
        cluster.await(cluster.admin().forceRecovery(List.of("s0")));
        List.of("s1", "s2").forEach(server -> cluster.machine(server).crash());
        cluster.machine("s1").disk().wipe();

        startAfter(cluster, List.of("s0", "s1"), 0);

        assertWaitsFor(cluster, "s1, which has lost its data");
    }

    /** One that returned may have taken a copy at once, and the survivor's folder may be from just before. */
    @Test
    void shouldLetALoneSurvivorGoOnAfterARestartWithoutASecondRecovery() {
        create(3);
        List<String> lost = List.of("s0", "s1");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.runSeconds(10);

        restart(cluster, List.of("s2"), 0);

        assertWaitsFor(cluster, "s0, s1");
        goOn(cluster);
        cluster.assertHolds(sensors);
    }

    private void create(int servers) {
        cluster = new TestCluster(1, servers);
        sensors = cluster.register(20);
        cluster.runSeconds(10);
        cluster.settle();
    }

    private String holder() {
        return cluster.node().topology().membersOf(Topology.METADATA_GROUP).getLast();
    }

    private String stranger() {
        List<String> holders = cluster.node().topology().membersOf(Topology.METADATA_GROUP);
        return cluster.running().stream()
                .filter(server -> !holders.contains(server))
                .findFirst()
                .orElseThrow();
    }

    private void kill(String server) {
        cluster.machine(server).losePower();
        cluster.runSeconds(60);
    }

    private void powerCutThatWipes(String server) {
        List<String> all = cluster.running();
        all.forEach(one -> cluster.machine(one).losePower());
        cluster.machine(server).disk().wipe();
        startAfter(cluster, all, 120);
    }
}
