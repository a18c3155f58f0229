package org.harbinger.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class TaskProfilerTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldNameATaskThatComputesForLong(boolean onLoop) {
        Simulation simulation = new Simulation(1);
        Host host = simulation.addMachine("busy", Role.SERVER, 1).boot();
        Executor executor = onLoop ? host.loops().getFirst() : host.background();
        try (TaskProfiler profiler = new TaskProfiler(simulation, Executors.newSingleThreadScheduledExecutor())) {
            simulation.after(
                    Duration.ofSeconds(7),
                    () -> executor.execute(() -> {
                        while (profiler.longest().isEmpty()) {
                            Thread.onSpinWait();
                        }
                    }));
            simulation.runFor(Duration.ofSeconds(8));

            assertThat(profiler.longest()).singleElement().satisfies(task -> {
                assertThat(task.name()).startsWith("TaskProfilerTest");
                assertThat(task.onLoop()).isEqualTo(onLoop);
                assertThat(task.at().toSeconds()).isEqualTo(7);
                assertThat(task.count()).isOne();
            });
        }
    }
}
