package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An armed dock is given to another gateway. A CoAP device keeps an observation for each endpoint (RFC 7641, 4.1), so it is
 * one {@link ArmedDocks.Dock} to each gateway, and what one sends leaves the other's arm alone.
 */
class GatewayChangeBudgetTest {
    private final TestCluster cluster = new TestCluster(5, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheBudgetWhileTheOldGatewaysArmLivesOn(boolean serversRestart) {
        ArmedDocks.Dock north = dockBehind("north");
        ArmedDocks.Dock south = dockBehind("south");
        Sensor armed = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
        cluster.await(cluster.registry().put(armed));
        cluster.settle();
        for (int second = 0; second < 600; second += 5) {
            cluster.search("s0", TestCluster.nearby());
            cluster.runSeconds(5);
        }
        cluster.demand(armed);
        assertThat(north.arm.getEdgesList()).containsExactly(4.5);

        Sensor moved = Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12);
        cluster.await(cluster.registry().put(moved));
        cluster.runSeconds(300);
        cluster.demand(moved);
        if (serversRestart) {
            // Enough writes for a snapshot, which names only the gateways that have sensors.
            for (int write = 0; write < 1_000; write++) {
                cluster.await(
                        cluster.registry().put(Sensor.of("other", TestCluster.KIND, "south", 51.6, write % 2 * 1e-6)));
            }
            for (String server : cluster.running()) {
                cluster.machine(server).crash();
                cluster.start(server);
                cluster.settle();
            }
        }
        cluster.runSeconds(1_200);
        long fromMillis = cluster.sim.nowNanos() / 1_000_000;
        for (int step = 0; step < 360; step++) {
            north.set(step / 40 % 2 * 7);
            south.set(step / 40 % 2 * 7);
            cluster.demand(moved);
            cluster.runSeconds(10);
        }

        assertThat(Stream.concat(north.contactMillis.stream(), south.contactMillis.stream())
                        .filter(millis -> fromMillis <= millis && millis < fromMillis + 3_600_000)
                        .count())
                .isLessThanOrEqualTo(Sensor.MAX_READS_PER_HOUR);
    }

    private ArmedDocks.Dock dockBehind(String gateway) {
        ArmedDocks radio = new ArmedDocks(cluster.sim);
        cluster.radios = _ -> radio;
        cluster.gateway(gateway).crash();
        cluster.startGateway(gateway);
        return radio.dock("d");
    }
}
