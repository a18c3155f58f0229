package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One link of 780 is broken: that between the metadata leader and the leader of a shard. */
class LinkToMetadataLeaderTest {
    private final TestCluster cluster = new TestCluster(1, 40);
    private List<Sensor> sensors;
    private GroupStatus shard;
    private String bystander;

    @BeforeEach
    void breakOneLink() {
        sensors = cluster.register(2_000);
        cluster.settle();
        cluster.runSeconds(40);
        List<GroupStatus> groups = cluster.settle().groups();
        GroupStatus metadata = groups.getFirst();
        shard = groups.stream()
                .filter(group -> group.sensors() > 0)
                .filter(group -> groups.stream()
                        .noneMatch(other -> other.members().contains(metadata.leader())
                                && other.members().stream().anyMatch(group.members()::contains)))
                .findFirst()
                .orElseThrow();
        bystander = cluster.running().stream()
                .filter(name ->
                        !shard.members().contains(name) && !metadata.members().contains(name))
                .findFirst()
                .orElseThrow();
        cluster.sim.network().cut(cluster.machine(metadata.leader()), cluster.machine(shard.leader()));
        cluster.sim.network().cut(cluster.machine(shard.leader()), cluster.machine(metadata.leader()));
        cluster.runSeconds(300);
    }

    @Test
    void statusDoesNotCallAGroupLeaderlessThatTakesWrites() {
        List<Sensor> changed = sensors.stream()
                .map(sensor -> sensor.withAttributes(Map.of("covered", "yes")))
                .toList();
        assertThat(cluster.await(cluster.node(bystander).registry().putAll(changed))
                        .refused())
                .isEmpty();

        ClusterStatus status = cluster.await(cluster.node(bystander).admin().status());
        assertThat(status.health()).as("%s", status.problems()).isNotEqualTo(ClusterStatus.Health.IMPAIRED);
    }

    @Test
    void aDeadServersCopyIsRebuiltAllTheSame() {
        String follower = shard.members().stream()
                .filter(name -> !name.equals(shard.leader()))
                .findFirst()
                .orElseThrow();
        cluster.machine(follower).crash();
        cluster.runSeconds(600);

        GroupEntry group =
                Objects.requireNonNull(cluster.node(bystander).topology().group(shard.id()));
        assertThat(group.getMembersList()).hasSize(5).doesNotContain(follower);
    }
}
