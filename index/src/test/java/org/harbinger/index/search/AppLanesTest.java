package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class AppLanesTest {
    private final Simulation sim = new Simulation(1);
    private final Host host = sim.addMachine("s", Role.SERVER, 2).boot();
    private final Loop loop = host.queryLoops().getFirst();
    private final Queue<Runnable> background = new ArrayDeque<>();
    private final AppLanes lanes = new AppLanes(background::add, host.clock(), 1);

    @Test
    void anAppWaitsBehindOneTaskOfAnothersBacklog() {
        List<String> ran = new ArrayList<>();
        for (String app : List.of("busy", "busy", "busy", "other")) {
            var _ = lanes.run(app, () -> ran.add(app), loop);
        }
        while (!background.isEmpty()) {
            background.remove().run();
        }
        assertThat(ran).containsExactly("busy", "other", "busy", "busy");
    }

    @Test
    void workThatHasWaitedTooLongIsRefusedAndItsLaneGoesOn() {
        CompletableFuture<String> late = lanes.run("app", () -> "ran", loop);
        sim.runFor(Duration.ofSeconds(3));
        CompletableFuture<String> next = lanes.run("app", () -> "ran", loop);
        background.remove().run();
        background.remove().run();

        assertThat(sim.await(next, Duration.ofSeconds(1))).isEqualTo("ran");
        assertThat(late.exceptionNow()).isInstanceOf(Refusal.class).hasMessageContaining("overloaded");
    }

    @Test
    void aSearchIsNotRefusedForWaitingBehindItselfUntilItsTimeIsUp() {
        List<CompletableFuture<String>> parts = Stream.generate(() -> lanes.run("app", "search", () -> "ran", loop))
                .limit(3)
                .toList();
        while (!background.isEmpty()) {
            background.remove().run();
            sim.runFor(Duration.ofSeconds(4));
        }

        assertThat(parts.get(1)).isCompletedWithValue("ran");
        assertThat(parts.get(2)).isCompletedExceptionally();
    }
}
