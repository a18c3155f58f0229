package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;

class PacesTest {
    private final Simulation simulation = new Simulation(1);
    private final Paces paces = new Paces(simulation.observer().clock(), 40_000_000);

    @Test
    void aSlowServerIsExcusedUntilItHasBeenQuietForLongerThanItsLastReplyTook() {
        answerAfter(300);
        simulation.runFor(Duration.ofMillis(290));
        assertThat(paces.isPlodding("s1")).isTrue();
        simulation.runFor(Duration.ofMillis(20));
        assertThat(paces.isPlodding("s1")).isFalse();
    }

    @Test
    void aServerThatHasCaughtUpHasNoExcuse() {
        answerAfter(900);
        answerAfter(5);
        assertThat(paces.isPlodding("s1")).isFalse();
    }

    private void answerAfter(int millis) {
        long askedAtNanos = simulation.observer().clock().monotonicNanos();
        simulation.runFor(Duration.ofMillis(millis));
        paces.answered("s1", askedAtNanos);
    }
}
