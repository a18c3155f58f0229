package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.StrandedGroups;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A recovery that forces a partition of the directory costs nothing that an intact shard holds. */
@Tag("fast")
class IntactShardsTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(4, 8);
    private final List<Sensor> sensors = cluster.register(30);
    private final StrandedGroups stranded = aPartitionAndNoSensor();

    @Test
    void shouldKeepPushedReadingsThoughTheSurvivorMissedTheEndOfAWrite() {
        String survivor = stranded.holders().getFirst();
        IndexNode writer = cluster.node(stranded.lost().getFirst());
        List<CompletableFuture<?>> writes = new ArrayList<>();
        // The writes are staggered, so that the survivor stops at a different step of each.
        for (Sensor one : sensors) {
            writes.add(writer.registry().put(TestCluster.named(one, "changed")));
            cluster.sim.runFor(Duration.ofMillis(1));
        }
        cluster.machine(survivor).crash();
        writes.forEach(cluster::await);
        cluster.runSeconds(5);
        long takenMillis = cluster.sim.nowMillis();
        List<PushedReading> readings = sensors.stream()
                .map(one -> PushedReading.of(one.id(), 9, takenMillis))
                .toList();
        cluster.await(writer.registry().push(readings, ""));
        assertThat(cluster.listAll()).allMatch(one -> one.reading() != null);
        stranded.lost().forEach(server -> cluster.machine(server).crash());
        cluster.start(survivor);
        cluster.runSeconds(10);

        cluster.await(cluster.admin().forceRecovery(stranded.lost()));

        cluster.assertHolds(
                sensors.stream().map(one -> TestCluster.named(one, "changed")).toList());
        assertThat(cluster.listAll())
                .filteredOn(one -> one.reading() == null)
                .extracting(one -> one.sensor().id())
                .isEmpty();
    }

    @Test
    void shouldFindNoLossInAKindThatWasAddedMeanwhile() {
        stranded.lost().forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);

        CompletableFuture<?> recovery = cluster.admin().forceRecovery(stranded.lost());
        cluster.sim.runUntil(() -> cluster.node().topology().isRecovering(), Duration.ofMinutes(1));
        CompletableFuture<?> added = cluster.admin().putKind(new Kind("noise", "dB", Family.CONTINUOUS, 0, 140));
        cluster.await(recovery);
        cluster.await(added);

        cluster.assertHolds(sensors);
    }

    private StrandedGroups aPartitionAndNoSensor() {
        cluster.runSeconds(60);
        cluster.settle();
        List<String> ofShard =
                cluster.node().topology().shardsOf(TestCluster.KIND).getFirst().members();
        Placing.moveMetadata(cluster, ofShard);
        return StrandedGroups.any(
                cluster,
                1,
                new Random(1),
                loss -> loss.metadata().directoryGroups().stream()
                                .anyMatch(partition -> loss.holders().containsAll(partition.getMembersList()))
                        && ofShard.stream().filter(loss.holders()::contains).count() < 2);
    }
}
