package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client gives up on a write, hangs up, and writes again through another server. The second write finds nothing to
 * change, so it is acknowledged without raising the row's epoch. The first must still not undo it.
 */
class AbandonedWriteTest {
    private static final int MOMENTS = 30;

    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void settle() {
        cluster.settle();
    }

    @Test
    void shouldNotBringBackASensorWhoseRemovalWasAcknowledgedLater() {
        for (int moment = 0; moment < MOMENTS; moment++) {
            Sensor dock = dock("d" + moment);
            abandonThen(moment, registry -> registry.put(dock), registry -> registry.delete(dock.id()));
        }

        assertThat(cluster.listAll()).extracting(one -> one.sensor().id()).isEmpty();
    }

    @Test
    void shouldNotRemoveASensorWhoseRegistrationWasAcknowledgedLater() {
        List<String> ids = new ArrayList<>();
        for (int moment = 0; moment < MOMENTS; moment++) {
            Sensor dock = dock("d" + moment);
            cluster.await(cluster.registry().put(dock));
            abandonThen(moment, registry -> registry.delete(dock.id()), registry -> registry.put(dock));
            ids.add(dock.id());
        }

        assertThat(cluster.listAll())
                .extracting(Registered::sensor)
                .extracting(Sensor::id)
                .containsAll(ids);
    }

    /** What s0 sends is held up from the given quarter of a millisecond until the later write has been acknowledged. */
    private void abandonThen(
            int moment,
            Function<Registry, CompletableFuture<?>> first,
            Function<Registry, CompletableFuture<?>> later) {
        CompletableFuture<?> abandoned = first.apply(cluster.node("s0").registry());
        cluster.sim.runFor(Duration.ofNanos(250_000L * moment));
        List.of("s1", "s2").forEach(to -> cluster.sim.network().cut(cluster.machine("s0"), cluster.machine(to)));
        cluster.sim.runFor(Duration.ofMillis(50));
        abandoned.cancel(false);

        // If the issuer of tickets is replaced meanwhile, s1 may be unable to tell which write came first.
        Registry other = cluster.node("s1").registry();
        if (cluster.await(later.apply(other).handle((_, failure) -> failure != null))) {
            cluster.await(later.apply(other));
        }
        cluster.sim.network().heal();
        cluster.runSeconds(10);
    }

    private static Sensor dock(String id) {
        return Sensor.of(id, TestCluster.KIND, "north", 51.5, -0.12);
    }
}
