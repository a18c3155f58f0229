package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ShardRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reader follows the feed while sensors push, are read and move, shards split and merge, and one server at a time fails. */
class FeedUnderFaultsTest {
    private static final int ROUNDS = 240;
    private static final int ROUNDS_A_FAULT = 60;
    private static final int PUSHES_EACH = 20;

    private TestCluster cluster;
    private FeedCity city;
    private Random random;
    private final List<String> saved = new ArrayList<>();

    /** {@code -Dfeed.seeds=200} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("feed.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everySavedReadingComesOnceAndInOrder(long seed) {
        random = new Random(seed);
        cluster = TestCluster.withThreeCopies(seed, 5);
        city = new FeedCity(cluster, 80);
        FeedCity.Reader follower = city.reader(null).catchUp();
        CompletableFuture<FeedPage> asked = city.ask("s0", follower.cursor, 1, 0);
        int askedRound = 0;
        Runnable mend = () -> {};

        for (int round = 0; round < ROUNDS; round++) {
            if (round % ROUNDS_A_FAULT == 5) {
                mend = fail("s" + random.nextInt(5));
            } else if (round % ROUNDS_A_FAULT == 35) {
                mend.run();
            }
            work(round);
            cluster.sim.runFor(Duration.ofMillis(300));
            if (asked.isDone() || round - askedRound > 10) {
                if (asked.isDone() && !asked.isCompletedExceptionally()) {
                    follower.take(asked.join());
                }
                asked = city.ask(anyServer(), follower.cursor, 1 + random.nextInt(3_000), 1_000);
                askedRound = round;
            }
        }
        assertThat(follower.readings).hasSizeGreaterThan(10_000);
        cluster.runSeconds(40);
        cluster.settle();

        FeedCity.Reader later = city.reader(null).catchUp();
        follower.catchUp();
        assertThat(follower.gaps).isEmpty();
        assertThat(follower.readings.subList(0, later.readings.size())).isEqualTo(later.readings);
        List<String> pushes = follower.readings.stream()
                .filter(reading -> reading.source() == FeedReading.Source.PUSH
                        && reading.value().isPresent())
                .map(reading ->
                        FeedCity.nameOf(reading) + "=" + (int) reading.value().getAsDouble())
                .toList();
        Set<String> distinct = Set.copyOf(pushes);
        assertThat(saved)
                .hasSizeGreaterThan(20_000)
                .filteredOn(push -> !distinct.contains(push))
                .isEmpty();
        assertThat(pushes).hasSameSizeAs(distinct);
        assertThat(follower.readings).anyMatch(reading -> reading.source() == FeedReading.Source.READ);
    }

    /** Gives what ends the fault. */
    private Runnable fail(String server) {
        var machine = cluster.machine(server);
        switch (random.nextInt(5)) {
            case 0 -> machine.losePower();
            case 1 -> {
                machine.crash();
                machine.disk().wipe();
            }
            case 2 -> {
                machine.pause();
                return machine::resume;
            }
            case 3 -> {
                cluster.sim.network().isolate(machine);
                return cluster.sim.network()::heal;
            }
            default -> {
                var _ = cluster.admin().drain(server, true);
                return () -> {
                    var _ = cluster.admin().drain(server, false);
                };
            }
        }
        return () -> cluster.start(server);
    }

    private void work(int round) {
        Registry registry = cluster.node(anyServer()).registry();
        // Each sensor has its turn every eighth round, so that few requests are overtaken.
        long firstMillis = cluster.sim.nowMillis() / 1_000 * 1_000 - 999;
        for (int n = round % 8; n < 80; n += 8) {
            String id = city.sensors.get(n).id();
            List<PushedReading> readings = IntStream.range(0, PUSHES_EACH)
                    .mapToObj(k -> PushedReading.of(id, 10 + random.nextInt(900), firstMillis + k))
                    .toList();
            var _ = registry.push(readings, "").thenAccept(result -> {
                if (result.created() == readings.size()) {
                    readings.forEach(push -> saved.add(id + "@" + push.takenAtMillis() + "=" + (int) push.value()));
                }
            });
        }
        var _ = cluster.startSearch(anyServer(), TestCluster.verifying(city.sensors.get(random.nextInt(80))));
        if (round % 30 == 20) {
            List<ShardRange> shards = cluster.node().topology().shardsOf(TestCluster.KIND);
            var _ = cluster.admin()
                    .beginMerge(shards.get(random.nextInt(shards.size())).group());
        }
        Sensor moved = TestCluster.sensor("d" + random.nextInt(80), random);
        var _ = registry.putAll(List.of(moved, TestCluster.sensor("new" + round, random)));
    }

    private String anyServer() {
        List<String> running = cluster.running();
        return running.get(random.nextInt(running.size()));
    }
}
