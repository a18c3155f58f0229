package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An armed dock's gateway restarts under its id. Behind a new endpoint, the dock takes it for another gateway. */
class GatewayEndpointTest {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final ArmedDocks before = new ArmedDocks(cluster.sim);
    private final Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @BeforeEach
    void arm() {
        before.endpoint = 1;
        restartWith(before);
        cluster.await(cluster.registry().put(sensor.withReports(true)));
        for (int second = 0; second < 600; second += 5) {
            cluster.search("s0", TestCluster.nearby());
            cluster.runSeconds(5);
        }
        cluster.demand(sensor);
        cluster.runSeconds(5);
        assertThat(before.dock("d").arm.getEdgesList()).containsExactly(4.5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLeaveRoomForTheLastReportOfAnArmThatTheCancelDidNotReach(boolean serverRestarts) {
        ArmedDocks after = new ArmedDocks(cluster.sim);
        after.endpoint = 2;
        if (serverRestarts) {
            // Enough writes for a snapshot.
            for (int write = 0; write < 1_000; write++) {
                cluster.await(
                        cluster.registry().put(Sensor.of("other", TestCluster.KIND, "south", 52, write % 2 * 1e-6)));
            }
            cluster.machine("s0").crash();
            cluster.start("s0");
        }
        restartWith(after);

        int reads = readsInABusyHourWithoutReports(after);

        assertThat(before.dock("d").arm.getEdgesList()).as("the old arm").isNotEmpty();
        assertThat(reads).as("beside one report and its four repeats").isBetween(20, Sensor.MAX_READS_PER_HOUR - 5);
    }

    @Test
    void shouldGiveTheWholeBudgetBackBehindTheSameEndpoint() {
        restartWith(before);

        assertThat(readsInABusyHourWithoutReports(before)).isBetween(28, Sensor.MAX_READS_PER_HOUR);
    }

    private int readsInABusyHourWithoutReports(ArmedDocks docks) {
        cluster.runSeconds(20);
        cluster.await(cluster.registry().put(sensor));
        cluster.runSeconds(300);
        cluster.demand(sensor);
        cluster.runSeconds(1_800);
        List<Long> contacts = docks.dock("d").contactMillis;
        int earlier = contacts.size();
        for (int step = 0; step < 355; step++) {
            cluster.demand(sensor);
            cluster.runSeconds(10);
        }
        List<Long> busy = new ArrayList<>(contacts.subList(earlier, contacts.size()));
        busy.removeIf(millis -> millis >= contacts.get(earlier) + 3_600_000);
        return busy.size();
    }

    private void restartWith(ArmedDocks docks) {
        cluster.radios = _ -> docks;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
    }
}
