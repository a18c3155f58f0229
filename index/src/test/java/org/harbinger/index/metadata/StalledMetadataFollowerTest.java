package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that follows the metadata is held up in part. Its other loops run. */
class StalledMetadataFollowerTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private String leader;
    private String follower;

    @BeforeEach
    void giveOutAKey() {
        GroupStatus metadata = cluster.settle().groups().getFirst();
        cluster.await(cluster.admin().putKey(new ApiKey("app", "hash of app", 5)));
        cluster.runSeconds(1);
        leader = metadata.leader();
        follower = metadata.members().stream()
                .filter(one -> !one.equals(leader))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void shouldTakeARevokedKeyForUnderASecondWhileALoopIsStalled() {
        cluster.machine(follower).stallLastLoop(Duration.ofSeconds(4));

        assertRevokedWithinASecond();
    }

    @Test
    void shouldTakeARevokedKeyForUnderASecondWhileItsDiskHangs() {
        cluster.machine(follower).disk().setHung(true);

        assertRevokedWithinASecond();
    }

    @Test
    @KnownBug(
            value = "it looks like a cluster with no majority: journal/bugs/cut-off-server-takes-revoked-key.md",
            failsWith = "after 1000 ms")
    void shouldNotTakeARevokedKeyWhileItIsCutOff() {
        cluster.sim.network().isolate(cluster.machine(follower));

        assertRevokedWithinASecond();
    }

    @Test
    void shouldGoOnTakingKeysWhileTheMapHasNoMajority() {
        List.of("s0", "s1", "s2").stream()
                .filter(server -> !server.equals(follower))
                .forEach(server -> cluster.machine(server).losePower());

        for (int look = 0; look < 600; look++) {
            cluster.sim.runFor(Duration.ofMillis(100));
            assertThat(takesKey()).isTrue();
        }
    }

    /** The loops run behind queries and other programs, so a busy machine can starve them while nothing is wrong. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void shouldGoOnTakingKeysThroughAStallInWhichTheMapDoesNotChange(int servers) {
        TestCluster busy = TestCluster.withThreeCopies(2, servers);
        busy.settle();
        assertKeysAreTakenThroughStalls(busy);
    }

    @Test
    void shouldGoOnTakingKeysThroughSuchAStallAmongFiveVoters() {
        TestCluster busy = new TestCluster(2, 5);
        busy.settle();
        // A read among five voters needs two connections, and a real server has none on the loop that stalls.
        for (String server : busy.running()) {
            busy.machine(server).crash();
            busy.start(server);
            busy.machine(server).keepConnectionsOnFirstLoop();
            busy.settle();
        }
        assertThat(busy.node().topology().groups()).allMatch(group -> group.getMembersCount() == 5);
        assertKeysAreTakenThroughStalls(busy);
    }

    private static void assertKeysAreTakenThroughStalls(TestCluster busy) {
        busy.runSeconds(10);
        for (String server : busy.running()) {
            busy.machine(server).stallLastLoop(Duration.ofMillis(1_200));

            for (int look = 0; look < 500; look++) {
                busy.sim.runFor(Duration.ofMillis(10));
                assertThat(busy.node(server).isMetadataStalled())
                        .as("%s after %d ms", server, 10 * look)
                        .isFalse();
            }
        }
    }

    /** After a restart of all, the loops are busy loading replicas, and the metadata has no leader to confirm anything. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void shouldGoOnTakingKeysWhileEveryServerIsBusyStarting(int servers) {
        TestCluster cold = new TestCluster(2, servers);
        cold.settle();
        cold.runSeconds(2);
        List<String> all = cold.running();
        all.forEach(server -> cold.machine(server).losePower());
        all.forEach(cold::start);
        all.forEach(server -> cold.machine(server).keepConnectionsOnFirstLoop());
        cold.sim.runUntil(
                () -> all.stream()
                        .noneMatch(server -> cold.node(server).groups().stream()
                                .noneMatch(group -> group.id() == Topology.METADATA_GROUP)),
                Duration.ofSeconds(5));
        all.forEach(server -> cold.machine(server).stallLastLoop(Duration.ofSeconds(10)));

        for (int look = 0; look < 800; look++) {
            cold.sim.runFor(Duration.ofMillis(10));
            assertThat(all)
                    .as("after %d ms", 10 * look)
                    .noneMatch(server -> cold.node(server).isMetadataStalled());
        }
    }

    /** It may lead the metadata, follow it, or have no replica of it. */
    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1", "s2", "s3", "s4"})
    void shouldNotLetTheMapsConfirmationHideARevocation(String stalled) {
        assertRevocationIsNotHidden(TestCluster.withThreeCopies(2, 5), stalled);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1", "s2", "s3", "s4"})
    void shouldNotLetTheMapsConfirmationHideARevocationAmongFiveVoters(String stalled) {
        assertRevocationIsNotHidden(new TestCluster(2, 5), stalled);
    }

    private static void assertRevocationIsNotHidden(TestCluster busy, String stalled) {
        busy.settle();
        busy.await(busy.admin().putKey(new ApiKey("app", "hash of app", 5)));
        busy.machine(stalled).stallLastLoop(Duration.ofSeconds(8));
        busy.runSeconds(1);

        busy.await(busy.node(stalled.equals("s0") ? "s1" : "s0").admin().deleteKey("app"));
        busy.runSeconds(1);

        IndexNode node = busy.node(stalled);
        for (int look = 0; look < 1_000; look++) {
            assertThat(node.isMetadataStalled() || node.topology().key("app") == null)
                    .as("after %d ms", 1_000 + 10 * look)
                    .isTrue();
            busy.sim.runFor(Duration.ofMillis(10));
        }
    }

    private void assertRevokedWithinASecond() {
        cluster.await(cluster.node(leader).admin().deleteKey("app"));
        cluster.runSeconds(1);

        for (int look = 0; look < 5_000; look++) {
            assertThat(takesKey()).as("after %d ms", 1_000 + look).isFalse();
            cluster.sim.runFor(Duration.ofMillis(1));
        }
        assertThat(cluster.node(follower).isMetadataStalled()).isFalse();
    }

    private boolean takesKey() {
        IndexNode node = cluster.node(follower);
        return !node.isMetadataStalled() && node.topology().key("app") != null;
    }
}
