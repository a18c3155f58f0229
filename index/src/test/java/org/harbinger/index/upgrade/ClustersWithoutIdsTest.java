package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.harbinger.cluster.Group;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;

/** Two clusters from before there were ids have one set of credentials, and the same names. A server gets the other cluster's folder. */
class ClustersWithoutIdsTest {
    private static final int PORT = 21_400;

    private final Site site = new Site(new Simulation(1, ReleasedFolders.AFTER_THE_SAMPLES_MILLIS));

    @Test
    void shouldKeepOutAFolderOfTheOtherOnceBothHaveBeenUpgraded() throws IOException {
        List<Box> other = ReleasedFolders.unpack(site, "47b4fe5", PORT);
        upgrade(other);
        other.forEach(box -> box.machine.losePower());

        assertKeptOut(other.getLast());
    }

    @Test
    @KnownBug(
            value = "nothing in such a folder names its cluster: journal/bugs/clusters-without-ids.md",
            failsWith = "this element did: .*Replica@")
    void shouldKeepOutAFolderOfTheOtherThatWasNeverUpgraded() throws IOException {
        assertKeptOut(ReleasedFolders.unpack(site, "47b4fe5", PORT).getLast());
    }

    private void assertKeptOut(Box stranger) throws IOException {
        List<Box> own = ReleasedFolders.unpack(site, "aa481e6", PORT);
        upgrade(own);
        own.getLast().machine.losePower();

        stranger.start(Site.seedsOf(own));
        site.runSeconds(60);

        assertThat(stranger.node.groups()).isNotEmpty().noneMatch(Group::isSound);
        assertThat(stranger.search().complete()).isFalse();
    }

    private void upgrade(List<Box> boxes) {
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        site.await(boxes.getFirst().node.upgrade().finalizeUpgrade());
        site.runSeconds(10);
    }
}
