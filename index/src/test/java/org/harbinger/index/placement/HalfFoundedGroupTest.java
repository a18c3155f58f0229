package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A shard begins to split just as one server stops. Another then loses its disk, and comes back after the first. */
class HalfFoundedGroupTest {
    @Test
    void shouldEndTheSplit() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(100);
        int groups = cluster.settle().groups().size();
        String leader = cluster.settle().groups().getFirst().leader();
        List<String> others =
                cluster.running().stream().filter(one -> !one.equals(leader)).toList();

        cluster.machine(others.getFirst()).losePower();
        var _ = cluster.node(leader).admin().splitBusiest(2);
        cluster.sim.runFor(Duration.ofMillis(1_500));
        cluster.machine(others.getLast()).losePower();
        cluster.machine(others.getLast()).disk().wipe();
        cluster.runSeconds(10);
        cluster.start(others.getFirst());
        cluster.runSeconds(5);
        cluster.start(others.getLast());
        cluster.runSeconds(60);

        assertThat(cluster.settle().groups()).hasSizeGreaterThan(groups);
        cluster.assertHolds(sensors);
    }
}
