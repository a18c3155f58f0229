package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.util.List;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.api.VersionRange;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.Site;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.sim.SimDisk;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The folders of three real servers of each release. Those of 0.1.0 knew no ids. Never change these samples; add one for each new
 * release with {@code make-sample}.
 */
@ParameterizedClass
@CsvSource({
    "47b4fe5, 21400, false",
    "aa481e6, 21400, false",
    "a22198db, 19400, true",
    "6146ec24, 21400, true",
    "3c08a826, 21400, true",
    "a77d042a, 21400, true"
})
class ReleasedClusterTest {
    @Parameter(0)
    String release;

    /** As given to {@code make-sample}. */
    @Parameter(1)
    int port;

    @Parameter(2)
    boolean hasIds;

    private final Site site = new Site(new Simulation(1, ReleasedFolders.AFTER_THE_SAMPLES_MILLIS));

    @Test
    void shouldAgreeOnOneClusterWithNoStepByTheOperator() throws IOException {
        List<Site.Box> boxes = unpack();
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        assertWhole(boxes);

        boxes.getFirst().machine.crash();
        boxes.getFirst().machine.disk().wipe();
        boxes.getFirst().start(Site.seedsOf(boxes));
        site.add("s4").start(Site.seedsOf(boxes));
        site.runSeconds(60);
        site.boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);

        assertWhole(site.boxes);
    }

    @Test
    void shouldLeaveTheFolderOfASkippedReleaseAloneWithoutTheOperatorsWord() throws IOException {
        assumeFalse(List.of("3c08a826", "a77d042a").contains(release), "this release speaks its version");
        List<Site.Box> boxes = unpack();
        Site.Box first = boxes.getFirst();
        first.allStopped = false;

        for (int starts = 0; starts < 2; starts++) {
            assertThatThrownBy(() -> first.start(Site.seedsOf(boxes)))
                    .hasMessageContainingAll("too new", "one release at a time", "--all-stopped");
            site.runSeconds(2);
        }

        first.allStopped = true;
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        boxes.forEach(box -> box.machine.losePower());
        boxes.forEach(box -> box.allStopped = false);
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        assertWhole(boxes);
        assertThat(boxes).allMatch(box -> box.node.versions().inUse() == ClusterVersion.SPOKEN.oldest());
        site.await(first.node.registry().push(List.of(PushedReading.of("d2", 3, site.sim.nowMillis())), ""));
        assertThat(site.await(first.node.registry().get("d2")).reading().value())
                .isEqualTo(3);
    }

    @Test
    void shouldPresumeAMoveOnlyUpToTheFinalizationAndOnlyIfMovesWentUnrecorded() throws IOException {
        assumeFalse(release.equals("a77d042a"), "0.4.0 cannot open its folders");
        List<Site.Box> boxes = unpack();
        // They stand in for 0.4.0, which went on with a folder's own version until the upgrade was finalized.
        boxes.forEach(box -> box.speaks = new VersionRange(7, 9));
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        IndexNode node = boxes.getFirst().node;
        for (String id : List.of("before", "after")) {
            for (String name : List.of("", "Quay")) {
                site.await(node.registry().put(new Sensor(id, "air-monitor", "north", 51.5, -0.1, name, 0, 30, false)));
            }
        }
        site.runSeconds(20);
        long beforeMillis = site.sim.nowMillis() - 1_000;
        site.await(node.upgrade().finalizeUpgrade());
        site.runSeconds(30);
        long afterMillis = site.sim.nowMillis() - 20_000;
        site.await(node.registry().put(Sensor.of("other", "air-monitor", "north", 51.5, -0.1)));
        site.runSeconds(5);

        site.await(node.registry()
                .push(
                        List.of(PushedReading.of("before", 3, beforeMillis), PushedReading.of("after", 3, afterMillis)),
                        ""));

        assertThat(site.await(node.registry().get("after")).reading()).isNotNull();
        assertThat(site.await(node.registry().get("before")).reading() != null).isEqualTo(hasIds);
    }

    @Test
    void shouldGrowToFiveCopiesAndThenOutliveTwoOfItsFirstServers() throws IOException {
        List<Site.Box> boxes = unpack();
        List<Site.Box> added = List.of(site.add("s4"), site.add("s5"));
        site.boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(60);
        assertWhole(site.boxes);
        assertThat(added.getFirst().status().groups()).allMatch(group -> group.copies() == 5);

        boxes.subList(0, 2).forEach(box -> box.machine.losePower());
        site.runSeconds(2);

        for (Site.Box box : added) {
            assertThat(box.search().complete()).isTrue();
            assertThat(TestCluster.ids(box.search())).hasSize(20);
        }
    }

    @Test
    void shouldTakeInADamagedFolderAndAMovedOneAtTheUpgrade() throws IOException {
        List<Site.Box> boxes = unpack();
        boxes.get(1).machine.disk().makeUnreadable("server");
        boxes.get(2).address = "elsewhere:1";

        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);

        assertWhole(boxes);
    }

    @Test
    void shouldKeepAReleasedFolderOutOfANewCluster() throws IOException {
        List<Site.Box> boxes = unpack();
        List<Site.Box> emptied = boxes.subList(0, 2);
        emptied.forEach(box -> box.machine.disk().wipe());
        emptied.forEach(box -> box.start(Site.seedsOf(emptied)));
        site.await(boxes.getFirst().node.createCluster(Founding.withDefaults("hash")));

        boxes.getLast().start(Site.seedsOf(boxes));
        site.runSeconds(60);

        assertThat(boxes.getFirst().status().problems()).isEmpty();
        assertThat(boxes.getFirst().node.topology().serverNames()).containsExactly("s1", "s2");
        assertThat(boxes.getLast().node.topology().gateway("north")).isNotNull();
    }

    @Test
    void shouldKeepAReleasedFolderOfARemovedServerOutUntilItIsEmptied() throws IOException {
        List<Site.Box> boxes = unpack();
        Site.Box removed = boxes.getLast();
        SimDisk.Image released = removed.machine.disk().copy();
        site.add("s4");
        site.boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        removed.machine.crash();
        site.runSeconds(90);
        IndexNode other = boxes.getFirst().node;
        site.await(other.admin().removeServer(removed.name));
        removed.machine.disk().restore(released);

        for (int starts = 0; starts < 2; starts++) {
            removed.start(Site.seedsOf(boxes));
            site.runSeconds(40);
            assertThat(other.topology().serverNames()).containsExactly("s1", "s2", "s4");
        }

        removed.machine.crash();
        removed.machine.disk().wipe();
        removed.start(Site.seedsOf(boxes));
        site.runSeconds(40);
        assertWhole(site.boxes);
    }

    /** A recovery in 0.1.0 turned the metadata back, and left the groups that it forgot on the lost servers. */
    @Test
    void shouldGiveANewGroupNoIdThatAForgottenOneMayHave() throws IOException {
        List<Site.Box> boxes = unpack();
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        IndexNode node = boxes.getFirst().node;
        long highest = node.topology().groups().stream()
                .mapToLong(GroupEntry::getId)
                .max()
                .orElseThrow();

        site.await(node.admin().putKind(new Kind("new-kind", "", Family.COUNT, 0, 10)));

        assertThat(node.topology().shardAt("new-kind", 0).group()).isGreaterThan(highest + (hasIds ? 0 : 100_000));
        site.runSeconds(20);
        assertWhole(boxes);
    }

    private void assertWhole(List<Site.Box> boxes) {
        for (Site.Box box : boxes) {
            assertThat(box.status().problems()).isEmpty();
            assertThat(box.search().complete()).isTrue();
            assertThat(TestCluster.ids(box.search())).hasSize(20);
            assertThat(box.node.topology().clusterId() == 1).isNotEqualTo(hasIds);
            assertThat(box.node.topology().servers())
                    .extracting(Server::folder)
                    .hasSameSizeAs(boxes)
                    .doesNotContain(0L)
                    .doesNotHaveDuplicates();
        }
    }

    private List<Site.Box> unpack() throws IOException {
        return ReleasedFolders.unpack(site, release, port);
    }
}
