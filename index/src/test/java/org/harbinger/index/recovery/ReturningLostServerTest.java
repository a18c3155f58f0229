package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Minorities;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.Topology;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two servers lose power while the third is away, and an earlier release forces a recovery from the third. When the power is
 * back, the two start by themselves on their folders, as the systemd unit has them do.
 */
class ReturningLostServerTest {
    private static final List<String> LOST = List.of("s0", "s1");

    private TestCluster cluster = new TestCluster(1, 3);
    private List<Sensor> sensors = new ArrayList<>(cluster.register(120));
    private List<String> lost = LOST;
    private TokenHolder writer = TokenHolder.FIRST;
    private boolean writerMovesOn = true;

    @Test
    void shouldKeepWhatWasAcknowledgedAfterTheRecovery() {
        recoverFromALaggingServer(true);
        register("new", 100); // Enough for a split, whose new group gets an id that the lost servers have used.

        LOST.forEach(cluster::start);
        cluster.runSeconds(300);
        // It is too late to do as the manual says.
        for (String server : LOST) {
            cluster.machine(server).crash();
            cluster.machine(server).disk().wipe();
            cluster.start(server);
            cluster.runSeconds(120);
        }

        assertListsEachOnce("s2");
    }

    @Test
    void shouldListEachSensorOnce() {
        recoverFromALaggingServer(true);

        LOST.forEach(cluster::start);
        cluster.runSeconds(300);

        cluster.running().forEach(this::assertListsEachOnce);
    }

    @Test
    void shouldNotLoseAWriteThatTheLostServersAcknowledgeWhileTheSurvivorIsAway() {
        recoverFromALaggingServer(false);
        cluster.machine("s2").crash();

        LOST.forEach(cluster::start);
        writeIfPossible("s0");
        cluster.start("s2");
        cluster.runSeconds(120);

        assertListsEachOnce("s2");
    }

    @Test
    void shouldRejoinEmptyByItselfAndKeepItsOldFilesAside() throws IOException {
        recoverFromALaggingServer(true);
        register("new", 100);

        LOST.forEach(cluster::start);
        cluster.runSeconds(10);

        assertThat(cluster.settle().groups()).allMatch(group -> group.copies() == 3);
        cluster.assertHolds(sensors);
        String aside = "written-off-" + cluster.node().topology().epoch() + "-";
        for (String server : LOST) {
            cluster.machine(server).losePower();
            assertThat(cluster.machine(server).boot().disk().list())
                    .contains(aside + "map.cache")
                    .anyMatch(name -> name.startsWith(aside + "log-"));
        }
    }

    @Test
    void shouldNotServeAsTheOldClusterAfterAQuickRecovery() {
        cluster.settle();
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(12);
        LOST.forEach(server -> cluster.machine(server).losePower());
        recover(LOST);

        LOST.forEach(cluster::start);
        writeIfPossible("s0");
        cluster.sim.network().heal();
        cluster.runSeconds(30);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldWriteNobodyOffWhoIsBackBeforeTheMapIsForced() {
        CompletableFuture<?> recovery = recoverWithoutTheFirst();
        cluster.runSeconds(20);
        cluster.start("s0");

        assertThat(cluster.refusal(recovery)).hasMessageContaining("still answer");
        assertThat(cluster.node().topology().epoch()).isZero();
    }

    private CompletableFuture<?> recoverWithoutTheFirst() {
        cluster.settle();
        cluster.runSeconds(10);
        cluster.machine("s0").crash();
        MetadataWaits.restart(cluster, cluster.running(), 0);
        return cluster.admin().forceRecovery(List.of("s0"));
    }

    @Test
    void shouldWaitForASurvivorThatWasWrittenOffItself() {
        recoverFromALaggingServer(true);
        cluster.start("s0");
        cluster.runSeconds(30);

        recoverFrom("s1");
        writeWhileTheSurvivorIsAway("s1", () -> {
            // Both histories have had a recovery, so the operator must choose.
            assertThat(cluster.status().problems().getFirst().what()).contains("two histories");
            lost.forEach(server -> cluster.machine(server).crash());
            lost.forEach(server -> cluster.machine(server).disk().wipe());
            MetadataWaits.startAfter(cluster, lost, 0);
        });
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldAcknowledgeNothingToTheNewTokenOfASurvivorWhoseCopiesHadAllBeenReplaced(boolean today) {
        useVersion(today);
        writeBesideAReplacedSurvivor();
    }

    /** At version 10, four servers spare one holder, since no release that speaks it recovers from a minority. */
    private void useVersion(boolean today) {
        if (!today) {
            cluster = TestCluster.upgradedFrom(9, 1, 3);
            sensors = new ArrayList<>(cluster.register(120));
        }
    }

    private void writeBesideAReplacedSurvivor() {
        cluster.start("s3");
        cluster.settle();
        String survivor =
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).getLast();
        cluster.machine(survivor).crash();
        cluster.runSeconds(90);

        recoverFrom(survivor);
        moveOnTo(survivor);
        writeWhileTheSurvivorIsAway(survivor);
    }

    /** A cluster never waits for a server that it has removed, and so does not give way to it either. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldLoseNoWriteBesideASurvivorThatHadBeenRemoved(boolean withTheNewToken) {
        writerMovesOn = withTheNewToken;
        cluster.start("s3");
        cluster.settle();
        String survivor =
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).getLast();
        cluster.machine(survivor).crash();
        cluster.runSeconds(90);
        cluster.await(cluster.admin().removeServer(survivor));

        recoverFrom(survivor);
        moveOnTo(survivor);
        writeWhileTheSurvivorIsAway(survivor);
    }

    /** A machine without a battery sets its clock to about when it stopped. A process may also find it set back. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNotTakeALongStopForARestartWhenTheClocksAreBehind(boolean reboots) {
        cluster.runSeconds(10);
        cluster.machine("s2").crash();
        cluster.runSeconds(12);
        long stoppedNanos = cluster.sim.nowNanos();
        LOST.stream().map(cluster::machine).forEach(reboots ? Machine::losePower : Machine::crash);
        cluster.start("s2");
        cluster.runSeconds(15);
        recover(LOST);

        Duration back = Duration.ofNanos(stoppedNanos - cluster.sim.nowNanos());
        LOST.forEach(server -> cluster.machine(server).clock().jump(back));

        writeWhileTheSurvivorIsAway("s2");
    }

    /** Their next stop would count from then, and pass for a restart. */
    @Test
    void shouldWriteNobodyOffWhoRanForAWhileBeforeTheMapIsForced() {
        CompletableFuture<?> recovery = recoverWithoutTheFirst();
        cluster.runSeconds(15);
        cluster.start("s0");
        cluster.runSeconds(6);
        cluster.machine("s0").crash();

        assertThat(cluster.refusal(recovery)).hasMessageContaining("still answer");
    }

    /** It was given the metadata after the cluster's creation, and had lost it again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldAcknowledgeNothingToTheNewTokenOfASurvivorThatHeldTheMetadataOnlyForAWhile(boolean today) {
        useVersion(today);
        writeBesideASurvivorThatHeldTheMetadataForAWhile();
    }

    private void writeBesideASurvivorThatHeldTheMetadataForAWhile() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withReplicas(3, 3)));
        List.of("s3", "s4").forEach(cluster::start);
        cluster.settle();
        List<String> first = cluster.node().topology().membersOf(Topology.METADATA_GROUP);
        cluster.await(cluster.admin().drain(first.getLast(), true));
        cluster.runSeconds(5);
        cluster.settle();
        cluster.await(cluster.admin().drain(first.getLast(), false));
        String survivor = cluster.node().topology().membersOf(Topology.METADATA_GROUP).stream()
                .filter(server -> !first.contains(server))
                .findFirst()
                .orElseThrow();
        cluster.machine(survivor).crash();
        cluster.runSeconds(90);

        recoverFrom(survivor);
        moveOnTo(survivor);
        writeWhileTheSurvivorIsAway(survivor);
    }

    @Test
    void shouldLoseNoWriteWithTheOldTokenBesideASurvivorWhoseCopiesHadAllBeenReplaced() {
        useVersion(false);
        writerMovesOn = false;
        writeBesideAReplacedSurvivor();
    }

    /** The survivor was down when the upgrade was finalized, so release 0.4.0 still opens its folder. */
    @Test
    @KnownBug(
            value = "the others spare one holder: journal/bugs/old-release-recovers-alone.md",
            failsWith = "could not find the following elements.*id=late")
    void shouldLoseNoWriteIfAnEarlierReleaseRecoversOneServerOfAFinalizedCluster() {
        writerMovesOn = false;
        writeBesideAReplacedSurvivor();
    }

    @Test
    void shouldLoseNoWriteWithTheOldTokenBesideASurvivorThatHeldTheMetadataOnlyForAWhile() {
        useVersion(false);
        writerMovesOn = false;
        writeBesideASurvivorThatHeldTheMetadataForAWhile();
    }

    /** The writer takes the new token, and a client that keeps the old one has a reply from the new cluster. */
    private void moveOnTo(String survivor) {
        if (writerMovesOn) {
            GenerationFence client = new GenerationFence();
            Topology recovered = cluster.node(survivor).topology();
            writer = new TokenHolder(recovered.operatorTokenHash());
            assertThat(client.admits(recovered.generation())).isTrue();
            assertThat(lost)
                    .as("generations that the client still takes")
                    .noneMatch(server ->
                            client.admits(cluster.node(server).topology().generation()));
        }
    }

    private void recover(List<String> named) {
        Minorities.recoverAsEarlierRelease(cluster, named, "hash at " + cluster.sim.nowNanos());
    }

    private void recoverFrom(String survivor) {
        lost = cluster.running();
        lost.forEach(server -> cluster.machine(server).losePower());
        cluster.start(survivor);
        cluster.runSeconds(60);
        recover(lost);
    }

    private void writeWhileTheSurvivorIsAway(String survivor) {
        writeWhileTheSurvivorIsAway(survivor, () -> {});
    }

    private void writeWhileTheSurvivorIsAway(String survivor, Runnable onceItIsBack) {
        cluster.machine(survivor).crash();
        lost.forEach(cluster::start);
        writeIfPossible(lost.getFirst());
        cluster.start(survivor);
        cluster.runSeconds(60);
        onceItIsBack.run();

        assertThat(cluster.listAll())
                .extracting(Registered::sensor)
                .filteredOn(one -> one.id().equals("late"))
                .containsExactlyElementsOf(sensors.subList(120, sensors.size()));
    }

    private void writeIfPossible(String server) {
        cluster.runSeconds(20);
        Sensor late = TestCluster.sensor("late", new Random(3));
        if (cluster.await(
                writer.at(cluster.node(server), node -> node.registry().put(late))
                        .handle((_, failure) -> failure == null))) {
            sensors.add(late);
        }
    }

    private void recoverFromALaggingServer(boolean missesASplit) {
        cluster.settle();
        cluster.machine("s2").crash();
        cluster.runSeconds(12);
        if (missesASplit) {
            cluster.await(cluster.admin().splitBusiest(1));
            cluster.runSeconds(15);
        }
        LOST.forEach(server -> cluster.machine(server).losePower());
        cluster.start("s2");
        cluster.runSeconds(15);
        recover(LOST);
        cluster.runSeconds(30);
        assertListsEachOnce("s2");
    }

    private void register(String prefix, int count) {
        Random random = new Random(9);
        List<Sensor> more = IntStream.range(0, count)
                .mapToObj(n -> TestCluster.sensor(prefix + n, random))
                .toList();
        assertThat(cluster.await(cluster.registry().putAll(more)).refused()).isEmpty();
        sensors.addAll(more);
        cluster.runSeconds(30);
        assertListsEachOnce("s2");
    }

    private void assertListsEachOnce(String server) {
        Answer answer = cluster.search(server, TestCluster.everything());
        List<String> ids = TestCluster.ids(answer);
        long absent = sensors.stream().filter(one -> !ids.contains(one.id())).count();
        long repeats = ids.size() - ids.stream().distinct().count();
        assertThat(List.of(answer.complete(), absent, repeats))
                .as("on %s: complete, sensors absent, and sensors repeated", server)
                .isEqualTo(List.of(true, 0L, 0L));
    }
}
