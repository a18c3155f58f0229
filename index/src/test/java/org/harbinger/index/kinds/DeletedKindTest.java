package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Expected;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.shard.ShardMachine;
import org.junit.jupiter.api.Test;

/** A deleted kind leaves no group in the metadata, no shard that answers, and no replica. */
class DeletedKindTest {
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);
    private static final Expected TWO_SHARDS = new Expected(
            2L * TestCluster.SHARD_SENSORS,
            IntStream.range(0, 40).mapToObj(n -> 51.4 + n / 200.0).toList(),
            IntStream.range(0, 40).mapToObj(n -> -0.3 + n / 200.0).toList());

    private final TestCluster cluster = new TestCluster(5, 3);

    @Test
    void shouldLeaveNoHalfOfASplitThatBeginsAtAnyStepOfItsDeletion() {
        for (int step = 0; step < 30; step++) {
            cluster.await(cluster.admin().putKind(NOISE));
            CompletableFuture<?> deletion = cluster.node("s2").admin().deleteKind(NOISE.name());
            cluster.sim.runFor(Duration.ofMillis(step));
            CompletableFuture<?> split = cluster.admin().expect(NOISE.name(), TWO_SHARDS);

            cluster.await(deletion);

            assertThat(groupsOfNoise()).as("step %d", step).isEmpty();
            cluster.await(split.handle((_, _) -> true));
        }
    }

    /** Its image may be on the way, and it would then answer for the next kind of that name. */
    @Test
    void shouldRetireAHalfThatWasStillEmpty() {
        cluster.await(cluster.admin().putKind(NOISE));
        GroupEntry parent = groupsOfNoise().getFirst();
        GroupEntry.Builder child = halfOf(parent);
        enter(child);
        Replicas replicas = ShardReplicas.of(cluster, "s0");
        cluster.await(replicas.create(
                child.getId(), replicas.local(parent.getId()).descriptor(), cluster.running(), Duration.ofSeconds(5)));

        cluster.await(cluster.admin().deleteKind(NOISE.name()));

        assertThat(replicas())
                .filteredOn(replica -> replica.id() == child.getId())
                .anyMatch(replica -> ((ShardMachine) replica.machine()).isRetired());
    }

    @Test
    void shouldClearAwayTheHalfOfASplitThatAnOlderReleaseLeft() {
        cluster.await(cluster.admin().putKind(NOISE));
        GroupEntry parent = groupsOfNoise().getFirst();
        cluster.await(cluster.admin().deleteKind(NOISE.name()));
        enter(halfOf(parent));

        cluster.await(cluster.admin().putKind(NOISE));
        cluster.await(cluster.registry().put(Sensor.of("meter", NOISE.name(), "north", 51.5, -0.12)));

        cluster.settle();
        assertThat(groupsOfNoise()).hasSize(1);
    }

    @Test
    void shouldDeleteItsReplicasOnServersThatStartedApart() {
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.start(server);
            cluster.sim.runFor(Duration.ofMillis(3_300));
        }
        cluster.settle();
        cluster.await(cluster.admin().putKind(NOISE));
        long shard = groupsOfNoise().getFirst().getId();

        cluster.await(cluster.admin().deleteKind(NOISE.name()));
        cluster.runSeconds(15);

        assertThat(replicas()).extracting(Group::id).doesNotContain(shard);
    }

    private static GroupEntry.Builder halfOf(GroupEntry parent) {
        GroupEntry.Builder half = parent.toBuilder().setId(parent.getId() + 1);
        half.getShardBuilder().setParent(parent.getId()).setFromCell(1);
        return half;
    }

    private void enter(GroupEntry.Builder group) {
        cluster.await(ShardReplicas.metadata(cluster, "s0").edit(_ -> List.of(Entries.of(group))));
    }

    private List<GroupEntry> groupsOfNoise() {
        return cluster.await(cluster.admin().currentTopology()).groups().stream()
                .filter(group -> group.getShard().getKind().equals(NOISE.name()))
                .toList();
    }

    private List<Group> replicas() {
        return cluster.running().stream()
                .flatMap(server -> ShardReplicas.groups(cluster, server).stream())
                .toList();
    }
}
