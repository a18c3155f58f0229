package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.index.Founding;
import org.harbinger.index.Site;
import org.harbinger.knownbugs.KnownBug;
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

    @Test
    void shouldNotGiveTheProposedIdToAClusterOfOtherServers() {
        List.of("s1", "s2", "s3").forEach(site::add);
        site.boxes.forEach(box -> box.start(Site.seedsOf(site.boxes)));
        Site.Box first = site.boxes.getFirst();
        Site.Box left = site.boxes.getLast();
        var _ = first.node.createNewCluster(Founding.withDefaults("hash"));
        site.sim.runUntil(() -> left.node.versions().inUse() > 0, Duration.ofSeconds(10));
        site.boxes.forEach(box -> box.machine.crash());

        List<Site.Box> second = List.of(left, site.add("s4"), site.add("s5"));
        List<Site.Box> again = List.of(first, site.boxes.get(1), site.add("s3"));
        for (List<Site.Box> founders : List.of(second, again)) {
            founders.forEach(box -> box.start(Site.seedsOf(founders)));
            site.runSeconds(45); // A new server takes a name over after 30 s.
            var _ = founders.getFirst().node.createNewCluster(Founding.withDefaults("hash"));
            site.runSeconds(60);
            founders.forEach(box -> box.machine.pause());
        }

        assertThat(first.node.topology().version()).isPositive();
        assertThat(second)
                .noneMatch(box ->
                        box.node.topology().clusterId() == first.node.topology().clusterId());
    }

    static IntStream moments() {
        return IntStream.range(0, 24);
    }

    static Stream<Arguments> instants() {
        return moments()
                .boxed()
                .flatMap(instant -> Stream.of(Arguments.of(instant, false), Arguments.of(instant, true)));
    }

    @ParameterizedTest
    @MethodSource("instants")
    void shouldEndWithOneClusterWheneverAnyFounderIsWiped(int instant, boolean allCrash) {
        Site.Box wiped = wipeAFounder(site, instant, allCrash);
        assumeFalse(allCrash && wiped.node.topology().version() > 0, "the next test has this case");

        assertCreatesOneCluster(site, wiped);
    }

    @Test
    @KnownBug(
            value =
                    "these servers keep no marks, as with read-only credentials: journal/bugs/power-cut-needs-operator.md",
            failsWith = "servers that have caught up")
    void shouldEndWithOneClusterEvenIfAllCrashOnceItExists() {
        for (int instant = 23; instant >= 0; instant--) {
            Site fresh = new Site(new Simulation(1));
            assertCreatesOneCluster(fresh, wipeAFounder(fresh, instant, true));
        }
    }

    @ParameterizedTest
    @MethodSource("moments")
    void shouldEndWithOneClusterOnceTheOperatorEndsThatWait(int instant) {
        Site.Box wiped = wipeAFounder(site, instant, true);
        assumeTrue(wiped.node.topology().version() > 0, "no cluster exists yet");

        site.await(wiped.node.admin().forceRecovery(List.of()));

        assertCreatesOneCluster(site, wiped);
    }

    private static Site.Box wipeAFounder(Site site, int instant, boolean allCrash) {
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
        return wiped;
    }

    private static void assertCreatesOneCluster(Site site, Site.Box wiped) {
        var _ = wiped.node.createNewCluster(Founding.withDefaults("hash"));
        site.runSeconds(40);

        assertThat(site.boxes).as("servers that have caught up").allMatch(box -> box.node.isCaughtUp());
        assertThat(wiped.status().problems()).isEmpty();
    }
}
