package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever grows a server is refused before it fills the heap, however quickly it comes. */
class HeapGuardTest {
    private static final long HEAP_BYTES = 16 << 20;

    /** What a heap of this size has for replicas. */
    private static final long ROOM_BYTES = HEAP_BYTES / 2 * 6 / 10;

    /** A shard that is being tidied or split is held up to this often. */
    private static final int COPIES = 3;

    private static final int BATCH = 50;

    private final TestCluster cluster = new TestCluster(1, 1);
    private final Random random = new Random(1);

    @BeforeEach
    void shrinkTheHeap() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        restart(cluster, "s0", HEAP_BYTES);
        cluster.settle();
    }

    @Test
    void shouldCountLongAttributesAsTheyArrive() {
        int batches = untilRefused(
                200,
                batch -> putAll(batch, n -> wordy(TestCluster.sensor("d" + n, random)))
                        .thenCompose(_ -> seconds(20)));

        assertThat(1_000L * batches * BATCH).isBetween(ROOM_BYTES / 10, ROOM_BYTES / COPIES);
    }

    @Test
    void shouldCountTheReadingsThatAreKeptForWatches() {
        Sensor dock = TestCluster.sensor("d".repeat(128), random).withDevice("", 0);
        cluster.await(cluster.registry().put(dock));
        restart(cluster, "s0", HEAP_BYTES / 3);
        cluster.settle();
        // No time is in whole seconds, which would put the pushes behind it in doubt.
        long startMillis = (cluster.sim.nowMillis() - 18_000) | 1;

        cluster.await(cluster.registry()
                .push(
                        IntStream.range(0, 9_000)
                                .mapToObj(n -> PushedReading.of(dock.id(), n % 20, startMillis + 2L * n))
                                .toList(),
                        ""));
        cluster.runSeconds(3);

        assertThat(cluster.refusal(cluster.registry().put(TestCluster.sensor("new", random))))
                .hasMessageContaining("heap of s0");
        cluster.runSeconds(20);
        cluster.await(cluster.registry().put(TestCluster.sensor("new", random)));
    }

    @Test
    void shouldRefuseChangesThatLengthenSensorsAndTakeTheOthers() {
        List<Sensor> sensors = cluster.register(2_000);
        cluster.settle();

        untilRefused(sensors.size() / BATCH, batch -> putAll(batch, n -> wordy(sensors.get(n))));

        cluster.await(cluster.registry().put(sensors.getLast().withDevice("", 20)));
        assertThat(cluster.await(cluster.registry().delete("d0"))).isTrue();
    }

    @Test
    void shouldRefuseMovesThatComeFasterThanTheirSlotsCanBeFreedAndThenTakeThemAgain() {
        cluster.register(BATCH);

        untilRefused(400, _ -> putAll(0, n -> TestCluster.sensor("d" + n, random)));

        cluster.settle();
        cluster.await(putAll(0, n -> TestCluster.sensor("d" + n, random)));
    }

    @Test
    void shouldCountWhatRemovedSensorsLeaveBehind() {
        int batches = untilRefused(1_000, this::comeAndGo);

        assertThat(128L * batches * BATCH)
                .as("the ids of the fences and tombstones")
                .isLessThan(ROOM_BYTES / (COPIES + 1));
        assertThat(cluster.listAll()).isEmpty();
    }

    @Test
    @KnownBug(
            value = "fences and tombstones stay for ever: journal/bugs/removed-sensors-heap.md",
            failsWith = "no more sensors fit in the heap")
    void shouldTakeNewSensorsHoweverManyHaveComeAndGone() {
        for (int batch = 0; batch < 1_000; batch++) {
            String outcome = cluster.await(comeAndGo(batch).handle((_, failure) -> String.valueOf(failure)));
            assertThat(outcome).as("batch %d", batch).doesNotContain("heap of s0");
            cluster.runSeconds(30);
        }
    }

    @Test
    void shouldLeaveSmallShardsWholeBeforeTheirReplicasFillTheHeap() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(10)));
        List<Sensor> sensors = cluster.register(800);

        assertThat(cluster.settle().groups()).hasSizeBetween(24, 40);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldRefuseKindsWhileThereIsStillRoomForSensors() {
        untilRefused(40, n -> cluster.admin().putKind(new Kind("k" + n, "x", Family.CONTINUOUS, 0, 100)));

        cluster.settle();
        cluster.register(100);
    }

    @Test
    void shouldSplitAShardAsSoonAsThereIsHeapForIt() {
        TestCluster three = new TestCluster(1, 3);
        three.await(three.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        three.register(1_000);
        restart(three, "s1", 3_000_000);
        three.runSeconds(20);
        three.await(three.admin().changeSettings(settings -> settings.withShardSensors(400)));
        three.runSeconds(20);
        assertThat(three.node().topology().shardsOf(TestCluster.KIND)).hasSize(1);

        restart(three, "s1", 4L << 30);
        three.runSeconds(90);

        assertThat(three.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(1);
    }

    @Test
    void shouldNotFillASmallServerThatJoinsLargerOnes() {
        TestCluster three = withWordyShards();

        three.start("s3");
        restart(three, "s3", HEAP_BYTES / 4);
        three.runSeconds(90);

        assertThat(three.status().servers().getLast().sensors()).isPositive();
        assertThat(three.node().topology().cluster().getFullServersList()).isEmpty();
        three.await(three.registry().put(TestCluster.sensor("new", random)));
    }

    /** Four shards and the room to rebuild one nearly fill that heap. */
    @Test
    void shouldSendASmallServerAtMostOneShardTooManyAfterADeath() {
        TestCluster three = withWordyShards();
        three.machine("s2").crash();
        three.runSeconds(40);

        three.start("s3");
        restart(three, "s3", HEAP_BYTES / 4);
        three.runSeconds(90);

        assertThat(three.status().groups())
                .filteredOn(group -> group.sensors() > 0 && group.members().contains("s3"))
                .hasSizeBetween(3, 5);
    }

    /** Eight shards of about 200 kB each. */
    private TestCluster withWordyShards() {
        TestCluster large = new TestCluster(1, 3);
        large.await(large.admin().changeSettings(settings -> settings.withShardSensors(100)));
        large.await(large.registry()
                .putAll(IntStream.range(0, 1_000)
                        .mapToObj(n -> wordy(TestCluster.sensor("d" + n, random)))
                        .toList()));
        large.settle();
        return large;
    }

    private static void restart(TestCluster servers, String server, long heapBytes) {
        servers.machine(server).crash();
        servers.machine(server).setHeapBytes(heapBytes);
        servers.start(server);
    }

    /** Gives the number of steps that were taken. */
    private int untilRefused(int mostSteps, IntFunction<CompletableFuture<?>> step) {
        for (int taken = 0; taken < mostSteps; taken++) {
            CompletableFuture<?> result = step.apply(taken);
            if (cluster.await(result.handle((_, failure) -> failure != null))) {
                assertThat(cluster.refusal(result)).hasMessageContaining("heap of s0");
                return taken;
            }
            cluster.sim.runFor(Duration.ofMillis(50));
        }
        throw new AssertionError("nothing was refused");
    }

    private CompletableFuture<?> putAll(int batch, IntFunction<Sensor> sensor) {
        return cluster.registry()
                .putAll(IntStream.range(batch * BATCH, (batch + 1) * BATCH)
                        .mapToObj(sensor)
                        .toList());
    }

    private CompletableFuture<?> comeAndGo(int batch) {
        IntFunction<String> id = n -> (n + "-").repeat(64).substring(0, 128);
        return putAll(batch, n -> TestCluster.sensor(id.apply(n), random))
                .thenCompose(_ -> CompletableFuture.allOf(IntStream.range(batch * BATCH, (batch + 1) * BATCH)
                        .mapToObj(n -> cluster.registry().delete(id.apply(n)))
                        .toArray(CompletableFuture[]::new)))
                .thenCompose(_ -> seconds(2));
    }

    private CompletableFuture<?> seconds(int count) {
        return Futures.after(cluster.queryLoop("s0"), count * 1_000_000_000L);
    }

    private static Sensor wordy(Sensor sensor) {
        String text = (sensor.id() + " ").repeat(120).substring(0, 250);
        return sensor.withAttributes(Map.of("a", text, "b", text, "c", text, "d", text));
    }
}
