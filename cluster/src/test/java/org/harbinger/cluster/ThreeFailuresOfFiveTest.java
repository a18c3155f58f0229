package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two of five voters die for good, and then a third loses power and restarts with a good disk. */
@Tag("fast")
class ThreeFailuresOfFiveTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(5);

    @BeforeEach
    void loseTwo() {
        cluster.create(GROUP, "a", "b", "c", "d", "e");
        cluster.write("a", GROUP, 7);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        List.of("a", "b").forEach(name -> cluster.machine(name).losePower());
    }

    @Test
    void noOperatorIsNeededOnceTheDeadHaveBeenDropped() {
        assertOutlivesARestartAfter(Duration.ofSeconds(15));
    }

    @Test
    @KnownBug(
            value = "the restarted disk may be an old copy that lacks a write: journal/bugs/three-failures-of-five.md",
            failsWith = "no answer from a, b, which may hold the latest writes")
    void noOperatorIsNeededJustAfterTheDeaths() {
        assertOutlivesARestartAfter(Duration.ofMillis(1_500));
    }

    private void assertOutlivesARestartAfter(Duration gap) {
        cluster.simulation.runFor(gap);
        cluster.machine("c").losePower();
        cluster.boot("c");

        cluster.runUntil(
                () -> cluster.isSound("c", GROUP) && cluster.leader(GROUP).isPresent());
        assertThat(cluster.read("c", GROUP)).isEqualTo(7);
    }
}
