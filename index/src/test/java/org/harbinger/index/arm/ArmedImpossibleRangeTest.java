package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A range that no value of the kind can lie in rejects an armed dock, as it does any other. */
class ArmedImpossibleRangeTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks radio = new ArmedDocks(cluster.sim);
    private final Sensor sensor =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);

    @Test
    void shouldRejectAnArmedDock() {
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        askFor(60);
        cluster.demand(sensor);
        askFor(1_000);
        assertThat(radio.dock("d").arm.getEdgesList()).containsExactly(4.5);
        for (double value : new double[] {2, 9, 2}) { // It spends the reports that it had saved.
            radio.dock("d").set(value);
            cluster.runSeconds(1);
        }

        for (Range range : new Range[] {Range.atLeast(1_001), Range.atMost(-1)}) {
            Rows rows = look(range);
            assertThat(rows.probability(0)).as("the chance of %s", range).isBetween(0f, 0.1f);
            assertThat(rows.label(0)).isEqualTo(Label.REJECTED);
        }
    }

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second += 2) {
            look(Range.atLeast(5));
            cluster.runSeconds(2);
        }
    }

    private Rows look(Range range) {
        Area area = new Area.Circle(sensor.lat(), sensor.lon(), 100);
        return cluster.search(
                        "s0",
                        Query.of(sensor.kind(), area, range, Mode.RELIABLE).withWaitMillis(0))
                .rows();
    }
}
