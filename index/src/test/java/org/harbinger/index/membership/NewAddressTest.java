package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.runtime.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost machine is replaced as the manual says: an empty folder, the same name, and a new address. */
class NewAddressTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void shouldLetAReplacementJoinWhileTheMapWaitsForIt(int servers) {
        TestCluster cluster = new TestCluster(1, servers);
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        cluster.machine("s1").losePower();
        if (servers >= 3) {
            // A power cut, after which s1 does not boot.
            List<String> others = cluster.running();
            others.forEach(server -> cluster.machine(server).losePower());
            others.forEach(cluster::start);
        }
        cluster.runSeconds(60);

        IndexNode.start(
                cluster.sim.addMachine("replacement", Role.SERVER, 2).boot(),
                new NodeConfig("s1", "elsewhere:1", "", "", Map.of("s0", "s0:1")));
        if (servers == 3) {
            // It has joined once they can see that it is empty. Two cannot rule out a recovery from the first.
            cluster.runSeconds(60);
            MetadataWaits.assertWaitsFor(cluster, "s1, which has lost its data");
            MetadataWaits.goOn(cluster);
        }
        cluster.runSeconds(servers == 3 ? 500 : 600);

        ClusterStatus status = cluster.status();
        assertThat(status.problems()).as("10 minutes after s1 was replaced").isEmpty();
        cluster.assertHolds(sensors);
    }
}
