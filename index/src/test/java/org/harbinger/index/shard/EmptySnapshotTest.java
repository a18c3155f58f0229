package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.harbinger.cluster.Group;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A replica that has inherited a state may be sent a snapshot from before its shard had one. */
class EmptySnapshotTest {
    @Test
    void replacesTheWholeState() throws IOException {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.register(10);
        cluster.settle();
        ShardMachine follower = cluster.running().stream()
                .flatMap(server -> cluster.node(server).groups().stream())
                .filter(group -> !group.isLeading())
                .map(Group::machine)
                .filter(machine ->
                        machine instanceof ShardMachine shard && shard.info().getSensors() > 0)
                .map(ShardMachine.class::cast)
                .findFirst()
                .orElseThrow();

        follower.restore(InputStream.nullInputStream());

        assertThat(follower.contents()).isNull();
        assertThat(follower.info().getSensors()).isZero();
    }
}
