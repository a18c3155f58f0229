package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Minorities;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.runtime.Disk;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;

/** Lost servers start on their folders. The survivor has a new disk, and the servers that took their places are away. */
class WipedSurvivorTest {
    private static final List<String> LOST = List.of("s0", "s1");
    private static final List<String> SUCCESSORS = List.of("s3", "s4");
    private static final TokenHolder OPERATOR = new TokenHolder("new hash");

    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void shouldAcknowledgeNothingThatIsThenSetAside() {
        recoverAndStop();
        cluster.machine("s2").disk().wipe();

        assertKept(writeOnTheFirstThree());
    }

    @Test
    void shouldAcknowledgeNothingBesideASurvivorThatHasKeptOnlyItsName() throws IOException {
        recoverAndStop();
        Disk disk = cluster.machine("s2").boot().disk();
        for (String file : disk.list()) {
            if (!file.equals("server")) {
                disk.delete(file);
            }
        }
        cluster.machine("s2").crash();

        assertKept(writeOnTheFirstThree());
    }

    @Test
    void shouldGoBackToACopyFromBeforeTheRecoveryOnlyAtTheOperatorsWord() {
        SimDisk.Image before = recoverAndStop();
        cluster.machine("s2").disk().restore(before);
        List<String> first = List.of("s0", "s1", "s2");
        MetadataWaits.startAfter(cluster, first, 0);
        MetadataWaits.assertWaitsFor(cluster, "s2 has been part of a later generation");

        MetadataWaits.goOn(cluster);
        cluster.runSeconds(10);
        MetadataWaits.powerCut(cluster, first, 120);

        assertThat(cluster.listAll()).hasSize(20);
    }

    /** Those three machines are just what a power cut of the whole cluster leaves, so they serve. */
    @Test
    void shouldAcknowledgeNothingToTheNewTokenBesideASurvivorWhoseWholeMachineIsFromBeforeTheRecovery() {
        SimDisk.Image before = recoverAndStop();
        cluster.marks.remove("s2");
        cluster.machine("s2").disk().restore(before);

        assertOldClusterRefusesNewToken();
    }

    @Test
    void shouldAcknowledgeNothingToTheOldTokenBesideASurvivorOnACopyFromBeforeTheRecovery() {
        SimDisk.Image before = recoverAndStop();
        cluster.machine("s2").disk().restore(before);

        assertKept(writeOnTheFirstThree());
    }

    @Test
    void shouldNotWaitForSuchACopyBesideServersThatKnowOfTheRecovery() {
        SimDisk.Image before = recoverAndStop();
        List<String> all = List.of("s0", "s1", "s2", "s3", "s4");
        MetadataWaits.startAfter(cluster, all, 0);
        cluster.settle();
        all.forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s2").disk().restore(before);

        MetadataWaits.startAfter(cluster, all, 120);

        assertThat(cluster.listAll()).hasSize(20);
    }

    /** Gives the survivor's disk as it was when the others were lost. */
    private SimDisk.Image recoverAndStop() {
        SimDisk.Image before = loseTwo();
        Minorities.recoverAsEarlierRelease(cluster, LOST, OPERATOR.hash());
        goOnAndStop();
        return before;
    }

    private SimDisk.Image loseTwo() {
        cluster.register(20);
        cluster.settle();
        cluster.runSeconds(15);
        LOST.forEach(server -> cluster.machine(server).losePower());
        return cluster.machine("s2").disk().copy();
    }

    private void goOnAndStop() {
        SUCCESSORS.forEach(cluster::start);
        cluster.runSeconds(40);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
    }

    private boolean writeOnTheFirstThree() {
        List.of("s0", "s1", "s2").forEach(cluster::start);
        cluster.runSeconds(20);
        Sensor late = TestCluster.sensor("late", new Random(3));
        boolean acknowledged = cluster.await(cluster.registry().put(late).handle((_, failure) -> failure == null));
        SUCCESSORS.forEach(cluster::start);
        cluster.runSeconds(60);
        return acknowledged;
    }

    private void assertOldClusterRefusesNewToken() {
        List<String> first = List.of("s0", "s1", "s2");
        GenerationFence client = new GenerationFence();
        assertThat(client.admits(cluster.node("s3").topology().generation())).isTrue();
        first.forEach(cluster::start);
        cluster.runSeconds(20);
        assertThat(first)
                .noneMatch(
                        server -> client.admits(cluster.node(server).topology().generation()));
        Sensor late = TestCluster.sensor("late", new Random(3));
        for (String server : first) {
            assertThat(cluster.refusal(OPERATOR.at(
                                    cluster.node(server),
                                    node -> node.registry().put(late)))
                            .code())
                    .isEqualTo(Refusal.Code.UNAUTHORIZED);
        }

        SUCCESSORS.forEach(cluster::start);
        cluster.runSeconds(60);
        assertKept(false);
        cluster.await(OPERATOR.at(cluster.node("s0"), node -> node.registry().put(late)));
        assertKept(true);
    }

    private void assertKept(boolean acknowledged) {
        assertThat(cluster.await(cluster.node("s3").registry().getAll(List.of("late"), false)))
                .hasSize(acknowledged ? 1 : 0);
    }
}
