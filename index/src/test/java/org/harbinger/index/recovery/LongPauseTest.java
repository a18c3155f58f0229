package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A seat that ran all along rules a recovery out, even if it has had no leader. */
class LongPauseTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @ParameterizedTest(name = "{0} is paused, and {1} dies")
    @CsvSource({"s0,s1", "s1,s2", "s2,s0"})
    void shouldGoOnWithTwoOfThreeWhenOneDiedDuringTheOthersPause(String paused, String dead) {
        cluster.register(20);
        cluster.settle();
        cluster.machine(paused).pause();
        cluster.runSeconds(1);
        cluster.machine(dead).losePower();
        cluster.runSeconds(60);

        cluster.machine(paused).resume();
        cluster.runSeconds(10);

        assertThat(cluster.completeIds(paused)).isPresent();
        cluster.assertHolds(cluster.register(21));
    }

    /** The two hear the same as in the test below. */
    @Test
    void shouldAcknowledgeNoWriteWhenTheThirdWasRescuedDuringThePause() {
        cluster.register(20);
        cluster.settle();
        List<String> paused = List.of("s0", "s1");
        paused.forEach(server -> cluster.machine(server).pause());
        cluster.machine("s2").losePower();
        cluster.runSeconds(60);
        TestCluster next = Rescues.replace(cluster, List.of("s2"));
        assertThat(next.listAll()).hasSize(20);

        paused.forEach(server -> cluster.machine(server).resume());

        cluster.refusal(cluster.registry().delete("d0"));
        assertThat(cluster.completeIds("s0")).isEmpty();
    }

    @Test
    @KnownBug(
            value = "the two cannot tell that the third was not rescued into a new cluster",
            failsWith = "a complete answer after the pause")
    void shouldGoOnWhenBothOthersWerePaused() {
        cluster.register(20);
        cluster.settle();
        List<String> paused = List.of("s0", "s1");
        paused.forEach(server -> cluster.machine(server).pause());
        cluster.machine("s2").losePower();
        cluster.runSeconds(60);

        paused.forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(30);

        assertThat(cluster.completeIds("s0"))
                .as("a complete answer after the pause")
                .isPresent();
    }
}
