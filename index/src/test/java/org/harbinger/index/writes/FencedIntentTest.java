package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Leaver;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery by an older release could leave a shard with fences that the directory knows nothing of. */
@Tag("fast")
class FencedIntentTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 7})
    void shouldSaveARegistrationAboveAFenceThatTheDirectoryForgot(long fence) {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor dock = TestCluster.sensor("d", new Random(1));
        long shard = cluster.node().topology().shardAt(TestCluster.KIND, 0).group();
        Group replica = ShardReplicas.groups(cluster, "s0").stream()
                .filter(group -> group.id() == shard)
                .findFirst()
                .orElseThrow();
        Leaver.Builder left =
                Leaver.newBuilder().setId("d").setVersion(fence).setCell(Cells.of(dock.lat(), dock.lon()));
        cluster.await(replica.propose(Command.newBuilder()
                .setDepart(Depart.newBuilder().addRows(left))
                .build()
                .toByteString()));

        cluster.await(cluster.registry().put(dock));

        cluster.assertHolds(List.of(dock));
        assertThat(cluster.await(cluster.registry().get("d")).version()).isGreaterThan(fence);
    }
}
