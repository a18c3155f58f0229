package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;
import org.harbinger.index.Site;
import org.harbinger.index.Site.Box;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery from a server that was away when the cluster began to name its history. */
class MissedFinalizingTest {
    private static final int BEFORE = ClusterVersion.SAFER_RULES.number() - 1;

    private final Site site = new Site(1, 3, new VersionRange(BEFORE, BEFORE));
    private final List<Box> others = site.boxes.subList(0, 2);
    private final Box away = site.boxes.getLast();

    @BeforeEach
    void upgradeAndLoseOneServer() {
        for (Box box : site.boxes) {
            box.speaks = ClusterVersion.SPOKEN;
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
    @ExpectedToFail("a recovery at version 8 does not say which token it had, so the lost servers keep their data")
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

    private void recover() {
        start(away);
        site.await(away.node.admin().forceRecovery(List.of("s0", "s1"), "recovered", true));
    }

    private void start(Box box) {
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
