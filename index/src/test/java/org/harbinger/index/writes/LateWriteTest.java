package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal is left on a server that pauses. Its client hangs up, thinks again, and saves the sensor elsewhere. */
class LateWriteTest {
    @ParameterizedTest
    @ValueSource(ints = {1_700, 2_000, 2_300, 2_600})
    void shouldNotUndoALaterWriteThatChangedNothing(int microsBeforeThePause) {
        TestCluster cluster = new TestCluster(3, 6);
        Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, 0);
        cluster.await(cluster.registry().put(dock));
        cluster.settle();

        CompletableFuture<Boolean> removal = cluster.node("s0").registry().delete("d");
        cluster.sim.runFor(Duration.ofNanos(microsBeforeThePause * 1_000L));
        cluster.machine("s0").pauseAtNextSend();
        cluster.runSeconds(3);
        removal.cancel(false);
        cluster.await(cluster.registry().put(dock));
        cluster.machine("s0").resume();
        cluster.runSeconds(20);

        assertThat(cluster.await(cluster.registry().getAll(List.of("d"), false)))
                .as("the sensor that was saved last")
                .hasSize(1);
    }
}
