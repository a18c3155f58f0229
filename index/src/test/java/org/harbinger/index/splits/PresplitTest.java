package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.SHARD_SENSORS;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Expected;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.Test;

/** Splitting shards ahead of a bulk load, on a simulated cluster. */
class PresplitTest {
    private final TestCluster cluster = new TestCluster(1, 4);
    private final Random random = new Random(1);
    private final List<Sensor> coming = IntStream.range(0, 11 * SHARD_SENSORS)
            .mapToObj(n -> TestCluster.sensor("coming" + n, random))
            .toList();

    @Test
    void shouldLeaveNothingToSplitDuringTheLoadAndChangeNothingWhenRepeated() {
        assertThat(cluster.await(expect(coming))).isEqualTo(11);
        cluster.await(cluster.registry().putAll(coming));
        assertThat(cluster.await(expect(coming))).isEqualTo(11);
        assertThat(cluster.settle().groups())
                .filteredOn(group -> group.holds().equals(KIND))
                .map(GroupStatus::sensors)
                .isEqualTo(Collections.nCopies(11, (long) SHARD_SENSORS));
        cluster.assertHolds(coming);
    }

    @Test
    void shouldKeepSensorsThatAreThereOrArriveMeanwhile() {
        List<Sensor> present = cluster.register(2 * SHARD_SENSORS);
        CompletableFuture<Integer> split = expect(coming);
        cluster.await(cluster.registry().putAll(coming));
        assertThat(cluster.await(split)).isGreaterThan(7);
        cluster.settle();
        cluster.assertHolds(Stream.concat(present.stream(), coming.stream()).toList());
    }

    @Test
    void shouldNotCutSensorsThatShareAPlace() {
        assertThat(cluster.await(expect(Collections.nCopies(500, coming.getFirst()))))
                .isOne();
    }

    private CompletableFuture<Integer> expect(List<Sensor> sensors) {
        return cluster.admin()
                .expect(
                        KIND,
                        new Expected(
                                sensors.size(),
                                sensors.stream().map(Sensor::lat).toList(),
                                sensors.stream().map(Sensor::lon).toList()));
    }
}
