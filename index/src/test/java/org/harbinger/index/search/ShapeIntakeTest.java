package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Uplink;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ShapeIntakeTest {

    @Test
    void oneAppsSmallShapesTakeTurnsWithAnothers() {
        Simulation simulation = new Simulation(1);
        Host host = simulation.observer();
        Loop loop = host.loops().getFirst();
        FairQueue queue = new FairQueue(loop, host.clock(), Uplink.ENDLESS, new ByteBudget(1 << 20));
        ShapeIntake intake = new ShapeIntake(host);
        List<String> parsedFor = new ArrayList<>();

        loop.execute(() -> {
            for (int body = 0; body <= 100; body++) {
                String app = body < 100 ? "greedy" : "quiet";
                var _ = intake.read(
                        new byte[body],
                        _ -> {
                            parsedFor.add(app);
                            throw Refusal.invalid("intersects", "is required");
                        },
                        app,
                        queue);
            }
        });
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(parsedFor).hasSize(101);
        assertThat(parsedFor.indexOf("quiet")).isLessThan(2);
    }
}
