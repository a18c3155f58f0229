package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;

class ServerHealthTest {
    private final Simulation simulation = new Simulation(1);
    private final ServerHealth health = new ServerHealth(simulation.observer().clock(), 40_000_000);

    @Test
    void aSlowServerIsExcusedUntilItHasBeenQuietForLongerThanItsLastReplyTook() {
        answerAfter(300);
        simulation.runFor(Duration.ofMillis(290));
        assertThat(health.isSlow()).isTrue();
        simulation.runFor(Duration.ofMillis(20));
        assertThat(health.isSlow()).isFalse();
    }

    @Test
    void aServerThatHasCaughtUpHasNoExcuse() {
        answerAfter(900);
        answerAfter(5);
        assertThat(health.isSlow()).isFalse();
    }

    @Test
    void suspicionPassesWithTimeAndSilenceOnlyWithAReply() {
        health.lostRace();
        health.outlasted();
        assertThat(health.isSuspect()).isTrue();

        simulation.runFor(Duration.ofSeconds(3));
        assertThat(health.isSuspect()).isFalse();
        assertThat(health.isSilent()).isTrue();

        health.heard();
        assertThat(health.isSilent()).isFalse();
    }

    private void answerAfter(int millis) {
        long askedAtNanos = simulation.observer().clock().monotonicNanos();
        simulation.runFor(Duration.ofMillis(millis));
        health.answered(askedAtNanos);
    }
}
