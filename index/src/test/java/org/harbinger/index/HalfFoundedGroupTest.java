package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;

/** A group is founded just as one server stops. Another then loses its disk, and comes back after the first. */
class HalfFoundedGroupTest {
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 1);

    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Sensor> sensors = cluster.register(100);

    @Test
    void shouldEndASplit() {
        int groups = cluster.settle().groups().size();

        interrupt(leader -> cluster.node(leader).admin().splitBusiest(2));

        assertThat(cluster.settle().groups()).hasSizeGreaterThan(groups);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldGiveANewKindItsShard() {
        interrupt(leader -> cluster.node(leader).admin().putKind(NOISE));

        assertThat(cluster.settle().groups()).anyMatch(group -> NOISE.name().equals(group.kind()));
        cluster.assertHolds(sensors);
    }

    private void interrupt(Function<String, Object> founding) {
        String leader = cluster.settle().groups().getFirst().leader();
        List<String> others =
                cluster.running().stream().filter(one -> !one.equals(leader)).toList();
        cluster.machine(others.getFirst()).losePower();
        var _ = founding.apply(leader);
        cluster.sim.runFor(Duration.ofMillis(1_500));
        cluster.machine(others.getLast()).losePower();
        cluster.machine(others.getLast()).disk().wipe();
        cluster.runSeconds(10);
        cluster.start(others.getFirst());
        cluster.runSeconds(5);
        cluster.start(others.getLast());
        cluster.runSeconds(60);
    }
}
