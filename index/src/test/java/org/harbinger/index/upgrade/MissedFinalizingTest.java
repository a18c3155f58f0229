package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.cluster.Group;
import org.harbinger.index.Minorities;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.sim.SimDisk;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A folder of 0.3.0 missed the moment at which its cluster began to name its history. This release refuses to recover from it. If
 * an earlier one did, neither side discards anything, and the operator may keep either.
 */
class MissedFinalizingTest {
    private static final Gateway ON_THE_OTHERS = Gateway.pushOnly("on-the-others");
    private static final Gateway ON_THE_SURVIVOR = Gateway.pushOnly("on-the-survivor");

    private final Site site = new Site(new Simulation(1, ReleasedFolders.AFTER_THE_SAMPLES_MILLIS));
    private List<Box> all;
    private List<Box> others;
    private Box away;

    @BeforeEach
    void upgradeAllButOneFolder() throws IOException {
        all = ReleasedFolders.unpack(site, "6146ec24", 21_400);
        others = all.subList(0, 2);
        away = all.getLast();
        SimDisk.Image beforeTheUpgrade = away.machine.disk().copy();
        start(all);
        away.machine.losePower();
        away.machine.disk().restore(beforeTheUpgrade);
        site.runSeconds(40);
        site.await(others.getFirst().node.admin().putGateways(List.of(ON_THE_OTHERS)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepWhatTheOthersSaved(boolean reboots) {
        recoverAndMeet(reboots);

        away.machine.losePower();
        site.runSeconds(30);
        site.await(others.getFirst().node.admin().forceRecovery(List.of()));
        empty(List.of(away));

        assertAllHave(ON_THE_OTHERS, ON_THE_SURVIVOR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepWhatTheSurvivorSaved(boolean reboots) {
        recoverAndMeet(reboots);

        empty(others);

        assertAllHave(ON_THE_SURVIVOR, ON_THE_OTHERS);
    }

    private void recoverAndMeet(boolean reboots) {
        others.forEach(box -> {
            if (reboots) {
                box.machine.losePower();
            } else {
                box.machine.pause();
            }
        });
        start(List.of(away));
        Minorities.recoverAsEarlierRelease(site.sim, away.node, List.of("s1", "s2"), "recovered");
        site.await(away.node.admin().putGateways(List.of(ON_THE_SURVIVOR)));
        if (reboots) {
            start(others);
        } else {
            others.forEach(box -> box.machine.resume());
        }
        site.runSeconds(30);

        assertThat(others.getFirst().status().problems().getFirst().what()).contains("two histories");
        assertThat(others.stream().flatMap(box -> box.node.groups().stream()))
                .isNotEmpty()
                .noneMatch(Group::isLeading);
    }

    private void empty(List<Box> boxes) {
        boxes.forEach(box -> box.machine.losePower());
        boxes.forEach(box -> box.machine.disk().wipe());
        start(boxes);
        site.runSeconds(60);
    }

    private void start(List<Box> boxes) {
        boxes.forEach(box -> box.start(Site.seedsOf(all)));
        site.runSeconds(20);
    }

    private void assertAllHave(Gateway kept, Gateway givenUp) {
        for (Box box : all) {
            assertThat(site.await(box.node.admin().currentTopology()).gateways())
                    .as(box.name)
                    .contains(kept)
                    .doesNotContain(givenUp);
            assertThat(box.search().complete()).as(box.name).isTrue();
        }
    }
}
