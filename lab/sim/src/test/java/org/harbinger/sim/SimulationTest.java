package org.harbinger.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SimulationTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Simulation simulation = new Simulation(1);
    private final Machine machine = simulation.addMachine("a", Role.SERVER, 2);
    private final List<Integer> ran = new ArrayList<>();

    @Property(seed = "1", tries = 200)
    void timersRunInOrderOfTimeThenOfScheduling(@ForAll List<@IntRange(max = 20) Integer> delays) {
        Simulation fresh = new Simulation(1);
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, delays.size())
                .forEach(i -> fresh.after(Duration.ofMillis(delays.get(i)), () -> order.add(i)));
        fresh.runFor(SECOND);

        assertThat(order)
                .isEqualTo(IntStream.range(0, delays.size())
                        .boxed()
                        .sorted(Comparator.comparing(delays::get))
                        .toList());
    }

    @Property(seed = "2", tries = 200)
    void aTimerIsNeverEarlyByItsOwnDriftingClock(
            @ForAll @IntRange(min = -1000, max = 1000) int ppm, @ForAll @IntRange(min = 1) int delayNanos) {
        Simulation fresh = new Simulation(1);
        Machine drifting = fresh.addMachine("a", Role.SERVER, 1);
        drifting.clock().drift(ppm);
        Host host = drifting.boot();
        fresh.runFor(Duration.ofNanos(delayNanos / 3));
        long startNanos = host.clock().monotonicNanos();
        List<Long> elapsed = new ArrayList<>();
        host.loops()
                .getFirst()
                .schedule(delayNanos, () -> elapsed.add(host.clock().monotonicNanos() - startNanos));
        fresh.runFor(Duration.ofMinutes(1));

        assertThat(elapsed.getFirst()).isBetween((long) delayNanos, delayNanos + 4L);
    }

    @Test
    void lagKeepsALoopsTasksInOrder() {
        machine.lag(Duration.ofMillis(5));
        Loop loop = machine.boot().loops().getFirst();
        for (int i = 0; i < 100; i++) {
            int task = i;
            simulation.after(Duration.ofNanos(i * 100_000L), () -> loop.execute(() -> ran.add(task)));
        }
        simulation.runFor(SECOND);

        assertThat(ran).hasSize(100).isSorted();
    }

    @Test
    void aPauseDelaysTasksAndACrashOrACancelDropsThem() {
        Loop loop = machine.boot().loops().getFirst();
        loop.schedule(1_000, () -> ran.add(1));
        loop.schedule(1_000, () -> ran.add(2)).cancel();
        loop.schedule(SECOND.toNanos() * 5, () -> ran.add(3));
        machine.pause();
        simulation.runFor(SECOND);
        assertThat(ran).isEmpty();

        machine.resume();
        simulation.runFor(SECOND);
        machine.crash();
        machine.boot();
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(ran).containsExactly(1);
    }

    @Test
    void aJumpMovesOnlyTheWallClock() {
        Host host = machine.boot();
        long monotonicNanos = host.clock().monotonicNanos();
        machine.clock().jump(Duration.ofHours(-1));

        assertThat(host.clock().wallMillis()).isEqualTo(simulation.nowMillis() - 3_600_000);
        assertThat(host.clock().monotonicNanos()).isEqualTo(monotonicNanos);
    }

    @Test
    void anEscapedExceptionEndsTheProcessAndFailsTheRun() {
        machine.boot().loops().getFirst().execute(() -> {
            throw new IllegalStateException("bug");
        });

        assertThatThrownBy(() -> simulation.runFor(SECOND))
                .isInstanceOf(Halt.class)
                .hasMessageContaining("seed 1")
                .hasRootCauseMessage("bug");
        assertThat(machine.isUp()).isFalse();
    }
}
