package org.harbinger.index.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class RetryDeadlineTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallerIsRefusedAtItsDeadlineHoweverLateTheNextTryEnds(boolean starved) {
        Simulation sim = new Simulation(1);
        Machine machine = sim.addMachine("s", Role.SERVER, 2);
        Host host = machine.boot();

        CompletableFuture<?> write = RetryDeadline.run(
                host,
                RetryDeadline.USUAL_NANOS,
                deadline -> deadline.retry(() -> Futures.after(
                                host.networkLoop(), Duration.ofSeconds(7).toNanos())
                        .thenCompose(_ -> CompletableFuture.failedFuture(RetryDeadline.notYet("no leader")))));
        sim.runFor(Duration.ofSeconds(1));
        machine.stallBackground(Duration.ofMinutes(starved ? 2 : 0));
        sim.runFor(Duration.ofMillis(28_900));
        assertThat(write).isNotDone();
        sim.runFor(Duration.ofMillis(200));

        assertThat(write).isCompletedExceptionally();
        assertThat(write.exceptionNow()).isInstanceOf(Refusal.class).hasMessageContaining("no leader");
    }
}
