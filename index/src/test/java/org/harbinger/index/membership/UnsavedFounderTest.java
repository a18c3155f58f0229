package org.harbinger.index.membership;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A shard splits just as one server's disk stops syncing. That server then loses power, and another its disk. */
class UnsavedFounderTest {
    @Test
    void shouldGoOnByItselfAsAfterAnyLossOfOneDisk() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(100);
        String leader = cluster.settle().groups().getFirst().leader();
        List<String> others =
                cluster.running().stream().filter(one -> !one.equals(leader)).toList();
        String failing = others.getFirst();
        String wiped = others.getLast();

        cluster.machine(failing).disk().setFailingSyncs(true);
        var _ = cluster.node(leader).admin().splitBusiest(2);
        cluster.sim.runFor(Duration.ofMillis(700));
        others.forEach(server -> cluster.machine(server).losePower());
        cluster.machine(wiped).disk().wipe();
        cluster.machine(failing).disk().setFailingSyncs(false);
        others.forEach(cluster::start);
        cluster.runSeconds(60);

        cluster.settle();
        cluster.assertHolds(sensors);
    }
}
