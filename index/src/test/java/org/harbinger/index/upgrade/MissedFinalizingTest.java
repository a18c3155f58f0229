package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.Group;
import org.harbinger.index.Minorities;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from a server that was away when the cluster began to name its history. */
class MissedFinalizingTest {
    private static final int BEFORE = ClusterVersion.SAFER_RULES.number() - 1;

    /** It stands in for 0.4.0, which could run beside 0.3.0, and whose folders may show that. */
    private static final VersionRange NEXT = new VersionRange(BEFORE, ClusterVersion.SPOKEN.newest());

    private final Site site = new Site(1, 3, new VersionRange(BEFORE, BEFORE));
    private final List<Box> others = List.copyOf(site.boxes.subList(0, 2));
    private final Box away = site.boxes.getLast();

    @BeforeEach
    void upgradeAndLoseOneServer() {
        for (Box box : site.boxes) {
            box.speaks = NEXT;
            start(box);
        }
        away.machine.losePower();
        site.runSeconds(40);
    }

    private void finalizeUpgrade() {
        site.await(others.getFirst().node.upgrade().finalizeUpgrade());
        site.runSeconds(5);
    }

    @Test
    void shouldWriteTheLostServersOff() {
        finalizeUpgrade();
        others.forEach(box -> box.machine.pause());
        recover();
        away.register(5);
        site.runSeconds(5);

        others.forEach(this::start);
        site.runSeconds(60);

        assertThat(site.saved).hasSize(105);
        assertWhole(site.boxes);
        assertThat(away.status().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDiscardNothingIfTheTokenHasBeenReplacedSince(boolean finalizesFirst) {
        if (finalizesFirst) {
            finalizeUpgrade();
        }
        site.await(others.getFirst().node.admin().setOperatorTokenHash("real"));
        finalizeUpgrade();
        others.getFirst().register(5);
        site.runSeconds(5);
        others.forEach(box -> box.machine.pause());
        recover();

        others.forEach(box -> box.machine.resume());
        site.runSeconds(30);

        assertThat(others.getFirst().status().problems().getFirst().what()).contains("two histories");
        away.machine.losePower();
        site.runSeconds(30);
        site.await(others.getFirst().node.admin().forceRecovery(List.of()));
        site.runSeconds(10);
        assertThat(site.saved).hasSize(105);
        assertWhole(others);
    }

    @Test
    void shouldWriteThemOffAfterTheSurvivorHasFinalizedTooAndBeenReplaced() {
        finalizeUpgrade();
        others.forEach(box -> box.machine.pause());
        recover();
        List<Box> added = Stream.of("s3", "s4", "s5").map(site::add).toList();
        added.forEach(this::start);
        site.runSeconds(60);
        site.await(away.node.upgrade().finalizeUpgrade());
        away.register(5);
        site.runSeconds(10);
        away.machine.losePower();
        site.runSeconds(40);

        others.forEach(box -> box.machine.resume());
        site.runSeconds(60);

        assertThat(site.saved).hasSize(105);
        assertWhole(added);
        assertWhole(others);
    }

    @Test
    void shouldWinOverANewServerThatJoinedALostOneFirst() {
        finalizeUpgrade();
        others.forEach(box -> box.machine.losePower());
        recover();
        away.register(5);
        site.runSeconds(5);
        away.machine.pause();
        start(others.getFirst());
        Box added = site.add("s3");
        start(added);

        away.machine.resume();
        site.runSeconds(60);

        assertThat(site.saved).hasSize(105);
        assertWhole(List.of(away, added, others.getFirst()));
    }

    @Test
    void shouldServeOnBesideARecoveryWithAReplacedToken() {
        site.await(others.getFirst().node.admin().setOperatorTokenHash("real"));
        finalizeUpgrade();
        others.getFirst().register(5);
        site.runSeconds(5);
        site.sim.network().isolate(away.machine);
        recover();

        site.sim.network().heal();
        site.runSeconds(30);

        assertThat(site.saved).hasSize(105);
        assertWhole(others);
        assertThat(away.node.groups()).noneMatch(Group::isLeading);
    }

    @Test
    void shouldWriteThemOffIfTheSurvivorDiedWithTheVersionAndBeforeTheFork() {
        start(away);
        site.runSeconds(60);
        var _ = others.getFirst().node.upgrade().finalizeUpgrade();
        site.sim.runUntil(() -> away.node.versions().has(ClusterVersion.SAFER_RULES), Duration.ofSeconds(10));
        away.machine.crash();
        assertThat(away.node.topology().cluster().getHistory()).isEmpty();
        site.runSeconds(40);
        others.forEach(box -> box.machine.pause());
        recover();
        assertThat(away.node.versions().has(ClusterVersion.SAFER_RULES)).isTrue();
        away.register(5);
        site.runSeconds(5);

        others.forEach(this::start);
        site.runSeconds(60);

        assertThat(site.saved).hasSize(105);
        assertWhole(site.boxes);
        assertThat(away.status().problems()).isEmpty();
    }

    @Test
    void shouldLeaveItsDataToAServerThatWasNotNamedAsLost() {
        Box unnamed = site.add("s3");
        start(unnamed);
        site.runSeconds(60);
        finalizeUpgrade();
        int replicas = unnamed.node.groups().size();
        assertThat(replicas).isPositive();
        Stream.concat(others.stream(), Stream.of(unnamed)).forEach(box -> box.machine.losePower());
        recover();

        start(unnamed);
        site.runSeconds(60);

        assertThat(unnamed.node.topology().operatorTokenHash()).isEqualTo("hash");
        assertThat(unnamed.node.groups()).hasSize(replicas);
        assertThat(unnamed.search().complete()).isFalse();
        assertWhole(List.of(away));
    }

    @Test
    @KnownBug(
            value =
                    "0.3.0 keeps no record of what its recovery rested on: journal/bugs/recovery-after-missed-finalize.md",
            failsWith = "^.s0. Expecting value to be true")
    void shouldWriteThemOffAfterARecoveryByTheEarlierRelease() {
        finalizeUpgrade();
        others.forEach(box -> box.machine.pause());
        away.speaks = new VersionRange(BEFORE, BEFORE);
        recover();
        away.speaks = NEXT;
        start(away);

        others.forEach(this::start);
        site.runSeconds(60);

        assertWhole(site.boxes);
    }

    /** Release 0.3.0 drops the record from that file too, whenever it writes it. */
    @Test
    void shouldWriteThemOffThoughTheSurvivorHasLostItsServerFileAndItsLogHasMovedOn() throws IOException {
        finalizeUpgrade();
        others.forEach(box -> box.machine.pause());
        recover();
        site.runSeconds(5);
        List<String> before = snapshotsOfMetadata();
        for (int turn = 0; before.containsAll(snapshotsOfMetadata()); turn++) {
            assertThat(turn).isLessThan(100);
            int readsPerSecond = turn + 1;
            site.await(away.node
                    .admin()
                    .putGateways(IntStream.range(0, 2_000)
                            .mapToObj(n ->
                                    new Gateway("gateway-%040d".formatted(n), "g" + n + ":1", readsPerSecond, true))
                            .toList()));
        }
        site.runSeconds(5);
        away.machine.crash();
        away.machine.boot().disk().delete("server");
        start(away);

        others.forEach(this::start);
        site.runSeconds(60);

        assertThat(others)
                .allMatch(box -> box.node.topology().operatorTokenHash().equals("recovered"));
    }

    private List<String> snapshotsOfMetadata() throws IOException {
        return away.host.disk().list().stream()
                .filter(file -> file.startsWith("snapshot-1-"))
                .toList();
    }

    private void recover() {
        start(away);
        Minorities.recoverAsEarlierRelease(site.sim, away.node, List.of("s0", "s1"), "recovered");
    }

    private void start(Box box) {
        box.speaks = box.speaks.equals(ClusterVersion.SPOKEN) ? NEXT : box.speaks;
        box.start(Site.seedsOf(site.boxes));
        site.runSeconds(10);
    }

    private void assertWhole(List<Box> boxes) {
        for (Box box : boxes) {
            assertThat(box.search().complete()).as(box.name).isTrue();
            assertThat(TestCluster.ids(box.search())).containsExactlyInAnyOrderElementsOf(site.saved);
        }
    }
}
