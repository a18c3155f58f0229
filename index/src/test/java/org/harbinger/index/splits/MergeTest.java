package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.Merges;
import org.harbinger.index.Movers;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.Split;
import org.harbinger.index.shard.wire.Absorb;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Hold;
import org.harbinger.index.shard.wire.Recover;
import org.harbinger.index.shard.wire.StateHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dmerges.seeds=N} tries more seeds. */
class MergeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private TestCluster cluster = new TestCluster(1, 3);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("merges.seeds", 3));
    }

    @Test
    void shouldKeepEachSensorWithItsReadingAndItsDebt() {
        List<Sensor> sensors = twoShards();
        Sensor upper = sensors.getLast();
        for (int read = 0; read < 6; read++) {
            cluster.demand(upper);
            cluster.runSeconds(7);
        }
        int reads = cluster.transmissions.get(upper.id()).size();
        long seq = cluster.demand(upper).rows().seq(0);

        merge();
        cluster.runSeconds(20);

        cluster.assertHolds(sensors);
        assertThat(cluster.demand(upper).rows().seq(0)).isEqualTo(seq);
        assertThat(cluster.transmissions.get(upper.id())).hasSize(reads);
        cluster.runSeconds(120);
        assertThat(cluster.demand(upper).rows().seq(0)).isGreaterThan(seq);
        assertThat(ShardReplicas.docks(cluster, "s0")).hasSize(1);
    }

    /** The busy half has far higher change numbers than the other's pin, and has dropped the departure records of many. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldGoOnWithAListingAsOfItsFirstPage(boolean lowerWasBusy) {
        List<Sensor> sensors = twoShards();
        Sensor busy = lowerWasBusy ? sensors.getFirst() : sensors.getLast();
        for (int change = 0; change < 100; change++) {
            cluster.await(cluster.registry().delete(busy.id()));
            cluster.await(cluster.registry().put(busy));
        }
        cluster.runSeconds(330);
        Query query = TestCluster.nearby().withLimit(5);
        Answer page = cluster.search("s0", query);
        List<String> listed = new ArrayList<>(TestCluster.ids(page));
        Random random = new Random(1);
        for (int n = 0; n < sensors.size(); n += 2) {
            cluster.await(
                    cluster.registry().put(TestCluster.sensor(sensors.get(n).id(), random)));
            cluster.await(cluster.registry().delete(sensors.get(n + 1).id()));
        }

        merge();
        cluster.runSeconds(60);

        while (page.nextCursor() != null) {
            page = cluster.search("s1", query.withCursor(page.nextCursor()));
            assertThat(page.complete()).isTrue();
            listed.addAll(TestCluster.ids(page));
        }
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(
                        sensors.stream().map(Sensor::id).toList());
    }

    /** A server that stalls during the first page cannot keep the pins, so the cursor has one for each shard. */
    @Test
    void shouldGoOnWithALongCursorOnceMostOfItsShardsHaveMerged() {
        List<Sensor> sensors = cluster.register(300);
        while (shards().size() <= 10) {
            cluster.await(cluster.admin().splitBusiest(1));
            cluster.settle();
        }
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        Query query = TestCluster.nearby().withLimit(100);
        cluster.machine("s2").pause();
        Answer page = cluster.search("s0", query);
        cluster.machine("s2").resume();
        List<String> listed = new ArrayList<>(TestCluster.ids(page));

        while (shards().size() > 4) {
            cluster.settle();
            cluster.await(cluster.admin().beginMerge(shards().getLast().group()));
            cluster.settle();
        }

        while (page.nextCursor() != null) {
            page = cluster.search("s1", query.withCursor(page.nextCursor()));
            listed.addAll(TestCluster.ids(page));
        }
        assertThat(page.complete()).isTrue();
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(
                        sensors.stream().map(Sensor::id).toList());
    }

    @Test
    void shouldIgnoreLateCopiesOfTheSplitThatItUndoes() {
        List<Sensor> sensors = twoShards();
        Topology split = cluster.node().topology();
        GroupEntry child = split.group(shards().getLast().group());

        merge();
        submitToLower(Split.seal(child, split.version() - 1));
        submitToLower(Split.drop(child, split.version() - 1));

        cluster.assertHolds(sensors);
        assertThat(cluster.await(cluster.registry().delete(sensors.getLast().id())))
                .isTrue();
    }

    @Test
    void shouldIgnoreALateCopyOfItselfAfterASplitAtTheSameCell() {
        List<Sensor> sensors = twoShards();
        ShardRange upper = shards().getLast();
        cluster.await(cluster.admin().beginMerge(upper.group()));
        long version = cluster.node()
                .topology()
                .group(upper.group())
                .getShard()
                .getMerge()
                .getVersion();
        cluster.settle();
        cluster.runSeconds(20);
        cluster.await(cluster.admin().splitBusiest(1));
        assertThat(shards().getLast().fromCell()).isEqualTo(upper.fromCell());

        submitToLower(Command.newBuilder()
                .setRangeVersion(version)
                .setAbsorb(Absorb.newBuilder()
                        .setFromCell(upper.fromCell())
                        .setToCell(upper.toCell())
                        .setComplete(StateHeader.getDefaultInstance())));

        assertThat(ShardReplicas.docks(cluster, "s0"))
                .allMatch(shard -> shard.info().getSensors() == sensors.size() / 2
                        && shard.info().getToCell() == shard.info().getWritableToCell());
    }

    /** A restore passes over a sealed donor, and may have been at the lower shard before its rows came. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10, 20, 40, 500})
    void shouldRaiseTheDonorsNumbersIfARestoreBeginsMeanwhile(int mergingMillis) {
        List<Sensor> sensors = twoShards();
        sensors.forEach(cluster::demand);
        cluster.await(cluster.admin().markRestore(true));
        cluster.sim.network().limitUplinks(1_000_000);
        cluster.admin().beginMerge(shards().getLast().group());
        cluster.sim.runFor(Duration.ofMillis(mergingMillis));

        cluster.await(cluster.admin().beginRestore(5));
        cluster.runSeconds(3);

        assertThat(shards()).hasSize(1);
        assertThat(seqs())
                .hasSameSizeAs(sensors)
                .allMatch(seq -> seq >= cluster.node().topology().cluster().getSeqFloor());
    }

    @Test
    void shouldRenumberNoReadingForARecoveryThatForcedOnlyTheLowerShard() {
        List<Sensor> sensors = twoShards();
        sensors.subList(20, 40).forEach(cluster::demand);
        Recover.Builder step = Recover.newBuilder().setVersionFloor(1);
        submitToLower(Command.newBuilder()
                .setRecover(step.clone().setHold(Hold.newBuilder().setSeqFloor(1L << 50))));
        submitToLower(Command.newBuilder().setRecover(step.setRelease(true)));
        List<Long> before = seqs();

        merge();

        assertThat(seqs()).hasSize(20).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void shouldCountEachSensorOnceThroughout() {
        List<Sensor> sensors = twoShards();
        cluster.admin().beginMerge(shards().getLast().group());
        List<CompletableFuture<ClusterStatus>> statuses = new ArrayList<>();

        for (int millis = 0; millis < 1_400; millis++) {
            statuses.add(cluster.admin().status());
            cluster.sim.runFor(Duration.ofMillis(1));
        }

        assertThat(shards()).hasSize(1);
        assertThat(statuses.stream()
                        .map(status -> cluster.await(status).sensors())
                        .distinct())
                .containsExactly((long) sensors.size());
    }

    @Test
    void shouldAnswerWholeThroughout() {
        List<Sensor> sensors = twoShards();
        cluster.admin().beginMerge(shards().getLast().group());
        List<CompletableFuture<Answer>> answers = new ArrayList<>();

        for (int millis = 0; millis < 1_400; millis++) {
            answers.add(cluster.startSearch("s" + millis % 3, TestCluster.everything()));
            cluster.sim.runFor(Duration.ofMillis(1));
        }

        assertThat(shards()).hasSize(1);
        assertThat(answers).allSatisfy(answer -> {
            assertThat(cluster.await(answer).complete()).isTrue();
            assertThat(TestCluster.ids(answer.join())).hasSameSizeAs(sensors).doesNotHaveDuplicates();
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldKeepThePromisesWhileSensorsMoveAndServersCrash(long seed) {
        cluster = new TestCluster(seed, 5);
        Random random = new Random(seed * 7_919 + 5);
        Movers movers = new Movers(cluster, random);
        cluster.settle();
        long firstNewGroup =
                shards().stream().mapToLong(ShardRange::group).max().orElseThrow();

        for (int step = 0; step < 6_000; step++) {
            movers.act();
            String server = "s" + random.nextInt(5);
            if (step % 50 == 0) {
                Merges.beginAny(cluster, server, random);
            } else if (step % 1_000 == 10 + seed % 10) {
                cluster.machine(server).crash();
                cluster.start(server);
                movers.demandAll();
            }
            cluster.sim.runFor(Duration.ofMillis(10));
        }

        movers.assertRegistered();
        movers.assertWithinBudgets();
        assertThat(shards()).anyMatch(shard -> shard.group() > firstNewGroup + 10);
    }

    @Test
    void shouldMergeByItselfOnceAnUpgradeIsFinalizedAndThenRest() {
        cluster = TestCluster.upgradedFrom(9, 1, 3);
        List<Sensor> sensors = cluster.register(1_200);
        cluster.runSeconds(60);
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.start(server);
            cluster.settle();
        }
        cluster.runSeconds(700);
        assertThat(shards()).hasSizeGreaterThan(20);

        cluster.await(cluster.node().upgrade().finalizeUpgrade());
        cluster.runSeconds(120);
        List<ShardRange> merged = shards();
        cluster.runSeconds(300);

        assertThat(shards()).hasSizeBetween(9, 14).hasSameSizeAs(merged);
        cluster.assertHolds(sensors);
    }

    /** Gives the sensors in order of cell. */
    private List<Sensor> twoShards() {
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        cluster.await(cluster.admin().splitBusiest(1));
        cluster.settle();
        return sensors.stream()
                .sorted(Comparator.comparingLong(sensor -> Cells.of(sensor.lat(), sensor.lon())))
                .toList();
    }

    private List<Long> seqs() {
        Rows rows = cluster.search("s0", TestCluster.everything().withThresholds(0.9, 0))
                .rows();
        return IntStream.range(0, rows.size())
                .filter(rows::hasReading)
                .mapToObj(rows::seq)
                .toList();
    }

    private void merge() {
        cluster.await(cluster.admin().beginMerge(shards().getLast().group()));
        cluster.settle();
        assertThat(shards()).hasSize(1);
    }

    private void submitToLower(Command.Builder command) {
        ShardRange lower = shards().getFirst();
        cluster.await(ShardReplicas.of(cluster, "s0")
                .submit(lower.group(), lower.members(), command.build().toByteString(), TIMEOUT));
        cluster.runSeconds(1);
    }

    private List<ShardRange> shards() {
        return cluster.node().topology().shardsOf(KIND);
    }
}
