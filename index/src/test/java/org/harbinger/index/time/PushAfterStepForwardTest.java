package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A dock reads 0, and 30 s later a read finds 7. The push of the 0 arrives only after a reboot. */
@Tag("fast")
class PushAfterStepForwardTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void shouldKeepTheReadIfTheClocksWereRight() {
        assertThat(valueAfterClocksWereBehindBy(Duration.ZERO)).isEqualTo(7);
    }

    @Test
    void shouldKeepTheReadIfTheClocksWereBehind() {
        assertThat(valueAfterClocksWereBehindBy(Duration.ofMinutes(2))).isEqualTo(7);
    }

    private double valueAfterClocksWereBehindBy(Duration lag) {
        reboot(lag.negated());
        cluster.await(cluster.registry().put(DOCK));
        PushedReading delayed = PushedReading.of(DOCK.id(), 0, cluster.sim.nowMillis());
        cluster.runSeconds(30);
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.runSeconds(2);
        reboot(lag);

        assertThat(cluster.await(cluster.registry().push(List.of(delayed), "")).refused())
                .isEmpty();
        return cluster.await(cluster.registry().get(DOCK.id())).reading().value();
    }

    private void reboot(Duration step) {
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        servers.forEach(server -> cluster.machine(server).clock().jump(step));
        servers.forEach(cluster::start);
        cluster.settle();
    }
}
