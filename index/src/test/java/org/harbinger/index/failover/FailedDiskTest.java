package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One server's disk takes no more writes, for good, and its process keeps running. That is the loss of a minority. */
class FailedDiskTest {
    @ParameterizedTest
    @CsvSource({"3, full", "3, failing", "5, full", "5, failing"})
    void shouldCarryOnWhenALeaderRestartsLongAfterAnotherServersDiskFailed(int servers, String how) {
        TestCluster cluster = new TestCluster(1, servers);
        List<Sensor> sensors = cluster.register(40);
        GroupStatus shard = shardOf(cluster.settle());
        String broken = shard.members().stream()
                .filter(server -> !server.equals(shard.leader()))
                .findFirst()
                .orElseThrow();
        cluster.machine(broken).disk().setFull(how.equals("full"));
        cluster.machine(broken).disk().setFailingSyncs(how.equals("failing"));
        cluster.await(cluster.registry().put(TestCluster.sensor("first", new Random(1))));
        cluster.runSeconds(3_600);

        // One kill, and a start at once on the same sound disk.
        String leader = shardOf(cluster.status()).leader();
        cluster.machine(leader).crash();
        cluster.start(leader);
        cluster.runSeconds(600);

        ClusterStatus status = cluster.status();
        assertThat(shardOf(status).leader())
                .as("the shard's leader, 10 minutes after the restart: %s", status.problems())
                .isNotEmpty();
        CompletableFuture<?> write = cluster.registry().put(TestCluster.sensor("second", new Random(2)));
        cluster.await(write);
        assertThat(cluster.search(leader, TestCluster.everything()).rows().size())
                .isEqualTo(sensors.size() + 2);
    }

    private static GroupStatus shardOf(ClusterStatus status) {
        return status.groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
    }
}
