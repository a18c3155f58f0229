package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.runtime.Checksum;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are made during and after the rebuilding of a directory partition that had no replica left. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class RebuiltDirectoryTest {
    /** Otherwise the recovery must force the metadata too. */
    @Parameter
    boolean metadataKeepsMajority;

    private final TestCluster cluster = TestCluster.withThreeCopies(4, 7);
    private List<String> lost;

    /** Sensors whose row is in the partition that will be lost, and whose shard will not notice. */
    private List<Sensor> sensors;

    @BeforeEach
    void findAPartitionToLose() {
        List.of("s0", "s1", "s2")
                .forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        List<Sensor> all = cluster.register(300);
        cluster.settle();
        for (int added = 7; ; added++) {
            Topology metadata = cluster.node().topology();
            for (GroupEntry partition : metadata.directoryGroups()) {
                lost = new ArrayList<>(partition.getMembersList());
                if (!metadataKeepsMajority) {
                    // Groups in different crews share no server, so the metadata may need losses of its own.
                    metadata.membersOf(Topology.METADATA_GROUP).stream()
                            .filter(server -> !partition.getMembersList().contains(server))
                            .skip(1)
                            .forEach(lost::add);
                }
                sensors = all.stream()
                        .filter(one -> partitionOf(one) == partition.getDirectoryPartition())
                        .filter(one -> shardOf(one).members().stream().noneMatch(lost::contains))
                        .toList();
                long metadataCopiesLeft = metadata.membersOf(Topology.METADATA_GROUP).stream()
                        .filter(server -> !lost.contains(server))
                        .count();
                if ((metadataKeepsMajority ? metadataCopiesLeft >= 2 : metadataCopiesLeft == 1)
                        && 2 * lost.size() < metadata.servers().size()
                        && sensors.stream().map(this::shardOf).distinct().count() > 1) {
                    return;
                }
            }
            assertThat(added).isLessThan(20);
            cluster.start("s" + added);
            cluster.settle();
        }
    }

    @Test
    void shouldStillKnowTheSharesOfADeviceWhosePartitionWasLost() {
        String device = sensors.getFirst().id();
        cluster.await(cluster.registry().put(sensors.get(0).withDevice(device, 20)));
        loseThePartition();
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.await(cluster.admin().markRestore(false));

        assertThat(cluster.refusal(cluster.registry().put(sensors.get(1).withDevice(device, 11))))
                .hasMessageContaining("holds 20");
        cluster.await(cluster.registry().put(sensors.get(1).withDevice(device, 10)));
    }

    @Test
    void shouldKeepASensorThatIsRegisteredAgainAfterTheRecovery() {
        Sensor sensor = sensors.getFirst();
        cluster.await(cluster.registry().delete(sensor.id()));
        loseThePartition();
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.await(cluster.admin().markRestore(false));
        cluster.runSeconds(60);

        assertThat(cluster.await(cluster.registry().put(sensor)).change()).hasToString("CREATED");

        assertThat(cluster.await(cluster.registry().getAll(List.of(sensor.id()), false)))
                .as("the sensor whose registration was just acknowledged")
                .hasSize(1);
    }

    @Test
    void shouldKeepAChangeThatIsAcknowledgedWhileTheRecoveryRuns() {
        loseThePartition();
        List<Sensor> changed =
                sensors.stream().map(one -> TestCluster.named(one, "changed")).toList();

        recoverWhileAClientKeepsSaving(changed);

        assertThat(cluster.await(cluster.registry()
                        .getAll(changed.stream().map(Sensor::id).toList(), false)))
                .filteredOn(found -> !found.sensor().name().equals("changed"))
                .extracting(found -> found.sensor().id())
                .as("sensors whose acknowledged change is gone")
                .isEmpty();
    }

    @Test
    void shouldGiveOneOwnerToASensorThatMovesWhileTheRecoveryRuns() {
        Sensor before = sensors.getFirst();
        Sensor other = sensors.stream()
                .filter(one -> !shardOf(one).equals(shardOf(before)))
                .findFirst()
                .orElseThrow();
        Sensor moved = Sensor.of(before.id(), KIND, before.gateway(), other.lat() + 1e-4, other.lon());
        loseThePartition();

        recoverWhileAClientKeepsSaving(List.of(moved));
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        cluster.transmissions.clear();
        long endNanos = cluster.sim.nowNanos() + Duration.ofMinutes(59).toNanos();
        while (cluster.sim.nowNanos() < endNanos) {
            cluster.demand(before);
            cluster.demand(moved);
            cluster.runSeconds(10);
        }
        assertThat(cluster.transmissions.get(before.id()).size())
                .as("contacts in 59 minutes")
                .isLessThanOrEqualTo(30);
        assertThat(TestCluster.ids(cluster.search(cluster.running().getLast(), TestCluster.everything())))
                .doesNotHaveDuplicates();
    }

    /** The server that took the request is among the lost, so nobody finishes the move. */
    @ParameterizedTest
    @ValueSource(ints = {6_500, 7_000, 7_500, 8_000, 8_500, 9_000})
    void shouldReadASensorAgainWhoseMoveWasCutShort(int movingMicros) {
        Sensor sensor = sensors.getFirst();
        cluster.node(lost.getFirst())
                .registry()
                .put(Sensor.of(sensor.id(), KIND, sensor.gateway(), sensor.lat() + 1e-4, sensor.lon()));
        cluster.sim.runFor(Duration.ofNanos(movingMicros * 1_000L));
        loseThePartition();
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.await(cluster.admin().markRestore(false));
        cluster.await(cluster.registry().put(sensor));
        cluster.runSeconds(600);

        Rows rows = cluster.demand(sensor).rows();
        assertThat(rows.label(0)).as("because of %s", rows.reason(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    private void loseThePartition() {
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
    }

    /** The client repeats its write after each 503, as the manual tells it to, until that is acknowledged. */
    private void recoverWhileAClientKeepsSaving(List<Sensor> rows) {
        CompletableFuture<List<String>> recovery = cluster.admin().forceRecoveryOfCopies(lost);
        long startNanos = cluster.sim.nowNanos();
        CompletableFuture<?> attempt;
        int tries = 0;
        do {
            if (metadataKeepsMajority) {
                assertThat(tries++).isLessThan(10_000);
            }
            // Metadata that is forced first waits for 35 s, during which each try is refused at once.
            assertThat(Duration.ofNanos(cluster.sim.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(60));
            attempt = cluster.registry().putAll(rows);
            cluster.await(attempt.exceptionally(_ -> null));
        } while (attempt.isCompletedExceptionally());
        cluster.await(recovery);
        cluster.await(cluster.admin().markRestore(false));
        cluster.runSeconds(60);
    }

    private ShardRange shardOf(Sensor sensor) {
        return cluster.node().topology().shardAt(KIND, Cells.of(sensor.lat(), sensor.lon()));
    }

    private int partitionOf(Sensor sensor) {
        return Math.floorMod(
                Checksum.crc32c(sensor.id().getBytes(StandardCharsets.UTF_8)),
                cluster.node().topology().directoryGroups().size());
    }
}
