package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.index.Founding;
import org.harbinger.index.Site;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WipedDuringCreationTest {
    private final Site site = new Site(new Simulation(1));

    @Test
    @ExpectedToFail(
            value = "the others keep the id of a cluster that never was: journal/bugs/wiped-during-creation.md",
            withExceptions = AssertionError.class)
    void shouldCreateTheClusterAtTheSecondRequest() {
        List.of("s1", "s2", "s3").forEach(site::add);
        site.boxes.forEach(box -> box.start(Site.seedsOf(site.boxes)));
        Site.Box first = site.boxes.getFirst();
        var _ = first.node.createNewCluster(Founding.withDefaults("hash"));
        if (!site.sim.runUntil(
                () -> site.boxes.stream().allMatch(box -> box.node.versions().inUse() > 0), Duration.ofSeconds(10))) {
            throw new IllegalStateException("the creation has not begun");
        }
        first.machine.crash();
        first.machine.disk().wipe();
        first.start(Site.seedsOf(site.boxes));
        site.runSeconds(10);

        var _ = first.node.createNewCluster(Founding.withDefaults("hash"));
        site.runSeconds(60);

        assertThat(site.boxes).allMatch(box -> box.node.topology().version() > 0);
    }
}
