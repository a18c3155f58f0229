package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.sim.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link between the metadata leader and another group's leader is broken in one direction only. */
class OneWayLinkTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(1, 7);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldRebuildADeadServersCopyAndTakeTheOtherBackOnceItIsReached(boolean fromTheMetadataLeader) {
        cluster.register(300);
        cluster.runSeconds(60);
        List<GroupStatus> groups = cluster.settle().groups();
        String metadataLeader = groups.getFirst().leader();
        GroupStatus victim = groups.stream()
                .filter(group -> !group.members().contains(metadataLeader))
                .filter(group -> mayDie(group, groups).isPresent())
                .findFirst()
                .orElseThrow();
        String dead = mayDie(victim, groups).orElseThrow();
        Machine one = cluster.machine(metadataLeader);
        Machine other = cluster.machine(victim.leader());
        cluster.sim.network().cut(fromTheMetadataLeader ? one : other, fromTheMetadataLeader ? other : one);
        cluster.machine(dead).losePower();
        cluster.runSeconds(200);

        assertThat(cluster.await(cluster.node(metadataLeader).admin().status()).groups())
                .allMatch(group -> group.copies() == 3);

        cluster.sim.network().heal();
        cluster.runSeconds(10);
        assertThat(cluster.node(metadataLeader).topology().isDown(victim.leader()))
                .isFalse();
    }

    /** A follower whose death leaves every group a majority, which one of just it and the link's ends would lack. */
    private static Optional<String> mayDie(GroupStatus victim, List<GroupStatus> groups) {
        String metadataLeader = groups.getFirst().leader();
        return victim.members().stream()
                .filter(name -> !name.equals(victim.leader()))
                .filter(name -> groups.stream()
                        .noneMatch(
                                group -> group.members().containsAll(List.of(metadataLeader, victim.leader(), name))))
                .findFirst();
    }
}
