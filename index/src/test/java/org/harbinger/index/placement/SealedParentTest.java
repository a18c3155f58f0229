package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Replicas;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.Test;

/** A split was cut short after its parent was sealed, and its child is to move to a server that has just died. */
class SealedParentTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final TestCluster cluster = TestCluster.withThreeCopies(1, 4);

    @Test
    void shouldTakeWritesAgainThoughTheChildCannotBePlaced() {
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        Topology before = cluster.node().topology();
        GroupEntry parent =
                before.group(before.shardsOf(TestCluster.KIND).getFirst().group());
        List<String> members = parent.getMembersList();
        String server = members.getFirst();
        String spare = cluster.running().stream()
                .filter(other -> !members.contains(other))
                .findFirst()
                .orElseThrow();
        GroupEntry.Builder half = parent.toBuilder().setId(1_000).setWanted(2, spare);
        half.getShardBuilder().setParent(parent.getId()).setFromCell(1);
        GroupEntry child = half.build();
        Replicas replicas = ShardReplicas.of(cluster, server);
        cluster.machine(spare).crash();
        cluster.runSeconds(3);

        // The group becomes a child only once it has a leader, or the controller would go on with the split by itself.
        GroupEntry.Builder idle = parent.toBuilder().setId(child.getId());
        idle.getShardBuilder().setKind("parking-bay").setFromCell(Cells.END);
        enter(server, idle);
        cluster.await(replicas.create(child.getId(), GroupRole.of(child).descriptor(), members, TIMEOUT));
        cluster.await(replicas.submit(
                parent.getId(),
                members,
                Split.seal(child, before.version()).build().toByteString(),
                TIMEOUT));
        cluster.runSeconds(3);
        enter(server, half);
        var removal = cluster.node(server).registry().delete(sensors.getFirst().id());
        cluster.runSeconds(15);

        assertThat(removal).isCompletedWithValue(true);
        assertThat(cluster.completeIds(server).orElseThrow()).hasSize(39);
    }

    private void enter(String server, GroupEntry.Builder group) {
        cluster.await(ShardReplicas.metadata(cluster, server).edit(_ -> List.of(Entries.of(group))));
    }
}
