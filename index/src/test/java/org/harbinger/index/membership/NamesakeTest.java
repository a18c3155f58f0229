package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.index.Site;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes have one name: a machine that was replaced comes back, or a name is given twice by mistake. */
class NamesakeTest {
    @Test
    void shouldKeepTheNameWithTheReplacementWhenTheOldMachineComesBack() {
        Site site = new Site(1, 3);
        Site.Box old = site.boxes.get(2);
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        old.machine.losePower();
        site.add("s2").start(seeds);
        site.runSeconds(120);

        old.start(seeds);
        site.runSeconds(60);
        old.machine.losePower();
        site.runSeconds(600);

        assertThat(site.boxes.getFirst().status().problems()).isEmpty();
    }

    @Test
    void shouldStillMakeANamesakeWaitAfterItRestarts() {
        Site site = new Site(1, 3);
        Map<String, String> seeds = Site.seedsOf(site.boxes);
        Site.Box namesake = site.add("s2").start(seeds);
        site.runSeconds(20);
        assertThat(namesake.node.ready()).isNotDone();

        namesake.start(seeds);
        site.runSeconds(20);

        assertThat(site.boxes.getFirst().node.topology().requireServer("s2").address())
                .isEqualTo(seeds.get("s2"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void shouldLoseNoSavedSensorWhenTheOldMachineComesBack(long seed) {
        Site site = new Site(seed, 3);
        Site.Box s0 = site.boxes.get(0);
        Site.Box s1 = site.boxes.get(1);
        Site.Box old = site.boxes.get(2);
        old.machine.losePower();
        Site.Box replacement = site.add("s2");
        Map<String, String> seeds = Site.seedsOf(List.of(s0, s1, replacement));
        replacement.start(seeds);
        site.runSeconds(120);

        old.start(Site.seedsOf(List.of(s0, s1)));
        site.runSeconds(40);
        s0.start(seeds);
        for (int second = 0; second < 60; second++) {
            site.boxes.forEach(box -> box.register(1));
            site.runSeconds(1);
        }
        site.runSeconds(60);
        // The operator notices, switches the old machine off, and restarts the rest.
        old.machine.losePower();
        List.of(s0, s1, replacement).forEach(box -> box.start(seeds));
        site.runSeconds(200);

        Answer answer = s0.search();
        List<String> lost = new ArrayList<>(site.saved);
        lost.removeAll(TestCluster.ids(answer));
        assertThat(answer.complete()).as("the answer is complete").isTrue();
        assertThat(lost).as("saved sensors that the complete answer lacks").isEmpty();
    }
}
