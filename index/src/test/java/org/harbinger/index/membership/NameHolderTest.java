package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.harbinger.index.Site;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways, other than those of {@link NamesakeTest}, in which a name passes from one process to another. */
class NameHolderTest {
    @Test
    void shouldMakeACopyOfARunningServersFolderWait() {
        Site site = new Site(1, 3);
        Site.Box original = site.boxes.get(2);
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        Site.Box copy = site.add("s2");
        copy.machine.disk().restore(original.machine.disk().copy());

        copy.start(seeds);
        site.runSeconds(90);

        assertHolds(site, original);
        assertThat(copy.node.isCutOff()).isTrue();
        assertThat(copy.status().problems())
                .extracting(Problem::action)
                .noneMatch(action -> action.contains("recover"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldLoseNothingWhenAServerThatWasOnlyCutOffIsReplacedAndLaterTakesOverAgain(long seed) {
        Site site = new Site(seed, 3);
        Site.Box old = site.boxes.get(2);
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        site.sim.network().isolate(old.machine);
        Site.Box replacement = site.add("s2").start(seeds);
        writeFor(site, 60);
        site.sim.network().heal();
        writeFor(site, 40);
        assertHolds(site, replacement);

        replacement.machine.losePower();
        writeFor(site, 60);

        assertHolds(site, old);
    }

    @Test
    void shouldTakeBackAFolderFromBeforeAWipe() {
        Site site = new Site(1, 3);
        Site.Box box = site.boxes.get(2);
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        SimDisk.Image first = box.machine.disk().copy();
        box.machine.crash();
        box.machine.disk().wipe();
        box.start(seeds);
        writeFor(site, 10);

        site.boxes.forEach(each -> each.machine.losePower());
        box.machine.disk().restore(first);
        site.boxes.forEach(each -> each.start(seeds));
        site.runSeconds(10);

        assertHolds(site, box);
    }

    @Test
    void shouldKeepAServerThatWasRemovedUndrainedOutUntilItsFolderIsEmptied() {
        Site site = new Site(1, 4);
        Site.Box s0 = site.boxes.getFirst();
        Site.Box retired = site.boxes.getLast();
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        retired.machine.crash();
        site.runSeconds(90);
        site.await(s0.node.admin().removeServer("s3"));

        for (int start = 0; start < 2; start++) {
            retired.start(seeds);
            site.runSeconds(15);
            assertThat(s0.node.topology().serverNames()).isEqualTo(List.of("s0", "s1", "s2"));
        }
        retired.machine.crash();
        retired.machine.disk().wipe();
        retired.address = "elsewhere:1";
        retired.start(seeds);
        site.runSeconds(90);

        assertHolds(site, retired);
    }

    private static void writeFor(Site site, int seconds) {
        for (int second = 0; second < seconds; second += 2) {
            site.boxes.stream().filter(box -> box.machine.isUp()).forEach(box -> box.register(1));
            site.runSeconds(2);
        }
        site.runSeconds(40);
    }

    private static void assertHolds(Site site, Site.Box holder) {
        Site.Box s0 = site.boxes.getFirst();
        assertThat(s0.node.topology().requireServer(holder.name).address()).isEqualTo(holder.address);
        assertThat(s0.status().problems()).isEmpty();
        for (Site.Box box : List.of(s0, holder)) {
            assertThat(box.search().complete()).isTrue();
            assertThat(TestCluster.ids(box.search())).containsAll(site.saved);
        }
    }
}
