package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.index.Founding;
import org.harbinger.index.Site;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class WipedDuringCreationTest {
    private final Site site = new Site(new Simulation(1));

    @Test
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

    static Stream<Arguments> instants() {
        return IntStream.range(0, 24)
                .boxed()
                .flatMap(instant -> Stream.of(Arguments.of(instant, false), Arguments.of(instant, true)));
    }

    @ParameterizedTest
    @MethodSource("instants")
    void shouldEndWithOneClusterWheneverAnyFounderIsWiped(int instant, boolean allCrash) {
        List.of("s1", "s2", "s3").forEach(site::add);
        site.boxes.forEach(box -> box.start(Site.seedsOf(site.boxes)));
        site.runSeconds(2);
        var _ = site.boxes.getFirst().node.createNewCluster(Founding.withDefaults("hash"));
        site.sim.runFor(Duration.ofMillis(2L * instant * instant));
        Site.Box wiped = site.boxes.get(instant % 3);
        List<Site.Box> crashed = allCrash ? site.boxes : List.of(wiped);
        crashed.forEach(box -> box.machine.crash());
        wiped.machine.disk().wipe();
        crashed.forEach(box -> box.start(Site.seedsOf(site.boxes)));
        site.runSeconds(10);
        if (allCrash && wiped.node.topology().version() > 0) {
            // The cluster exists, and a power cut has cost it a disk: journal/bugs/power-cut-needs-operator.md.
            site.await(wiped.node.admin().forceRecovery(List.of()));
        }

        var _ = wiped.node.createNewCluster(Founding.withDefaults("hash"));
        site.runSeconds(40);

        assertThat(site.boxes).allMatch(box -> box.node.isCaughtUp());
        assertThat(wiped.status().problems()).isEmpty();
    }
}
