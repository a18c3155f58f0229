package org.harbinger.index.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.harbinger.index.Movers;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loses a shard or a partition while shards split and {@link Movers} go in and out of them, and recovers it beside intact metadata.
 * The run may be interrupted, a server may miss it, and more may be lost before it ends. {@code -Drecoveries.seeds=N} tries more
 * seeds.
 */
class MovesAcrossALossTest {
    private static final int MOST_RUNS = 4;

    private final List<String> lost = new ArrayList<>();
    private TestCluster cluster;
    private Random random;
    private Movers movers;

    static LongStream seeds() {
        long first = Long.getLong("recoveries.first", 0);
        return LongStream.range(first, first + Long.getLong("recoveries.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldTurnBackOnlyWritesThatTouchedALostShard(long seed) {
        random = new Random(seed * 7_919 + 5);
        cluster = TestCluster.withThreeCopies(seed, 7 + random.nextInt(3));
        movers = new Movers(cluster, random);
        cluster.runSeconds(45);
        cluster.settle();
        work(() -> false, 2_000);

        lose();
        recover();

        work(() -> false, 3_000);
        movers.assertRegistered();
        for (int minute = 0; minute < 4; minute++) {
            movers.demandAll();
            cluster.runSeconds(60);
        }
        movers.assertWithinBudgets();
    }

    private void lose() {
        var _ = cluster.admin().splitBusiest(1 + random.nextInt(3));
        work(() -> !splitting().isEmpty(), 3_000);
        List<GroupEntry> splitting = splitting();
        Topology metadata = cluster.node().topology();
        List<GroupEntry> groups =
                splitting.isEmpty() || random.nextInt(3) == 0 ? metadata.directoryGroups() : splitting;
        List<String> holders = new ArrayList<>(any(groups).getMembersList());
        String survivor = holders.remove(random.nextInt(holders.size()));
        work(() -> false, aWhile());
        cluster.machine(survivor).crash();
        work(() -> false, aWhile());
        holders.forEach(this::loseUnlessTheMetadataNeedsIt);
        if (random.nextInt(3) == 0) {
            loseUnlessTheMetadataNeedsIt(survivor);
        }
        if (!lost.contains(survivor)) {
            cluster.start(survivor);
        }
        work(() -> false, 500);
    }

    private void recover() {
        String server = any(cluster.running());
        CompletableFuture<?> first = cluster.node(server).admin().forceRecovery(List.copyOf(lost));
        cluster.sim.runUntil(
                () -> first.isDone() || cluster.node(server).topology().isRecovering(), Duration.ofMinutes(2));
        work(first::isDone, aWhile() / 4);
        switch (random.nextInt(4)) {
            case 0 -> {
                cluster.machine(server).crash();
                cluster.start(server);
            }
            case 1 -> loseUnlessTheMetadataNeedsIt(any(cluster.running()));
            case 2 -> cluster.sim.network().isolate(cluster.machine(any(cluster.running())));
            default -> work(first::isDone, 120_000);
        }
        work(() -> false, aWhile());
        cluster.sim.network().heal();
        for (int runs = 1; ; runs++) {
            CompletableFuture<?> run =
                    cluster.node(any(cluster.running())).admin().forceRecovery(List.copyOf(lost));
            work(run::isDone, 400_000);
            if (!run.isCompletedExceptionally() || runs == MOST_RUNS) {
                cluster.await(run);
                return;
            }
        }
    }

    private void loseUnlessTheMetadataNeedsIt(String server) {
        List<String> seats = cluster.node().topology().membersOf(Topology.METADATA_GROUP);
        if (!seats.contains(server) || seats.stream().noneMatch(lost::contains)) {
            if (cluster.machine(server).isUp()) {
                cluster.machine(server).crash();
            }
            lost.add(server);
            movers.noteLoss();
        }
    }

    /** Both halves of each split that is under way. */
    private List<GroupEntry> splitting() {
        Topology metadata = cluster.node().topology();
        return metadata.groups().stream()
                .filter(group -> group.getShard().getParent() != 0)
                .flatMap(child -> List.of(child, metadata.group(child.getShard().getParent())).stream())
                .toList();
    }

    private void work(BooleanSupplier done, int mostMillis) {
        for (int spent = 0; spent < mostMillis && !done.getAsBoolean(); ) {
            int step = spent < 1_500 ? 5 : 50;
            movers.act();
            cluster.sim.runUntil(done, Duration.ofMillis(step));
            spent += step;
        }
    }

    private int aWhile() {
        return random.nextInt(1 << random.nextInt(4, 13));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
