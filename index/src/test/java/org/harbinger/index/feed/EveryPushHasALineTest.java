package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.FeedReading;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.Merges;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.BulkResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The model is the set of acknowledged pushes. Each has one line, whatever the order in which they come, and however often. */
class EveryPushHasALineTest {
    private static final int SENSORS = 40;
    private static final int ROUNDS = 150;

    private TestCluster cluster;
    private FeedCity city;
    private Random random;
    private final List<PushedReading> made = new ArrayList<>();
    private final Set<PushedReading> acknowledged = new HashSet<>();

    /** {@code -Dfeed.seeds=200} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("feed.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void besideReadsMovesSplitsMergesAndFailovers(long seed) {
        random = new Random(seed);
        cluster = new TestCluster(seed, 3);
        city = new FeedCity(cluster, SENSORS);
        cluster.runSeconds(20);
        String down = "";

        for (int round = 0; round < ROUNDS; round++) {
            IntStream.range(0, 20).forEach(_ -> made.add(anyPush()));
            sendSome();
            sendSome();
            change(round);
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(20)));
            if (round % 30 == 5) {
                down = anyServer();
                cluster.machine(down).losePower();
            } else if (round % 30 == 20) {
                cluster.start(down);
            }
            cluster.sim.runFor(Duration.ofMillis(300));
        }
        cluster.runSeconds(40);
        cluster.settle();

        FeedCity.Reader reader = city.reader(null).catchUp();
        List<FeedReading> lines = reader.readings.stream()
                .filter(line -> line.source() == FeedReading.Source.PUSH)
                .toList();
        Set<String> names =
                Set.copyOf(lines.stream().map(EveryPushHasALineTest::nameOf).toList());
        assertThat(reader.gaps).isEmpty();
        assertThat(acknowledged)
                .hasSizeGreaterThan(2_000)
                .filteredOn(push -> !names.contains(nameOf(push)))
                .as("pushes with no line")
                .isEmpty();
        assertThat(lines.stream().filter(line -> line.value().isPresent()).map(EveryPushHasALineTest::nameOf))
                .doesNotHaveDuplicates();
        assertThat(lines)
                .anyMatch(FeedReading::late)
                .anyMatch(line -> line.seq().isPresent());
        assertThat(reader.readings).anyMatch(line -> line.source() == FeedReading.Source.READ);
    }

    @Test
    void aBacklogThatIsSentAgainAfterEveryKindOfChangeHasNoSecondLine() {
        random = new Random(1);
        cluster = new TestCluster(1, 3);
        city = new FeedCity(cluster, SENSORS);
        long firstMillis = cluster.sim.nowMillis() - 86_400_000;
        List<PushedReading> backlog = new ArrayList<>(city.sensors.stream()
                .flatMap(dock -> IntStream.range(0, 100)
                        .mapToObj(n -> PushedReading.of(dock.id(), n % 7, firstMillis + 60_000L * n)))
                .toList());
        List<Runnable> changes = List.of(
                () -> {},
                () -> cluster.await(cluster.admin().splitBusiest(1)),
                () -> cluster.await(cluster.registry()
                        .putAll(city.sensors.stream().map(this::nudged).toList())),
                () -> Merges.beginAny(cluster, "s0", random));

        for (Runnable change : changes) {
            change.run();
            cluster.settle();
            Collections.shuffle(backlog, random);
            assertThat(cluster.await(cluster.registry().push(backlog, "")).refused())
                    .isEmpty();
        }

        assertThat(city.reader(null).catchUp().readings.stream()
                        .filter(line -> line.source() == FeedReading.Source.PUSH)
                        .map(EveryPushHasALineTest::nameOf)
                        .sorted())
                .isEqualTo(backlog.stream()
                        .map(EveryPushHasALineTest::nameOf)
                        .sorted()
                        .toList());
    }

    private PushedReading anyPush() {
        String id = city.sensors.get(random.nextInt(SENSORS)).id();
        long millis = cluster.sim.nowMillis() - 1_000 - random.nextInt(random.nextBoolean() ? 500 : 10_000);
        millis -= random.nextInt(5) == 0 ? millis % 1_000 : 0;
        PushedReading push = switch (random.nextInt(10)) {
            case 0 -> PushedReading.outOfService(id, millis);
            case 1 -> PushedReading.unknown(id, millis);
            default -> PushedReading.of(id, 5 + random.nextInt(4), millis);
        };
        return switch (random.nextInt(8)) {
            case 0, 1 -> push.takenUntil(millis + random.nextInt(1_000));
            default -> push;
        };
    }

    /** From the last few rounds, so that most are sent more than once, and behind later ones. */
    private void sendSome() {
        List<PushedReading> request = random.ints(30, Math.max(0, made.size() - 100), made.size())
                .mapToObj(made::get)
                .toList();
        var _ = cluster.node(anyServer()).registry().push(request, "").thenAccept(result -> note(request, result));
    }

    private void note(List<PushedReading> request, BulkResult result) {
        IntStream.range(0, request.size())
                .filter(row -> result.refused().stream().noneMatch(refused -> refused.index() == row))
                .forEach(row -> acknowledged.add(request.get(row)));
    }

    private void change(int round) {
        int number = random.nextInt(SENSORS);
        Sensor dock = city.sensors.get(number);
        var _ = cluster.startSearch(anyServer(), TestCluster.verifying(dock));
        city.sensors.set(number, round % 5 == 0 ? TestCluster.sensor(dock.id(), random) : nudged(dock));
        var _ = cluster.node(anyServer()).registry().put(city.sensors.get(number));
        if (round % 30 == 2) {
            var _ = cluster.admin().splitBusiest(1);
        } else if (round % 30 == 27) {
            Merges.beginAny(cluster, anyServer(), random);
        }
    }

    private Sensor nudged(Sensor dock) {
        return Sensor.of(dock.id(), dock.kind(), dock.gateway(), dock.lat() + 0.00001, dock.lon());
    }

    private String anyServer() {
        List<String> running = cluster.running();
        return running.get(random.nextInt(running.size()));
    }

    private static String nameOf(FeedReading line) {
        return FeedCity.nameOf(line) + "=" + line.value().orElse(Double.NaN);
    }

    private static String nameOf(PushedReading push) {
        long millis = push.isUnknown() && push.takenUntilMillis() != 0 ? push.takenUntilMillis() : push.takenAtMillis();
        return push.id() + "@" + millis + "=" + push.value();
    }
}
