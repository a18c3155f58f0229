package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.Test;

/** One server's disk neither finishes an fsync nor fails it, as a network volume does when it is cut off. */
class HungDiskTest {
    @Test
    void shouldGoOnTakingWritesWhenTheLeadersDiskHangs() {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> sensors = cluster.register(20);
        String leader = shardOf(cluster.settle()).leader();
        String client = cluster.running().stream()
                .filter(server -> !server.equals(leader))
                .findFirst()
                .orElseThrow();
        cluster.machine(leader).disk().slow(Duration.ofDays(30));

        // A busy shard makes this many entries in five minutes.
        Random random = new Random(1);
        int saved = 0;
        while (saved < 13_000 && isSaved(cluster, client, sensors, random)) {
            saved++;
        }
        cluster.runSeconds(600);

        ClusterStatus status = cluster.status();
        assertThat(isSaved(cluster, client, sensors, random))
                .as(
                        "a write, 10 minutes after write %d was refused; status says %s %s, and %s",
                        saved + 1, status.health(), status.problems(), shardOf(status))
                .isTrue();
    }

    private static boolean isSaved(TestCluster cluster, String server, List<Sensor> sensors, Random random) {
        Sensor moved =
                TestCluster.sensor(sensors.get(random.nextInt(sensors.size())).id(), random);
        return cluster.await(cluster.node(server).registry().put(moved).handle((_, failure) -> failure == null));
    }

    private static GroupStatus shardOf(ClusterStatus status) {
        return status.groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
    }
}
