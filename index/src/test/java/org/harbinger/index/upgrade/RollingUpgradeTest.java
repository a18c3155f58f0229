package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;
import org.harbinger.index.Founding;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.ServerStatus;
import org.harbinger.index.admin.Upgrade;
import org.harbinger.runtime.AppendFile;
import org.harbinger.sim.SimDisk;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;

/** A cluster of this release, and servers that speak the versions of the next two. */
class RollingUpgradeTest {
    private static final int OLD_VERSION = ClusterVersion.SPOKEN.newest();
    private static final int NEW_VERSION = OLD_VERSION + 1;
    private static final VersionRange OLD = ClusterVersion.SPOKEN;
    private static final VersionRange NEW = new VersionRange(OLD_VERSION, NEW_VERSION);
    private static final VersionRange NEWER = new VersionRange(NEW_VERSION, NEW_VERSION + 1);

    private final Site site = new Site(1, 4);
    private final Box first = site.boxes.getFirst();
    private final Box last = site.boxes.getLast();

    @Test
    void shouldKeepToTheOldVersionAndGoBackUntilItIsFinalized() {
        roll(NEW, site.boxes);
        assertThat(first.status().newestVersion()).isEqualTo(NEW_VERSION);
        assertWholeAt(OLD_VERSION);

        roll(OLD, site.boxes);
        assertWholeAt(OLD_VERSION);

        roll(NEW, site.boxes);
        assertThat(finalizeUpgrade()).isEqualTo(new Upgrade.Outcome(OLD_VERSION, NEW_VERSION, List.of()));
        assertWholeAt(NEW_VERSION);
        assertThat(finalizeUpgrade().previousVersion()).isEqualTo(NEW_VERSION);

        site.boxes.forEach(box -> box.machine.losePower());
        site.boxes.forEach(box -> start(box, NEW));
        site.runSeconds(20);
        assertWholeAt(NEW_VERSION);
    }

    @Test
    void shouldNotFinalizeBesideAnOldServerOrASilentOne() {
        roll(NEW, site.boxes.subList(0, 3));
        assertThat(first.status().servers())
                .extracting(ServerStatus::versions)
                .containsExactly(NEW.toString(), NEW.toString(), NEW.toString(), OLD.toString());

        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("upgrade them first: s3");
        assertThatThrownBy(() -> site.await(last.node.upgrade().finalizeUpgrade()))
                .hasMessageContaining("upgrade them first: s3");
        last.machine.crash();
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContainingAll("did not answer", "s3");

        roll(OLD, site.boxes.reversed());
        assertWholeAt(OLD_VERSION);
    }

    @Test
    void shouldKeepALoneServersVersionThoughItsFileIsLostAtOnce() throws IOException {
        Site lone = new Site(new Simulation(1, site.sim.nowMillis()));
        Box box = lone.add("s0").start(Map.of());
        lone.await(box.node.createCluster(Founding.withDefaults("hash")));
        box.speaks = NEW;
        box.start(Map.of());
        lone.runSeconds(20);
        lone.await(box.node.upgrade().finalizeUpgrade());

        box.machine.losePower();
        try (AppendFile file = box.machine.boot().disk().append("server")) {
            file.truncate(0);
            file.write(new byte[1_024]);
        }
        box.machine.crash();
        box.start(Map.of());

        assertThat(box.node.versions().inUse()).isEqualTo(NEW_VERSION);
    }

    @Test
    void shouldNotOpenAFinalizedFolderWithTheOldRelease() {
        roll(NEW, site.boxes);
        finalizeUpgrade();
        last.machine.losePower();

        assertThatThrownBy(() -> start(last, OLD))
                .hasMessageContainingAll("too old", "its data folder", "newer release");

        roll(NEW, List.of(last));
        assertWholeAt(NEW_VERSION);
    }

    @Test
    void shouldTellAServerThatWasDownAtTheFinalizationThatItIsTooOld() {
        roll(NEW, site.boxes);
        last.machine.crash();
        site.runSeconds(60);
        assertThat(finalizeUpgrade().down()).containsExactly("s3");

        start(last, OLD);
        assertThat(site.await(last.node.versions().mismatch())).contains("too old", "its cluster uses");
        site.runSeconds(20);
        assertThat(first.node.topology().isDown("s3")).isTrue();

        roll(NEW, List.of(last));
        site.runSeconds(60);
        assertWholeAt(NEW_VERSION);
    }

    @Test
    void shouldBringAnOldCopyOfAFolderAndAnEmptyOneToTheClustersVersion() {
        SimDisk.Image before = last.machine.disk().copy();
        roll(NEW, site.boxes);
        finalizeUpgrade();

        last.machine.crash();
        last.machine.disk().restore(before);
        roll(NEW, List.of(last, site.add("s4")));
        site.runSeconds(60);

        assertWholeAt(NEW_VERSION);
    }

    @Test
    void shouldTurnAwayAServerThatSkipsARelease() {
        Box added = start(site.add("s4"), NEWER);

        assertThat(site.await(added.node.versions().mismatch())).contains("too new", "one release at a time");
        assertThatThrownBy(() -> start(last, NEWER)).hasMessageContainingAll("too new", "its data folder");
        assertThat(first.node.topology().server("s4")).isNull();

        roll(NEW, List.of(last, added));
        site.runSeconds(60);
        assertWholeAt(OLD_VERSION);
    }

    @Test
    void shouldAgreeOnOneVersionWhereverAFinalizationIsCutShort() {
        roll(NEW, site.boxes);
        List<SimDisk.Image> disks =
                site.boxes.stream().map(box -> box.machine.disk().copy()).toList();
        int finalized = 0;
        int moments = 12;
        for (int moment = 0; moment < moments; moment++) {
            CompletableFuture<?> _ = first.node.upgrade().finalizeUpgrade();
            site.sim.runFor(Duration.ofNanos(moment * 1_000_000L));
            first.machine.losePower();
            start(first, NEW);
            site.runSeconds(10);

            int version = first.node.versions().inUse();
            assertWholeAt(version);
            finalized += version == NEW_VERSION ? 1 : 0;

            site.boxes.forEach(box -> box.machine.crash());
            site.boxes.forEach(box -> box.machine.disk().restore(disks.get(site.boxes.indexOf(box))));
            site.boxes.forEach(box -> start(box, NEW));
            site.runSeconds(20);
        }
        assertThat(finalized).isStrictlyBetween(0, moments);
    }

    /** Once one folder has the version, a mere restart would put it in use. So the command must not stop half way. */
    @Test
    void shouldFinalizeThoughOneDiskStalls() {
        roll(NEW, site.boxes);
        last.machine.disk().setHung(true);

        assertThat(finalizeUpgrade().version()).isEqualTo(NEW_VERSION);

        last.machine.disk().setHung(false);
        site.runSeconds(60);
        assertWholeAt(NEW_VERSION);
    }

    /** The lost servers finalized an upgrade that the survivor never heard of. Their history is given up, and that with it. */
    @Test
    void shouldTakeNoVersionFromServersThatARecoveryWroteOff() {
        Site three = new Site(2, 3);
        Box survivor = three.boxes.getLast();
        List<Box> lost = three.boxes.subList(0, 2);
        for (Box box : lost) {
            box.speaks = NEW;
            box.start(Site.seedsOf(three.boxes));
            three.runSeconds(10);
        }
        survivor.machine.crash();
        three.runSeconds(60);
        three.await(lost.getFirst().node.upgrade().finalizeUpgrade());
        lost.forEach(box -> box.machine.crash());
        survivor.start(Site.seedsOf(three.boxes));
        three.runSeconds(10);
        three.await(survivor.node.admin().forceRecoveryOfCopies(List.of("s0", "s1")));

        lost.forEach(box -> box.start(Site.seedsOf(three.boxes)));
        three.runSeconds(90);

        assertThat(survivor.node.versions().mismatch()).isNotDone();
        assertThat(survivor.status().problems()).isEmpty();
        assertThat(three.boxes).allMatch(box -> box.node.versions().inUse() == OLD_VERSION);
    }

    private Upgrade.Outcome finalizeUpgrade() {
        return site.await(first.node.upgrade().finalizeUpgrade());
    }

    private void roll(VersionRange release, List<Box> boxes) {
        for (Box box : boxes) {
            start(box, release);
            site.runSeconds(10);
            box.register(5);
            site.runSeconds(2);
        }
    }

    private Box start(Box box, VersionRange release) {
        box.speaks = release;
        return box.start(Site.seedsOf(site.boxes.subList(0, 3)));
    }

    private void assertWholeAt(int version) {
        for (Box box : site.boxes) {
            assertThat(box.node.versions().inUse()).as(box.name).isEqualTo(version);
            assertThat(box.status().clusterVersion()).isEqualTo(version);
            assertThat(box.search().complete()).isTrue();
            assertThat(TestCluster.ids(box.search())).containsExactlyInAnyOrderElementsOf(site.saved);
        }
    }
}
