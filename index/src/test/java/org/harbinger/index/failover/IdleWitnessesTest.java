package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.assertWaitsFor;
import static org.harbinger.index.MetadataWaits.powerCut;
import static org.harbinger.index.MetadataWaits.restart;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the metadata goes on after a restart without servers that are absent, and when it must not. */
class IdleWitnessesTest {
    private static final List<String> FIRST = List.of("s0", "s1", "s2");

    @Test
    void shouldNotWaitForRetiredServers() {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> sensors = cluster.register(100);
        retire(cluster, List.of("s3", "s4"));

        restart(cluster, FIRST, 20);

        cluster.assertHolds(sensors);
    }

    /** Their wall clocks say that the copies are new. */
    @Test
    void shouldNotTakeOldCopiesForRestartsWhenTheClocksAreBehind() {
        TestCluster cluster = new TestCluster(1, 6);
        Duration age = putCopiesBackAfterTheMapHasMoved(cluster);
        FIRST.forEach(server -> cluster.machine(server).clock().jump(age.negated()));

        powerCut(cluster, FIRST, 0);

        assertWaitsFor(cluster, "s3, s4, s5");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60})
    void shouldNotWaitForRetiredServersAfterAPowerCut(int seconds) {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> sensors = cluster.register(100);
        retire(cluster, List.of("s3", "s4"));

        powerCut(cluster, FIRST, seconds);

        cluster.assertHolds(sensors);
    }

    /** With one disk empty, one old copy would be enough to hide that the metadata has moved. */
    @Test
    void shouldStillWaitForThemIfAVoterHasLostItsDiskAndSaySo() {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> sensors = cluster.register(100);
        retire(cluster, List.of("s3", "s4"));
        FIRST.forEach(server -> cluster.machine(server).crash());
        cluster.machine("s2").disk().wipe();

        restart(cluster, FIRST, 0);

        assertWaitsFor(cluster, "s3, s4");
        cluster.start("s3");
        cluster.runSeconds(20);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldWaitForRetiredServersThatHaveHeldTheMapSince() {
        TestCluster cluster = new TestCluster(1, 6);
        putCopiesBackAfterTheMapHasMoved(cluster);

        powerCut(cluster, FIRST, 0);

        assertWaitsFor(cluster, "s3, s4, s5");
    }

    /** Gives the age of the copies. */
    private static Duration putCopiesBackAfterTheMapHasMoved(TestCluster cluster) {
        List<String> later = List.of("s3", "s4", "s5");
        retire(cluster, later);
        Map<String, SimDisk.Image> old = new HashMap<>();
        FIRST.forEach(server -> old.put(server, cluster.machine(server).disk().copy()));
        long copiedNanos = cluster.sim.nowNanos();
        for (String server : later) {
            cluster.start(server);
            cluster.await(cluster.admin().drain(server, false));
        }
        cluster.runSeconds(50);
        retire(cluster, FIRST);
        assertThat(cluster.node().topology().membersOf(Topology.METADATA_GROUP)).hasSameElementsAs(later);
        cluster.runSeconds(20);
        cluster.running().forEach(server -> cluster.machine(server).losePower());

        old.forEach((server, image) -> cluster.machine(server).disk().restore(image));
        return Duration.ofNanos(cluster.sim.nowNanos() - copiedNanos);
    }

    /** Such copies pass for folders that were only restarted. */
    @ParameterizedTest
    @ValueSource(ints = {10, 25, 60})
    void shouldNeverGoOnFromRecentCopiesBesideAMapThatHasMoved(int seconds) {
        TestCluster cluster = new TestCluster(1, 6);
        List<String> later = List.of("s3", "s4", "s5");
        retire(cluster, later);
        Map<String, SimDisk.Image> old = new HashMap<>();
        FIRST.forEach(server -> old.put(server, cluster.machine(server).disk().copy()));
        for (String server : later) {
            cluster.start(server);
            cluster.await(cluster.admin().drain(server, false));
        }
        FIRST.forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        cluster.runSeconds(seconds);
        List<String> holders = cluster.node().topology().membersOf(Topology.METADATA_GROUP);
        cluster.running().forEach(server -> cluster.machine(server).crash());

        old.forEach((server, image) -> cluster.machine(server).disk().restore(image));
        restart(cluster, FIRST, 0);

        assertThat(holders).hasSameElementsAs(later);
        assertWaitsFor(cluster, "s3, s4, s5");
    }

    @Test
    void shouldLetTwoVotersRestartTogetherWhileTheThirdIsDead() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(100);
        cluster.machine("s2").losePower();
        cluster.runSeconds(100);

        restart(cluster, List.of("s0", "s1"), 25);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldAskForTheThirdAfterAnOutageInWhichItMayHaveBeenRecovered() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(100);
        cluster.machine("s2").losePower();
        cluster.runSeconds(100);

        restart(cluster, List.of("s0", "s1"), 60);
        restart(cluster, List.of("s0", "s1"), 0);

        assertWaitsFor(cluster, "s2");
        cluster.await(cluster.admin().forceRecovery(List.of("s2")));
        cluster.runSeconds(20);
        cluster.assertHolds(sensors);
    }

    private static void retire(TestCluster cluster, List<String> servers) {
        servers.forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        cluster.runSeconds(5);
        cluster.settle();
        servers.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(5);
    }
}
