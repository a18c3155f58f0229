package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An armed river gauge, whose kind's max_age_s is 900, floods while neither its gateway nor any server is running. */
class ArmOutageTest {
    private static final Range FLOODED = Range.atLeast(1);

    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks radio = new ArmedDocks(cluster.sim);
    private final Sensor sensor =
            Sensor.of("r", "river-gauge", "north", 51.5, -0.12).withReports(true);
    private final ArmedDocks.Dock gauge = radio.dock(sensor.id());

    /** Leaves the gauge at 0.2 m, armed for 1 m and read half a minute ago. */
    @BeforeEach
    void arm() {
        gauge.set(0.2);
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        askFor(1_000);
        cluster.search("s0", asking(FLOODED).withWaitMillis(1_000).withThresholds(1, 0));
        askFor(30);
        assertThat(gauge.arm.getEdgesList()).containsExactly(1.0);
    }

    @Test
    void shouldNotTakeTheTimeInWhichNobodyListenedForSilence() {
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        cluster.gateway("north").crash();
        gauge.restart();
        gauge.set(3);
        cluster.runSeconds(2_400);
        servers.forEach(cluster::start);
        cluster.runSeconds(30);
        askFor(600);
        assertThat(cluster.status().silentGateways()).containsExactly("north");

        Rows rows = look(FLOODED);
        assertThat(rows.label(0))
                .as("at %s, on evidence %d s old", rows.probability(0), rows.ageSeconds(0))
                .isNotEqualTo(Label.REJECTED);
    }

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second += 5) {
            look(FLOODED);
            cluster.runSeconds(5);
        }
    }

    private Query asking(Range range) {
        return Query.of(sensor.kind(), new Area.Circle(sensor.lat(), sensor.lon(), 1), range, Mode.RELIABLE)
                .withWaitMillis(0);
    }

    private Rows look(Range range) {
        return cluster.search(cluster.running().getLast(), asking(range)).rows();
    }
}
