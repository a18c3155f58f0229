package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.powerCut;
import static org.harbinger.index.MetadataWaits.startAfter;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.NetworkConditions;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power cut, the metadata's own voters decide whether the cluster can go on. Beside two dead ones, that takes the operator's word. */
class ControlSeatsTest {
    private TestCluster cluster;
    private List<Sensor> sensors;

    @ParameterizedTest(name = "{1} of {0} servers dead for {2} s, at version {3}")
    @CsvSource({
        "4,1,0,9",
        "4,1,60,9",
        "5,1,0,9",
        "5,1,10,9",
        "5,1,60,9",
        "5,2,10,10",
        "5,2,60,10",
        "8,2,10,10",
        "8,2,60,10"
    })
    void shouldGoOnAtTheOperatorsWordAfterAPowerCutBesideDeadSeats(int servers, int dead, int seconds, int version) {
        start(TestCluster.upgradedFrom(version, 1, servers));
        List<String> gone = seats().subList(0, dead);
        gone.forEach(seat -> cluster.machine(seat).losePower());
        cluster.runSeconds(seconds);

        powerCut(cluster, cluster.running(), 120);

        gone.forEach(seat -> MetadataWaits.assertWaitsFor(cluster, seat + ", which does not answer"));
        MetadataWaits.goOn(cluster);
        cluster.assertHolds(sensors);
    }

    @Test
    @KnownBug(
            value = "the drained server keeps no trace of a recovery: journal/bugs/power-cut-beside-drained-server.md",
            failsWith = "a complete answer after the power cut")
    void shouldGoOnByItselfAfterAPowerCutBesideADrainedServerAndADeadOne() {
        create(5);
        cluster.await(cluster.admin().drain("s4", true));
        cluster.settle();
        cluster.machine("s3").losePower();

        powerCut(cluster, cluster.running(), 120);

        assertThat(cluster.completeIds("s0"))
                .as("a complete answer after the power cut")
                .isPresent();
    }

    /** No server has a mark, as under Helm. */
    @ParameterizedTest(name = "one of {0} servers dead for {1} s")
    @CsvSource({"4,0", "4,10", "4,60", "5,0", "5,10", "5,60", "8,0", "8,10", "8,60"})
    void shouldGoOnByItselfAfterAPowerCutBesideADeadSeatAndSpendNoBudget(int servers, int seconds) {
        create(servers);
        cluster.machine(seats().getFirst()).losePower();
        cluster.runSeconds(seconds);
        List<String> rest = cluster.running();
        rest.forEach(server -> cluster.machine(server).losePower());
        cluster.marks.clear();

        startAfter(cluster, rest, 120);

        assertWholeWithAllItsBudget();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void shouldGoOnByItselfAfterAPowerCutThatCostsADiskAndItsMark(int servers) {
        create(servers);
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        cluster.machine(all.getLast()).disk().wipe();
        cluster.marks.clear();

        startAfter(cluster, all, 120);

        assertWholeWithAllItsBudget();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void shouldGoOnByItselfAfterALongPauseOfAllBesideADeadSeat(int servers) {
        create(servers);
        cluster.machine(seats().getFirst()).losePower();
        List<String> rest = cluster.running();
        rest.forEach(server -> cluster.machine(server).pause());
        cluster.runSeconds(120);

        rest.forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(20);

        assertWholeWithAllItsBudget();
    }

    @Test
    void shouldWaitForAVoterOfThreeAmongFiveServers() {
        start(TestCluster.withThreeCopies(1, 5));
        String dead = seats().getFirst();
        cluster.machine(dead).losePower();

        powerCut(cluster, cluster.running(), 120);

        assertThat(cluster.status().groups().getFirst().leader()).isEmpty();
        startAfter(cluster, List.of(dead), 0);
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest(name = "{1} of {0} disks")
    @CsvSource({"4,1", "5,1", "5,2"})
    void shouldGoOnAfterAPowerCutThatWipesSeatsAndSpendNoBudget(int servers, int wiped) {
        create(servers);
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        all.subList(0, wiped).forEach(server -> cluster.machine(server).disk().wipe());

        startAfter(cluster, all, 120);

        cluster.settle();
        assertWholeWithAllItsBudget();
    }

    @Test
    void shouldGoOnAfterAPowerCutThatWipesOneOfThreeSeatsAmongFiveServers() {
        cluster = TestCluster.withThreeCopies(1, 5);
        sensors = cluster.register(20);
        cluster.settle();
        List<String> all = cluster.running();
        String wiped = seats().getFirst();
        all.forEach(server -> cluster.machine(server).losePower());
        cluster.machine(wiped).disk().wipe();

        startAfter(cluster, all, 120);

        cluster.assertHolds(sensors);
    }

    /** {@code -Dseats.servers=1000} runs it at full size. */
    @Test
    void shouldGoOnWhenASeatAndTwoOtherServersOfManyNeverBoot() {
        create(Integer.getInteger("seats.servers", 20));
        List<String> seats = seats();
        cluster.running().stream()
                .filter(server -> !seats.contains(server))
                .limit(2)
                .forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(60);
        cluster.machine(seats.getFirst()).losePower();

        powerCut(cluster, cluster.running(), 120);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldGoOnWhenMostServersTakeASecondToAnswer() {
        create(13);
        NetworkConditions slow = new NetworkConditions(Duration.ofSeconds(1), Duration.ZERO, 0, 0, 0, Duration.ZERO);
        List<String> seats = seats();
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        all.stream()
                .filter(server -> !seats.contains(server))
                .forEach(server -> cluster.sim.network().setConditions(cluster.machine(server), slow));

        startAfter(cluster, all, 120);

        assertThat(cluster.await(cluster.node(seats.getFirst()).admin().status())
                        .groups()
                        .getFirst()
                        .leader())
                .isNotEmpty();
    }

    /** The metadata has two voters, so a recovery could have gone on from one of them, which may now be on an old copy. */
    @Test
    void shouldWaitUntilTwoOfAnyMajorityOfTheServersHaveAnswered() {
        cluster = TestCluster.withThreeCopies(1, 7);
        cluster.settle();
        List<String> seats = seats();
        List<String> others = cluster.running().stream()
                .filter(server -> !seats.contains(server))
                .toList();
        cluster.machine(seats.getLast()).losePower();
        cluster.runSeconds(8);
        cluster.running().forEach(server -> cluster.machine(server).losePower());

        startAfter(
                cluster,
                Stream.concat(seats.stream(), Stream.of(others.getFirst())).toList(),
                120);

        MetadataWaits.assertWaitsFor(cluster, "which may know of a forced recovery");
        startAfter(cluster, others.subList(1, 2), 0);
        assertThat(cluster.status().groups().getFirst().leader()).isNotEmpty();
    }

    @Test
    void shouldNeedTheFewestAnswersThatIncludeTwoOfEveryMajority() {
        assertThat(List.of(1, 2, 3, 4, 5, 6, 7, 1_000))
                .map(ControlSeats::answersNeeded)
                .containsExactly(1, 2, 3, 3, 4, 4, 5, 501);
    }

    @Test
    void shouldHaveEachServerKeepToAFewOthersOfItsOwn() {
        create(20);
        Topology topology = cluster.node().topology();
        List<String> all = cluster.running();

        assertThat(topology.sampleFor(all.getFirst())).hasSize(15).isEqualTo(topology.sampleFor(all.getFirst()));
        assertThat(all.stream().map(topology::sampleFor)).doesNotHaveDuplicates();
    }

    /** Three of the five that start agree on who the seats are, and the five are most of the cluster. */
    @Test
    void shouldNotGoOnFromFormerSeatsWithOneOldCopy() {
        create(9);
        List<String> former = seats();
        SimDisk.Image old = cluster.machine(former.get(2)).disk().copy();
        former.subList(0, 2).forEach(seat -> cluster.machine(seat).losePower());
        cluster.runSeconds(60);
        former.subList(2, 4).forEach(seat -> cluster.machine(seat).losePower());
        cluster.runSeconds(60);
        List<Sensor> all = cluster.register(30);
        List<String> present = cluster.running();
        present.forEach(server -> cluster.machine(server).losePower());
        cluster.machine(former.get(2)).disk().restore(old);

        startAfter(cluster, former, 120);

        assertThat(cluster.status().groups().getFirst().leader()).isEmpty();
        startAfter(
                cluster,
                present.stream().filter(server -> !former.contains(server)).toList(),
                0);
        cluster.assertHolds(all);
    }

    private void assertWholeWithAllItsBudget() {
        cluster.assertHolds(sensors);
        sensors.forEach(cluster::demand);
        cluster.runSeconds(2);
        assertThat(cluster.transmissions).hasSameSizeAs(sensors);
    }

    private void create(int servers) {
        start(new TestCluster(1, servers));
    }

    private void start(TestCluster created) {
        cluster = created;
        sensors = cluster.register(20);
        cluster.runSeconds(10);
        cluster.settle();
    }

    private List<String> seats() {
        return cluster.node().topology().membersOf(Topology.METADATA_GROUP);
    }
}
