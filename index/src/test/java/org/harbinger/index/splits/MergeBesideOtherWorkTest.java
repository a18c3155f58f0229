package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.Merges;
import org.harbinger.index.Rescues;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Something else happens to the cluster just as a merge has taken one of its steps. */
class MergeBesideOtherWorkTest {
    private static final int SENSORS = 40;

    enum Step {
        NAMED,
        SEALED,
        FILLED,
        COMPLETE,
        DROPPED,
        ACTIVATED,
        ENDED
    }

    private final TestCluster cluster = new TestCluster(4, 3);
    private final Map<String, Long> seqs = new HashMap<>();
    private List<Sensor> sensors;
    private ShardRange lower;
    private ShardRange donor;

    @BeforeEach
    void makeTwoShards() {
        sensors = cluster.register(SENSORS);
        cluster.settle();
        cluster.await(cluster.admin().splitBusiest(1));
        cluster.settle();
        sensors.forEach(cluster::demand);
        lower = cluster.node().topology().shardsOf(KIND).getFirst();
        donor = cluster.node().topology().shardsOf(KIND).getLast();
        assertNoNumberFalls("s0");
    }

    @ParameterizedTest
    @EnumSource
    void shouldEndAfterAPowerCut(Step step) {
        mergeUntil(step);
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        all.forEach(cluster::start);

        assertMerged();
    }

    @ParameterizedTest
    @EnumSource
    void shouldEndWhenItsLeaderComesBackOnAnOldDisk(Step step) {
        String leader = ShardReplicas.of(cluster, "s0").local(lower.group()).leader();
        SimDisk.Image old = cluster.machine(leader).disk().copy();
        mergeUntil(step);
        cluster.machine(leader).losePower();
        cluster.machine(leader).disk().restore(old);
        cluster.start(leader);

        assertMerged();
    }

    @ParameterizedTest
    @EnumSource
    void shouldIgnoreAControllerThatWakesAfterTheNextSplit(Step step) {
        String leader =
                ShardReplicas.of(cluster, "s0").local(Topology.METADATA_GROUP).leader();
        mergeUntil(step);
        cluster.machine(leader).pause();
        cluster.runSeconds(30);
        assertThat(cluster.await(cluster.admin().splitBusiest(1))).isOne();
        cluster.machine(leader).resume();

        cluster.settle();
        cluster.assertHolds(sensors);
        assertThat(cluster.status().sensors()).isEqualTo(SENSORS);
    }

    @ParameterizedTest
    @EnumSource
    void shouldBeRescuedFromOneServer(Step step) {
        mergeUntil(step);
        cluster.running().forEach(server -> cluster.machine(server).crash());

        Rescues.File file = Rescues.rescue(cluster, List.of("s0"));

        assertThat(file.sensors()).containsExactlyInAnyOrderElementsOf(sensors);
        assertThat(file.lacksSensors()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void shouldBeRescuedFromAllServersWithItsReadings(Step step) {
        mergeUntil(step);
        List<String> all = cluster.running();
        all.forEach(server -> cluster.machine(server).crash());

        Rescues.File file = Rescues.rescue(cluster, all);

        assertThat(file.sensors()).containsExactlyInAnyOrderElementsOf(sensors);
        assertThat(file.rows()).allMatch(row -> row.reading() != null);
    }

    @ParameterizedTest
    @EnumSource
    void shouldLetABackupListEverySensorWithItsReading(Step step) {
        mergeUntil(step);

        assertThat(cluster.listAll()).hasSize(SENSORS).allMatch(row -> row.reading() != null);
    }

    @ParameterizedTest
    @EnumSource
    void shouldRaiseEveryNumberForARestoreAndTurnNoneBack(Step step) {
        cluster.await(cluster.admin().markRestore(true));
        mergeUntil(step);

        cluster.admin().beginRestore(5);
        for (int look = 0; look < 500; look++) {
            assertNoNumberFalls("s" + look % 3);
            cluster.sim.runFor(Duration.ofMillis(4));
        }

        assertThat(seqs.values()).hasSize(SENSORS).allMatch(seq -> seq > 1L << 40);
    }

    @ParameterizedTest
    @EnumSource
    void shouldGoWithItsKind(Step step) {
        sensors.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));
        sensors = List.of();
        var kind = cluster.node().topology().kind(KIND);
        mergeUntil(step);

        assertThat(cluster.await(cluster.admin().deleteKind(KIND))).isTrue();
        cluster.await(cluster.admin().putKind(kind));
        sensors = cluster.register(SENSORS);

        cluster.runSeconds(60);
        assertMerged();
        assertThat(ShardReplicas.docks(cluster, "s0")).hasSize(1);
    }

    /** It still counts the donor's twice while they are being copied. */
    @Test
    void shouldCountEachSensorOnceInTheStatus() {
        mergeUntil(Step.COMPLETE);

        for (int look = 0; look < 30; look++) {
            assertThat(cluster.status().sensors()).as("look %d", look).isEqualTo(SENSORS);
            cluster.sim.runFor(Duration.ofMillis(100));
        }
    }

    private void assertMerged() {
        cluster.settle();
        assertThat(Merges.isAnyUnderWay(cluster.node().topology())).isFalse();
        assertThat(cluster.node().topology().shardsOf(KIND)).hasSize(1);
        cluster.assertHolds(sensors);
        cluster.running().forEach(server -> assertNoNumberFalls(server));
    }

    private void assertNoNumberFalls(String server) {
        Rows rows = cluster.search(server, TestCluster.everything().withThresholds(0.9, 0))
                .rows();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.hasReading(row)) {
                assertThat(rows.seq(row)).isGreaterThanOrEqualTo(seqs.getOrDefault(rows.id(row), 0L));
                seqs.put(rows.id(row), rows.seq(row));
            }
        }
    }

    private void mergeUntil(Step step) {
        cluster.admin().beginMerge(donor.group());
        assertThat(cluster.sim.runUntil(() -> hasReached(step), Duration.ofSeconds(60)))
                .isTrue();
    }

    private boolean hasReached(Step step) {
        Topology topology = cluster.node("s0").topology();
        return switch (step) {
            case NAMED -> Merges.isAnyUnderWay(topology);
            case SEALED -> has(donor, info -> info.getWritableToCell() == donor.fromCell());
            case FILLED -> has(lower, info -> info.getSensors() == sensors.size());
            case COMPLETE -> has(lower, info -> info.getToCell() == donor.toCell());
            case DROPPED -> has(donor, info -> info.getToCell() == donor.fromCell());
            case ACTIVATED -> has(lower, info -> info.getWritableToCell() == donor.toCell());
            case ENDED -> topology.group(donor.group()) == null;
        };
    }

    private boolean has(ShardRange shard, Predicate<ShardInfo> test) {
        return ShardReplicas.of(cluster, "s0").local(shard.group()).machine() instanceof ShardMachine machine
                && test.test(machine.info());
    }
}
