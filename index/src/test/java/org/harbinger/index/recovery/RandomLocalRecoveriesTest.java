package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.StrandedGroups;
import org.harbinger.index.TestCluster;
import org.harbinger.index.Traffic;
import org.harbinger.index.Traffic.Known;
import org.harbinger.index.metadata.wire.Loss;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Recovers shards and partitions beside intact metadata, while {@link Traffic} writes everywhere and lists small areas. Survivors
 * lag or are lost too, and runs overlap or are interrupted. {@code -Drecoveries.seeds=N} tries more seeds.
 */
class RandomLocalRecoveriesTest {
    private static final int MOST_RUNS = 4;

    private TestCluster cluster;
    private Random random;
    private Traffic traffic;
    private StrandedGroups stranded;

    static LongStream seeds() {
        long first = Long.getLong("recoveries.first", 0);
        return LongStream.range(first, first + Long.getLong("recoveries.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldKeepEveryWriteThatItAcknowledgesMeanwhile(long seed) {
        run(seed, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldDoTheSameWhileShardsMerge(long seed) {
        run(seed, true);
    }

    private void run(long seed, boolean merges) {
        random = new Random(seed * 7_919 + 3);
        cluster = TestCluster.withThreeCopies(seed, 6 + random.nextInt(3));
        traffic = new Traffic(cluster, random);
        traffic.run(15_000);
        cluster.runSeconds(Traffic.WRITE_MILLIS / 1_000);
        cluster.settle();

        traffic.merges = merges;
        lose();
        recover();

        compare();
        traffic.demandDocks(400);
        traffic.assertWithinBudgets();
        assertThat(traffic.faults).isEmpty();
    }

    private void lose() {
        stranded = StrandedGroups.any(cluster, 1, random, _ -> true);
        String survivor = stranded.holders().getFirst();
        traffic.atRisk = true;
        work(() -> false, 1_000);
        cluster.machine(survivor).crash();
        work(() -> false, random.nextInt(4_000));
        StrandedGroups whole = new StrandedGroups(stranded.metadata(), stranded.holders(), 0);
        if (random.nextInt(3) == 0 && !whole.includesTheMetadata()) {
            stranded = whole;
        }
        stranded.lost().forEach(server -> cluster.machine(server).crash());
        if (stranded.survivors() > 0) {
            cluster.start(survivor);
        }
        traffic.atRisk = false;
        // Writes that met the loss keep their ids busy, and would leave few for the time of the recovery.
        cluster.runSeconds(random.nextBoolean() ? 1 : Traffic.WRITE_MILLIS / 1_000);
    }

    private void recover() {
        String server = traffic.anyServer();
        CompletableFuture<?> first = cluster.node(server).admin().forceRecovery(stranded.lost());
        cluster.runSeconds(9);
        work(() -> first.isDone() || cluster.node(server).topology().isRecovering(), 120_000);
        work(first::isDone, random.nextInt(1 << random.nextInt(5, 12)));
        if (random.nextBoolean()) {
            cluster.machine(server).crash();
            cluster.start(server);
            work(() -> false, random.nextInt(10_000));
        }
        for (int runs = 1; ; runs++) {
            CompletableFuture<?> run = cluster.node(traffic.anyServer()).admin().forceRecovery(stranded.lost());
            work(run::isDone, 400_000);
            if (!run.isCompletedExceptionally() || runs == MOST_RUNS) {
                cluster.await(run);
                return;
            }
        }
    }

    private void work(BooleanSupplier done, int mostMillis) {
        for (int left = mostMillis; left > 0 && !done.getAsBoolean(); left -= 25) {
            traffic.searchSomewhere();
            traffic.runUntil(done, 25);
        }
    }

    /** Whatever is absent, and should not be, must be owned up to. Small areas that are called complete must be so. */
    private void compare() {
        cluster.runSeconds(Traffic.WRITE_MILLIS / 1_000);
        for (int search = 0; search < 50; search++) {
            traffic.searchSomewhere();
        }
        Map<String, Sensor> held = new HashMap<>();
        cluster.listAll().forEach(one -> held.put(one.sensor().id(), one.sensor()));
        assertThat(TestCluster.ids(cluster.search(
                        traffic.anyServer(), TestCluster.everything().withThresholds(0.9, 0))))
                .containsExactlyInAnyOrderElementsOf(held.keySet());
        int missing = 0;
        for (Known one : traffic.known) {
            Optional<Sensor> state = Optional.ofNullable(held.get(one.id));
            if (state.isPresent()) {
                assertThat(one.allowed).as(one.id).contains(state);
            }
            missing += one.allowed.contains(state) ? 0 : 1;
        }
        Loss loss = cluster.node().topology().cluster().getRepairs().getLoss();
        assertThat(missing).isLessThanOrEqualTo(loss.getUnnamed() ? missing : loss.getSensors());
    }
}
