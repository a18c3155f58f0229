package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.VersionRange;
import org.harbinger.index.IndexNode;
import org.harbinger.index.Site;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.junit.jupiter.api.Test;

/** A backup of this release reaches a cluster whose shards do not yet keep the order of readings. */
class RestoreBeforeFinalizingTest {
    private static final int BEFORE = ClusterVersion.SAFER_RULES.number() - 1;
    private static final Sensor DOCK = Sensor.of("closed", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void aClosedDockThatWasRegisteredFirstGetsNoValue() {
        TestCluster origin = new TestCluster(5, 3);
        origin.await(origin.registry().put(DOCK));
        push(origin, PushedReading.of(DOCK.id(), 12, origin.sim.nowMillis()));
        push(origin, PushedReading.outOfService(DOCK.id(), origin.sim.nowMillis()));
        List<BackedUp> lines = origin.listAll().stream().map(BackedUp::of).toList();

        Site spare = new Site(1, 3, new VersionRange(BEFORE, BEFORE));
        IndexNode node = spare.boxes.getFirst().node;
        spare.await(node.registry().put(DOCK));
        spare.await(node.admin().markRestore(true));
        spare.await(node.admin().beginRestore(1, 1, true));
        assertThat(spare.await(node.admin().restoreSensors(lines, false)).refused())
                .isEmpty();
        spare.await(node.admin().endRestore(0));
        spare.runSeconds(10);

        Rows rows = spare.boxes.getFirst().search().rows();
        assertThat(IntStream.range(0, rows.size())
                        .filter(row -> rows.id(row).equals(DOCK.id()))
                        .mapToObj(rows::label))
                .containsExactly(Label.UNCHECKED);
    }

    private static void push(TestCluster cluster, PushedReading reading) {
        cluster.await(cluster.registry().push(List.of(reading), ""));
        cluster.runSeconds(10);
    }
}
