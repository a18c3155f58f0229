package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;

/** A group that has no leader only because its election takes long is never forced. */
class SoundGroupsTest {
    private static final Duration SLOW = Duration.ofMillis(3_500);

    private TestCluster cluster;
    private List<Sensor> sensors;

    @Test
    void shouldForceNoShardThatIsStillElectingAfterAPowerCut() {
        create(TestCluster.withThreeCopies(1, 5));
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(60);
        all.forEach(cluster::start);
        notOnMetadata().forEach(server -> cluster.machine(server).disk().slow(SLOW));
        cluster.await(cluster.node().admin().currentTopology());

        List<String> report = cluster.await(cluster.admin().forceRecovery(List.of()));

        assertThat(cluster.await(cluster.admin().currentTopology()).epoch()).isZero();
        assertThat(report.getLast()).contains("no leader yet");
        all.forEach(server -> cluster.machine(server).disk().slow(SimDisk.USUAL_SYNC));
        assertNothingForced();
    }

    /** Each of its shards has lost one voter of three, and the other two are a quorum. */
    @Test
    void shouldForceNoShardThatCanElectWithoutTheLostServer() {
        create(TestCluster.withThreeCopies(1, 6));
        GroupStatus shard = cluster.status().groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND)
                        && notOnMetadata().contains(group.leader())
                        && group.members().stream()
                                        .filter(notOnMetadata()::contains)
                                        .count()
                                > 1)
                .findFirst()
                .orElseThrow();
        List<String> others = shard.members().stream()
                .filter(server -> !server.equals(shard.leader()))
                .toList();
        Machine one = cluster.machine(others.getFirst());
        Machine other = cluster.machine(others.getLast());
        cluster.sim.network().cut(one, other);
        cluster.machine(shard.leader()).losePower();
        cluster.runSeconds(3);
        String asked = cluster.running().stream()
                .filter(server -> !others.contains(server))
                .findFirst()
                .orElseThrow();

        CompletableFuture<?> recovery = cluster.node(asked).admin().forceRecovery(List.of(shard.leader()));
        cluster.runSeconds(20);
        assertThat(recovery).isNotDone();
        cluster.sim.network().heal();
        cluster.await(recovery);

        cluster.await(cluster.admin().drain(shard.leader(), true));
        assertNothingForced();
    }

    private void create(TestCluster created) {
        cluster = created;
        sensors = cluster.register(400);
        cluster.runSeconds(10);
        cluster.settle();
    }

    private List<String> notOnMetadata() {
        List<String> voters = cluster.node().topology().membersOf(Topology.METADATA_GROUP);
        return cluster.node().topology().serverNames().stream()
                .filter(server -> !voters.contains(server))
                .toList();
    }

    private void assertNothingForced() {
        cluster.runSeconds(20);
        Topology after = cluster.await(cluster.admin().currentTopology());
        assertThat(after.cluster().getRepairs().getRecovery().getGroupsList()).isEmpty();
        assertThat(after.cluster().getSeqFloor()).isZero();
        cluster.assertHolds(sensors);
    }
}
