package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The docks' shard has lost its majority, and a river gauge is changed into a dock, which moves it there. */
@Tag("fast")
class PushDuringStuckMoveTest {
    private static final String ID = "m";

    private final TestCluster cluster = TestCluster.withThreeCopies(3, 9);
    private Duration waited = Duration.ZERO;

    @BeforeEach
    void pushDuringTheMove() {
        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12)));
        long docks = cluster.settle().groups().stream()
                .filter(one -> one.sensors() > 0)
                .findFirst()
                .orElseThrow()
                .id();
        cluster.await(cluster.registry().put(Sensor.of(ID, "river-gauge", "north", 51.5, -0.12)));
        majorityOfOnly(docks).forEach(name -> cluster.machine(name).crash());
        var _ = cluster.registry().put(Sensor.of(ID, TestCluster.KIND, "north", 51.5, -0.12));
        cluster.runSeconds(10);

        long beganNanos = cluster.sim.nowNanos();
        PushedReading reading = PushedReading.of(ID, 1, cluster.sim.nowMillis());
        Refusal refusal = cluster.refusal(cluster.registry().push(List.of(reading), ""));
        waited = Duration.ofNanos(cluster.sim.nowNanos() - beganNanos);
        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void shouldBeRefusedWithinTwoSeconds() {
        assertThat(waited).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void shouldNotFailAnotherRequestsPushInTheSameWave() {
        long now = cluster.sim.nowMillis();
        var _ = cluster.registry().push(List.of(PushedReading.of(ID, 1, now)), "");
        var _ = cluster.registry().push(List.of(PushedReading.of(ID, 1, now)), "");

        var other = cluster.registry().push(List.of(PushedReading.of("unknown", 1, now)), "");

        assertThat(cluster.await(other).refused()).hasSize(1);
    }

    /** Two of the shard's servers that share no other group that is in use. */
    private List<String> majorityOfOnly(long shard) {
        List<GroupStatus> groups = cluster.settle().groups();
        Topology metadata = cluster.node().topology();
        List<GroupStatus> needed = groups.stream()
                .filter(one -> one.id() != shard)
                .filter(one -> one.sensors() > 0
                        || one.id() == Topology.METADATA_GROUP
                        || metadata.directoryGroups().stream().anyMatch(partition -> partition.getId() == one.id()))
                .toList();
        List<String> members = metadata.membersOf(shard);
        return members.stream()
                .map(spared ->
                        members.stream().filter(name -> !name.equals(spared)).toList())
                .filter(pair -> needed.stream().noneMatch(one -> one.members().containsAll(pair)))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no such pair in " + groups));
    }
}
