package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.Group;
import org.harbinger.index.Minorities;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** While one server of three is dead, the cluster moves to new servers. The dead one is then recovered, without the two that it knew. */
class StaleSurvivorTest {
    private static final int BEFORE = ClusterVersion.SAFER_RULES.number() - 1;

    /** It stands in for 0.4.0, which could run beside 0.3.0, and whose folders may show that. */
    private static final VersionRange NEXT = new VersionRange(BEFORE, ClusterVersion.SPOKEN.newest());

    @ParameterizedTest(name = "it missed finalizing: {0}; the new servers reboot: {1}")
    @CsvSource({"true,false", "true,true", "false,false", "false,true"})
    void shouldCostTheNewServersNothing(boolean missedFinalizing, boolean reboot) {
        Site site = new Site(1, 3, missedFinalizing ? new VersionRange(BEFORE, BEFORE) : ClusterVersion.SPOKEN);
        List<Box> first = List.copyOf(site.boxes);
        for (Box box : first) {
            box.speaks = NEXT;
            box.start(Site.seedsOf(first));
            site.runSeconds(10);
        }
        Box stale = first.getLast();
        stale.machine.losePower();
        site.runSeconds(40);
        List<Box> added = Stream.of("s3", "s4", "s5").map(site::add).toList();
        added.forEach(box -> box.speaks = NEXT);
        added.forEach(box -> box.start(Site.seedsOf(first)));
        site.runSeconds(60);
        Box real = added.getFirst();
        site.await(real.node.upgrade().finalizeUpgrade());
        for (Box box : first.subList(0, 2)) {
            site.await(real.node.admin().drain(box.name, true));
            site.runSeconds(60);
            box.machine.losePower();
            site.runSeconds(40);
            site.await(real.node.admin().removeServer(box.name));
        }
        real.register(5);
        site.runSeconds(10);
        assertThat(site.saved).hasSize(105);

        site.sim.network().isolate(stale.machine);
        stale.start(Site.seedsOf(first));
        site.runSeconds(10);
        Minorities.recoverAsEarlierRelease(site.sim, stale.node, List.of("s0", "s1"), "recovered");
        site.sim.network().heal();
        if (reboot) {
            added.forEach(box -> box.start(Site.seedsOf(added)));
        }
        site.runSeconds(60);

        for (Box box : added) {
            assertThat(box.node.topology().operatorTokenHash()).as(box.name).isEqualTo("hash");
            assertThat(box.search().complete()).as(box.name).isTrue();
            assertThat(TestCluster.ids(box.search())).containsExactlyInAnyOrderElementsOf(site.saved);
        }
        assertThat(stale.node.groups()).noneMatch(Group::isLeading);
        assertThat(real.status().problems().getFirst().what()).contains("two histories");
    }
}
