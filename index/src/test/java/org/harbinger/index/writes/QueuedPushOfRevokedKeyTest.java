package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard's disks stall. A key's push of 9 queues behind another's push of 3, and then the key is revoked. */
@Tag("fast")
class QueuedPushOfRevokedKeyTest {
    private static final Sensor DOCK = new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false);

    private final TestCluster cluster = TestCluster.withThreeCopies(3, 6);

    @BeforeEach
    void revokeDuringTheStall() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.await(cluster.admin().putKey(new ApiKey("feed", "secret", 0, "north")));
        List<GroupStatus> groups = cluster.settle().groups();
        List<String> holders = groups.getFirst().members();
        GroupStatus shard =
                groups.stream().filter(one -> one.sensors() > 0).findFirst().orElseThrow();
        List<String> stalled = shard.members().stream()
                .sorted(Comparator.comparing(holders::contains))
                .limit(2)
                .toList();
        IndexNode node = cluster.node(holders.stream()
                .filter(name -> !stalled.contains(name))
                .findFirst()
                .orElseThrow());
        stalled.forEach(name -> cluster.machine(name).disk().setHung(true));

        var _ = push(node, 3);
        cluster.sim.runFor(Duration.ofMillis(100));
        RequestArrival withKey = new RequestArrival(node.clock(), 0, _ -> requireKey(node), RequestArrival.Terms.NONE);
        CompletableFuture<?> queued = withKey.during(() -> push(node, 9));
        cluster.sim.runFor(Duration.ofMillis(100));
        CompletableFuture<Boolean> revoked = node.admin().deleteKey("feed");
        cluster.sim.runFor(Duration.ofMillis(100));
        assertThat(node.topology().key("feed")).isNull();
        assertThat(queued).isNotDone();

        stalled.forEach(name -> cluster.machine(name).disk().setHung(false));
        assertThat(cluster.await(revoked)).isTrue();
        cluster.await(queued.handle((_, _) -> true));
    }

    @Test
    void shouldNotBeSaved() {
        assertThat(cluster.await(cluster.registry().get(DOCK.id())).reading().value())
                .isEqualTo(3);
    }

    private CompletableFuture<?> push(IndexNode node, double value) {
        return node.registry().push(List.of(PushedReading.of(DOCK.id(), value, cluster.sim.nowMillis())), "north");
    }

    /** Stands in for the check that the HTTP front gives each request. */
    private static void requireKey(IndexNode node) {
        if (node.topology().key("feed") == null) {
            throw new Refusal(Refusal.Code.UNAUTHORIZED, "that key has been revoked");
        }
    }
}
