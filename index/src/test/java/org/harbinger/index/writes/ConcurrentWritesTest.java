package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.sim.Machine;
import org.harbinger.sim.NetworkConditions;

/**
 * Writers on every server move and remove a few ids at once, while shards split, servers crash or pause, and frames
 * are lost, repeated and held back. Afterwards each id must have one owner, and the value of a write that no
 * acknowledged write is known to have followed.
 */
class ConcurrentWritesTest {
    private static final NetworkConditions ROUGH =
            new NetworkConditions(Duration.ofMillis(1), Duration.ofMillis(5), 0.01, 0.05, 0.02, Duration.ofSeconds(3));

    private static final class Write {
        final Optional<Sensor> value;
        final long startNanos;
        long acknowledgedNanos = Long.MAX_VALUE;

        Write(Optional<Sensor> value, long startNanos) {
            this.value = value;
            this.startNanos = startNanos;
        }
    }

    @Property(tries = 4, seed = "11", shrinking = ShrinkingMode.OFF, edgeCases = EdgeCasesMode.NONE)
    void shouldKeepOneOwnerAndEveryAcknowledgedWrite(@ForAll long seed) {
        TestCluster cluster = new TestCluster(seed, 5);
        Random random = new Random(seed);
        Map<String, List<Write>> writes = new TreeMap<>();
        for (Sensor sensor : cluster.register(150)) {
            Write first = new Write(Optional.of(sensor), 0);
            first.acknowledgedNanos = 0;
            writes.put(sensor.id(), new ArrayList<>(List.of(first)));
        }
        cluster.sim.network().setConditions(ROUGH);

        for (int round = 0; round < 4; round++) {
            writeForAWhile(cluster, writes, random);
            cluster.admin().splitBusiest(1);
            Machine victim = cluster.machine("s" + random.nextInt(5));
            boolean pause = random.nextBoolean();
            cluster.sim.after(Duration.ofMillis(random.nextInt(1_000)), pause ? victim::pause : victim::losePower);
            writeForAWhile(cluster, writes, random);
            if (pause) {
                victim.resume();
            } else {
                cluster.start(victim.name());
            }
        }
        cluster.sim.network().heal();
        cluster.runSeconds(45);
        cluster.settle();

        // Searching comes first, since a look-up would finish an intent that the sweeper had missed.
        List<String> found = TestCluster.ids(cluster.search("s0", TestCluster.everything()));
        Map<String, Sensor> held =
                cluster.listAll().stream().map(Registered::sensor).collect(Collectors.toMap(Sensor::id, one -> one));
        assertThat(found).containsExactlyInAnyOrderElementsOf(held.keySet());
        assertThat(cluster.status().sensors()).isEqualTo(held.size());
        writes.forEach((id, history) ->
                assertThat(Optional.ofNullable(held.get(id))).as(id).isIn(possibleLast(history)));
        assertThat(writes.values().stream()
                        .flatMap(List::stream)
                        .filter(write -> write.acknowledgedNanos < Long.MAX_VALUE))
                .hasSizeGreaterThan(200);
    }

    /** A late copy of an old placement once revived a sensor that had moved within a shard, after that shard split. */
    @Example
    void shouldPassTheSeedsThatOnceFailed() {
        LongStream.of(62, 172).forEach(this::shouldKeepOneOwnerAndEveryAcknowledgedWrite);
    }

    private static void writeForAWhile(TestCluster cluster, Map<String, List<Write>> writes, Random random) {
        for (int step = 0; step < 40; step++) {
            List<String> running = cluster.running();
            Registry registry =
                    cluster.node(running.get(random.nextInt(running.size()))).registry();
            String id = "d" + random.nextInt(1 + random.nextInt(60));
            Write write = new Write(
                    random.nextInt(4) == 0 ? Optional.empty() : Optional.of(TestCluster.sensor(id, random)),
                    cluster.sim.nowNanos());
            writes.get(id).add(write);
            CompletableFuture<?> done = write.value.isPresent() ? registry.put(write.value.get()) : registry.delete(id);
            done.thenRun(() -> write.acknowledgedNanos = cluster.sim.nowNanos());
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(30, 300)));
        }
    }

    private static List<Optional<Sensor>> possibleLast(List<Write> history) {
        return history.stream()
                .filter(write -> history.stream()
                        .noneMatch(later ->
                                later.acknowledgedNanos < Long.MAX_VALUE && later.startNanos > write.acknowledgedNanos))
                .map(write -> write.value)
                .toList();
    }
}
