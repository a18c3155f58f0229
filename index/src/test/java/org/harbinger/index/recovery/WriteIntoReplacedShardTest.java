package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard is lost whole, and a write that was under way reaches its replacement before the recovery has looked at that. */
@Tag("fast")
class WriteIntoReplacedShardTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(1, 7);

    @Test
    void shouldNotTakeASensorBackToWhereItWasLongBefore() {
        List<Sensor> sensors = cluster.register(200);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        ShardRange doomed = metadata.shardsOf(KIND).stream()
                .filter(shard ->
                        shard.members().stream().noneMatch(metadata.membersOf(Topology.METADATA_GROUP)::contains))
                .findFirst()
                .orElseThrow();
        Sensor resident = first(sensors, group -> group == doomed.group());
        Sensor moved = first(sensors, group -> !doomed.members().containsAll(metadata.membersOf(group)));
        cluster.await(cluster.registry().put(beside(resident, moved.id())));

        doomed.members().forEach(server -> cluster.machine(server).crash());
        // These are refused, and the directory goes on trying to place them.
        IntStream.range(0, 6).forEach(n -> cluster.registry().put(beside(resident, "late" + n)));
        cluster.runSeconds(2);
        String asked = cluster.running().getLast();
        CompletableFuture<List<String>> recovery = cluster.node(asked).admin().forceRecovery(doomed.members());
        assertThat(cluster.sim.runUntil(() -> hasReplaced(doomed), Duration.ofMinutes(1)))
                .isTrue();
        cluster.machine(asked).pause();
        cluster.runSeconds(2);
        cluster.machine(asked).resume();

        assertThat(cluster.await(recovery))
                .anyMatch(line -> line.startsWith("These sensors are missing")
                        && List.of(line.split("[:,] ", -1)).contains(moved.id()));
    }

    @Test
    void shouldRefuseToRemoveALostSensorAtEveryMomentOfTheRecovery() {
        List<Sensor> sensors = cluster.register(200);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        ShardRange doomed = metadata.shardsOf(KIND).stream()
                .filter(shard ->
                        shard.members().stream().noneMatch(metadata.membersOf(Topology.METADATA_GROUP)::contains))
                .findFirst()
                .orElseThrow();
        String lost = first(sensors, group -> group == doomed.group()).id();
        doomed.members().forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
        CompletableFuture<List<String>> recovery = cluster.admin().forceRecovery(doomed.members());
        assertThat(cluster.sim.runUntil(() -> hasReplaced(doomed), Duration.ofMinutes(1)))
                .isTrue();

        List<CompletableFuture<Boolean>> removals = new ArrayList<>();
        while (!recovery.isDone() && removals.size() < 2_000) {
            removals.add(cluster.registry().delete(lost));
            cluster.sim.runFor(Duration.ofMillis(5));
        }
        cluster.await(recovery);
        cluster.runSeconds(40);

        assertThat(removals).isNotEmpty().allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private boolean hasReplaced(ShardRange lost) {
        Topology metadata = cluster.node().topology();
        long group = metadata.shardAt(KIND, lost.fromCell()).group();
        return group != lost.group() && metadata.group(group).getCreated();
    }

    private Sensor first(List<Sensor> sensors, LongPredicate isInGroup) {
        Topology metadata = cluster.node().topology();
        return sensors.stream()
                .filter(one -> isInGroup.test(
                        metadata.shardAt(KIND, Cells.of(one.lat(), one.lon())).group()))
                .findFirst()
                .orElseThrow();
    }

    private static Sensor beside(Sensor neighbour, String id) {
        return Sensor.of(id, KIND, neighbour.gateway(), neighbour.lat(), neighbour.lon());
    }
}
