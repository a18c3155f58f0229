package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

class RepairBesideSlowDiskTest {
    @Test
    void shouldReplaceADeadCopyOfAShardThatTakesPushes() {
        TestCluster cluster = new TestCluster(1, 6);
        String id = cluster.register(1).getFirst().id();
        String leader = cluster.settle().groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow()
                .leader();
        IndexNode node = cluster.node(leader);
        List<String> followers =
                members(node).stream().filter(name -> !name.equals(leader)).toList();
        String dead = followers.getLast();
        cluster.machine(followers.get(2)).disk().slow(Duration.ofSeconds(2));
        cluster.machine(dead).crash();

        for (int push = 0; push < 1_200; push++) {
            PushedReading reading =
                    PushedReading.of(id, 5, cluster.clock(leader).wallMillis());
            var _ = node.registry().push(List.of(reading), "");
            cluster.sim.runFor(Duration.ofMillis(100));
        }

        assertThat(members(node)).hasSize(5).doesNotContain(dead);
    }

    private static List<String> members(IndexNode node) {
        return node.topology().shardsOf(TestCluster.KIND).getFirst().members();
    }
}
