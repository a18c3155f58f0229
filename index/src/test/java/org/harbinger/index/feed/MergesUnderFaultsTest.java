package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Answer;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.api.Tile;
import org.harbinger.index.Merges;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shards merge and split all the time while sensors move and push. None is ever removed, so every complete listing and count has them
 * all. {@code -Dmerges.seeds=N} tries more seeds.
 */
class MergesUnderFaultsTest {
    private static final int SENSORS = 200;

    private final List<String> faults = new ArrayList<>();
    private final List<String> saved = new ArrayList<>();
    private TestCluster cluster;
    private Random random;
    private int wholeAnswers;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("merges.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldListCountAndFeedEverythingOnce(long seed) {
        cluster = seed % 2 == 0 ? TestCluster.withThreeCopies(seed, 7) : new TestCluster(seed, 5);
        random = new Random(seed * 7_919 + 11);
        cluster.sim.onHalt(halt -> faults.add(halt.getMessage() + " " + halt.getCause()));
        FeedCity city = new FeedCity(cluster, SENSORS);
        FeedCity.Reader reader = city.reader(null).catchUp();
        CompletableFuture<?> reading = CompletableFuture.allOf();

        for (int step = 0; step < 4_000; step++) {
            String server = anyServer();
            if (step % 400 == 100) {
                strike();
            } else if (step % 40 == 0) {
                Merges.beginAny(cluster, server, random);
            } else if (step % 20 == 1 && (reading.isDone() || step % 400 == 1)) {
                String after = reader.cursor;
                reading = city.ask(server, after, 50, 0).thenAccept(page -> {
                    try {
                        if (Objects.equals(reader.cursor, after)) {
                            reader.take(page);
                        }
                    } catch (AssertionError fault) {
                        faults.add(fault.getMessage());
                    }
                });
            } else {
                act(server, city.sensors.get(random.nextInt(SENSORS)));
            }
            cluster.sim.runFor(Duration.ofMillis(15));
            assertThat(faults).isEmpty();
        }
        cluster.runSeconds(60);
        cluster.settle();

        assertThat(faults).isEmpty();
        assertThat(wholeAnswers).isGreaterThan(100);
        assertThat(cluster.listAll()).hasSize(SENSORS);
        assertThat(cluster.status().sensors()).isEqualTo(SENSORS);
        assertThat(reader.catchUp().gaps).isEmpty();
        assertThat(reader.names()).doesNotHaveDuplicates().containsAll(saved);
    }

    /** Each sensor moves on a ring of its own around the centre. None has a reading, so they always rank by their numbers. */
    @ParameterizedTest
    @MethodSource("seeds")
    void shouldRankGroupAndFindEverySensorOnce(long seed) {
        cluster = seed % 2 == 0 ? TestCluster.withThreeCopies(seed, 7) : new TestCluster(seed, 5);
        random = new Random(seed);
        cluster.sim.onHalt(halt -> faults.add(halt.getMessage() + " " + halt.getCause()));
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, SENSORS).mapToObj(this::onRing).toList()));
        cluster.settle();

        for (int step = 0; step < 3_000; step++) {
            String server = anyServer();
            if (step % 400 == 100) {
                strike();
            } else if (step % 40 == 0) {
                Merges.beginAny(cluster, server, random);
            } else {
                cluster.node(server).registry().put(onRing(random.nextInt(40)));
                askInAnotherForm(anyServer());
            }
            cluster.sim.runFor(Duration.ofMillis(15));
            assertThat(faults).isEmpty();
        }

        assertThat(wholeAnswers).isGreaterThan(500);
    }

    private Sensor onRing(int number) {
        double degrees = (1_000 + 20 * number) / 111_195.0;
        double angle = random.nextDouble(2 * Math.PI);
        double lon = -0.125 + degrees * Math.cos(angle) / Math.cos(Math.toRadians(51.5));
        return new Sensor(
                        "d" + number, TestCluster.KIND, "north", 51.5 + degrees * Math.sin(angle), lon, "", 0, 0, false)
                .withAttributes(Map.of("block", "b" + number % 5));
    }

    private void askInAnotherForm(String server) {
        int limit = 1 + random.nextInt(40);
        List<String> first = IntStream.range(0, limit).mapToObj(n -> "d" + n).toList();
        Query near = TestCluster.nearby();
        switch (random.nextInt(5)) {
            case 0 -> expect(server, near.withMode(Mode.TOP).withLimit(limit), TestCluster::ids, first);
            case 1 -> expect(server, near.withLimit(limit).withMode(Mode.ANY), TestCluster::ids, first);
            case 2 -> {
                Query byId = Query.byId(first.stream()
                        .map(id -> AskedSensor.of(id, near.range()))
                        .toList());
                expect(server, byId.withWaitMillis(0), TestCluster::ids, first);
            }
            case 3 ->
                expect(
                        server,
                        near.withMode(Mode.GROUPS).withGroupBy("block"),
                        answer -> answer.counts().inScope(),
                        SENSORS);
            default -> {
                Query tile = TestCluster.everything()
                        .withArea(new Tile(8, 127, 85).box())
                        .withMode(Mode.COUNT)
                        .withProjection(Projection.USUAL.withGrid());
                expect(server, tile, answer -> answer.counts().inScope(), SENSORS);
            }
        }
    }

    private <T> void expect(String server, Query query, Function<Answer, T> shown, T expected) {
        cluster.startSearch(server, query).thenAccept(answer -> {
            if (answer.complete() && !shown.apply(answer).equals(expected)) {
                faults.add(query + " gave " + shown.apply(answer) + " at " + cluster.sim);
            }
            wholeAnswers += answer.complete() ? 1 : 0;
        });
    }

    private void act(String server, Sensor sensor) {
        Query all = random.nextBoolean() ? TestCluster.nearby() : TestCluster.everything();
        switch (random.nextInt(6)) {
            case 0, 1 -> cluster.node(server).registry().put(TestCluster.sensor(sensor.id(), random));
            case 2 -> {
                long millis = cluster.sim.nowMillis();
                cluster.node(server)
                        .registry()
                        .push(List.of(PushedReading.of(sensor.id(), 9, millis)), "")
                        .thenAccept(result -> {
                            if (result.refused().isEmpty() && result.unchanged() == 0) {
                                saved.add(sensor.id() + "@" + millis);
                            }
                        });
            }
            case 3 ->
                cluster.startSearch(server, all.withMode(Mode.COUNT)).thenAccept(answer -> {
                    if (answer.complete() && answer.counts().inScope() != SENSORS) {
                        faults.add("a count of " + answer.counts() + " at " + cluster.sim);
                    }
                });
            default -> list(server, all.withLimit(random.nextBoolean() ? 1_000 : 45), new ArrayList<>());
        }
    }

    private void list(String server, Query query, List<String> ids) {
        cluster.startSearch(server, query).thenAccept(page -> {
            ids.addAll(TestCluster.ids(page));
            if (page.nextCursor() == null) {
                check(page, ids, query);
            } else {
                cluster.sim.after(
                        Duration.ofMillis(random.nextInt(3_000)),
                        () -> list(anyServer(), query.withCursor(page.nextCursor()), ids));
            }
        });
    }

    private void check(Answer last, List<String> ids, Query query) {
        Set<String> distinct = new HashSet<>(ids);
        if (last.complete() && (ids.size() != SENSORS || distinct.size() != SENSORS)) {
            faults.add(ids.size() + " rows of " + distinct.size() + " sensors in pages of " + query.limit() + " in "
                    + query.area() + " at " + cluster.sim);
        }
        wholeAnswers += last.complete() ? 1 : 0;
    }

    private void strike() {
        String server = anyServer();
        Machine machine = cluster.machine(server);
        Duration length = Duration.ofMillis(500 + random.nextInt(3_500));
        switch (random.nextInt(6)) {
            case 0 -> {
                List<String> all = cluster.running();
                all.forEach(one -> cluster.machine(one).losePower());
                all.forEach(cluster::start);
            }
            case 1 -> {
                machine.losePower();
                cluster.sim.after(length, () -> cluster.start(server));
            }
            case 2 -> {
                machine.pause();
                cluster.sim.after(length, machine::resume);
            }
            default -> {
                cluster.running().stream()
                        .filter(other -> !other.equals(server) && random.nextBoolean())
                        .forEach(other -> cluster.sim.network().cut(machine, cluster.machine(other)));
                cluster.sim.after(length, cluster.sim.network()::heal);
            }
        }
    }

    private String anyServer() {
        List<String> running = cluster.running();
        return running.get(random.nextInt(running.size()));
    }
}
