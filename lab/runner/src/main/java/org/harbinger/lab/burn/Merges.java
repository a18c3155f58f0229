package org.harbinger.lab.burn;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.harbinger.index.IndexNode;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimClient;
import org.harbinger.lab.replay.SimServer;

/**
 * Merges random shards just before each fault begins and ends, and in each calm. Most of them are then too large and are split again at
 * once, often at the same cell, which is where a late command could do harm.
 */
final class Merges {
    /** A merge of shards this small is two bursts of steps of about this length, with a pause between. */
    private static final long BURST_MILLIS = 300;

    private static final long PAUSE_MILLIS = 1_000;

    private final Replay replay;
    private final RandomGenerator random;
    private final Consumer<String> log;

    private Merges(Replay replay, long seed, Consumer<String> log) {
        this.replay = replay;
        this.random = new SplittableRandom(seed);
        this.log = log;
    }

    /** {@code at} runs a task at a time of the scenario. */
    static void schedule(Replay replay, Plan plan, BiConsumer<Long, Runnable> at, Consumer<String> log) {
        if (!Workload.hasMerges(plan.seed())) {
            return;
        }
        Merges merges = new Merges(replay, plan.seed(), log);
        for (Plan.Episode episode : plan.episodes()) {
            for (Plan.Strike strike : episode.strikes()) {
                for (long edgeMillis : List.of(strike.fromMillis(), strike.toMillis())) {
                    long leadMillis = Plan.logUniform(merges.random, 5, BURST_MILLIS)
                            + (merges.random.nextBoolean() ? PAUSE_MILLIS : 0);
                    at.accept(edgeMillis - leadMillis, merges::beginOne);
                }
            }
            at.accept(episode.toMillis() + Plan.RECOVERY_MILLIS, merges::beginOne);
        }
    }

    private void beginOne() {
        List<SimServer> servers = replay.rig().servers();
        if (!servers.isEmpty()) {
            var _ = Plan.pick(random, servers).call(SimClient.OPERATOR_TIMEOUT, (life, _) -> beginOne(life.node()));
        }
    }

    private CompletableFuture<Void> beginOne(IndexNode node) {
        Topology topology = node.topology();
        List<ShardRange> donors = topology.kinds().stream()
                .flatMap(kind -> topology.shardsOf(kind.name()).stream().skip(1))
                .toList();
        if (donors.isEmpty()) {
            return CompletableFuture.allOf();
        }
        long donor = Plan.pick(random, donors).group();
        log.accept("shard " + donor + " is to merge");
        return node.admin().beginMerge(donor);
    }
}
