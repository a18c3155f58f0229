package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server runs on, and its disk takes no more. */
@Tag("fast")
class StoppedDiskTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(3);

    @ParameterizedTest
    @ValueSource(strings = {"full", "failing", "hung"})
    void aRestartDoesNotWaitForADiskThatStoppedTooLatelyToBeDropped(String how) {
        cluster.create(GROUP, "a", "b", "c");
        stop(cluster.machine("c").disk(), how);
        cluster.write("a", GROUP, 7);
        cluster.crash("a");
        cluster.boot("a");

        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void itIsDroppedAndTakenBackOnlyOnceItStoresAgain() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.machine("c").disk().setFull(true);
        cluster.write("a", GROUP, 7);
        cluster.runUntil(() -> cluster.replica("a", GROUP).status().voters().size() == 2);
        cluster.on("a").place(GROUP, cluster.names, cluster.names, Duration.ofSeconds(10));
        assertThat(cluster.simulation.runUntil(
                        () -> !cluster.replica("a", GROUP).status().learners().isEmpty(), Duration.ofSeconds(10)))
                .isFalse();

        cluster.machine("c").disk().setFull(false);
        cluster.place("a", GROUP, "a", "b", "c");
        assertThat(cluster.read("c", GROUP)).isEqualTo(7);
    }

    @Test
    void readsGoOnAndNobodyIsDroppedWhenMostDisksAreFull() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        List.of("b", "c").forEach(name -> cluster.machine(name).disk().setFull(true));
        cluster.replica("a", GROUP).propose(Register.write(8, 0));
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
        assertThat(cluster.replica("a", GROUP).status().voters()).hasSize(3);
    }

    @Test
    void eachServerKnowsWhetherItsDiskIsTheOnlyFullOne() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.names.forEach(name -> cluster.machine(name).disk().setFull(true));
        cluster.replica("a", GROUP).propose(Register.write(8, 0));
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.names)
                .map(cluster::on)
                .allMatch(Replicas::isDiskFull)
                .noneMatch(Replicas::hasOnlyBadDisk);

        List.of("a", "b").forEach(name -> cluster.machine(name).disk().setFull(false));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.on("c").isDiskFull()).isTrue();
        assertThat(cluster.on("c").hasOnlyBadDisk()).isTrue();
    }

    @Test
    void noneOfTheDisksThatAllRefuseSnapshotsIsTheOnlyBadOne() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.names.forEach(name -> cluster.machine(name).disk().setFullFor("snapshot-"));
        for (int value = 1; value <= 100; value++) {
            cluster.write("a", GROUP, value);
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.names)
                .map(cluster::on)
                .allMatch(Replicas::isDiskFull)
                .noneMatch(Replicas::hasOnlyBadDisk);
    }

    @Test
    void aLeaderWhoseDiskHasRoomOnlyForTheLogHandsOver() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.machine("a").disk().setFullFor("snapshot-");
        for (int value = 1; value <= 13_000; value++) {
            cluster.write("b", GROUP, value);
        }

        assertThat(cluster.on("a").isDiskFull()).isTrue();
        assertThat(cluster.read("b", GROUP)).isEqualTo(13_000);
    }

    @Test
    void aLeaderThatCannotWriteTheSnapshotForANewcomerHandsOver() {
        cluster.create(GROUP, "a", "b");
        String leader = cluster.leader(GROUP).orElseThrow();
        cluster.machine(leader).disk().setFullFor("snapshot-");
        for (int value = 1; value <= 1_000; value++) {
            cluster.write("b", GROUP, value);
        }

        cluster.place("b", GROUP, "a", "b", "c");

        assertThat(cluster.read("c", GROUP)).isEqualTo(1_000);
    }

    @Test
    void aVoterThatCannotStoreTheSnapshotItNeedsIsDropped() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.machine("c").disk().setFullFor("snapshot-");
        cluster.crash("c");
        cluster.machine("c").disk().wipe();
        for (int value = 1; value <= 1_000; value++) {
            cluster.write("a", GROUP, value);
        }
        assertThat(cluster.replica("a", GROUP).status().voters()).hasSize(3);
        cluster.boot("c");

        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.replica("a", GROUP).status().voters()).containsExactlyInAnyOrder("a", "b");
    }

    private static void stop(SimDisk disk, String how) {
        disk.setFull(how.equals("full"));
        disk.setFailingSyncs(how.equals("failing"));
        disk.slow(how.equals("hung") ? Duration.ofDays(30) : SimDisk.USUAL_SYNC);
    }
}
