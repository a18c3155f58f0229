package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchByIdTest {
    private static final Range FIVE = Range.atLeast(5);

    private static Query byId(Stream<String> ids) {
        return Query.byId(ids.map(id -> AskedSensor.of(id, FIVE)).toList());
    }

    private static Stream<String> first(int count) {
        return IntStream.range(0, count).mapToObj(n -> "d" + n);
    }

    /** Every dock reads 7. */
    @Test
    void eachSensorHasItsOwnRangeAndTimeAndTheRestAreUnknown() {
        TestCluster cluster = new TestCluster(1, 7);
        Sensor first = cluster.register(200).getFirst();
        cluster.await(cluster.registry()
                .putAll(List.of(
                        Sensor.of("twin", TestCluster.KIND, first.gateway(), first.lat(), first.lon()),
                        Sensor.of("gauge", "river-gauge", "north", -33.9, 180).withAttributes(Map.of("level", "6")))));
        cluster.await(cluster.registry().delete("d9"));
        cluster.runSeconds(20);
        Query trip = Query.byId(List.of(
                        AskedSensor.of("d0", FIVE),
                        AskedSensor.of("nobody", FIVE),
                        AskedSensor.of("d1", Range.atLeast(20)),
                        AskedSensor.of("d9", FIVE),
                        new AskedSensor("gauge", Range.UNBOUNDED, OwnBounds.atLeast("level"), null),
                        AskedSensor.of("d2", FIVE).withLater(LaterTime.in(Duration.ofSeconds(5)))))
                .withWaitMillis(3000);
        for (String server : cluster.running()) {
            Answer answer = cluster.search(server, trip);
            assertThat(answer.complete()).isTrue();
            assertThat(TestCluster.ids(answer)).containsExactly("d0", "d1", "gauge", "d2");
            assertThat(answer.extras().unknown()).containsExactly("nobody", "d9");
            assertThat(IntStream.range(0, 3).mapToObj(answer.rows()::label))
                    .containsExactly(Label.VERIFIED_MATCH, Label.REJECTED, Label.VERIFIED_MATCH);
            assertThat(answer.rows().label(3)).isNotEqualTo(Label.VERIFIED_MATCH);
            assertThat(answer.kindMaxAgeSeconds()).isEqualTo(900);
            assertThat(answer.forecastForMillis()).isEmpty();
        }
        Query gauges = Query.of("river-gauge", Area.EVERYWHERE, Range.UNBOUNDED, Mode.RELIABLE)
                .withSensors(trip.sensors());
        assertThat(TestCluster.ids(cluster.search("s0", gauges))).containsExactly("gauge");
    }

    @Test
    void itIsDemandForItsOwnSensorsAndNotForThoseBetweenThem() {
        TestCluster cluster = new TestCluster(2, 3);
        cluster.register(200);
        for (int second = 0; second < 120; second++) {
            cluster.search("s" + second % 3, byId(first(40)).withWaitMillis(0));
            cluster.runSeconds(1);
        }
        assertThat(cluster.transmissions.keySet())
                .containsAll(first(40).toList())
                .hasSizeLessThan(100);
    }

    @Property(seed = "1", tries = 4)
    void listsEachSensorOnceWhileSensorsMoveShardsSplitAndAServerDies(@ForAll long seed) {
        TestCluster cluster = TestCluster.withThreeCopies(seed, 5);
        Random random = new Random(seed);
        cluster.await(cluster.registry()
                .putAll(first(300).map(id -> TestCluster.sensor(id, random)).toList()));
        Map<String, Long> seqs = new HashMap<>();
        for (int look = 0; look < 150; look++) {
            if (look == 100) {
                cluster.settle();
                cluster.machine("s4").pause();
            }
            for (int move = 0; move < 3; move++) {
                cluster.node("s0").registry().put(TestCluster.sensor("d" + random.nextInt(30), random));
            }
            cluster.sim.runFor(Duration.ofNanos(random.nextInt(30_000_000)));
            Answer answer =
                    cluster.search("s" + random.nextInt(4), byId(first(60)).withWaitMillis(look % 10 == 0 ? 500 : 0));
            assertThat(answer.complete()).as("look %d", look).isTrue();
            assertThat(answer.extras().unknown()).isEmpty();
            assertThat(TestCluster.ids(answer)).isEqualTo(first(60).toList());
            Rows rows = answer.rows();
            IntStream.range(0, rows.size()).filter(rows::hasReading).forEach(row -> {
                assertThat(rows.seq(row)).isGreaterThanOrEqualTo(seqs.getOrDefault(rows.id(row), 0L));
                seqs.put(rows.id(row), rows.seq(row));
            });
        }
        assertThat(seqs).isNotEmpty();
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(3);
    }

    private static Sensor nudged(Sensor sensor, int steps) {
        return Sensor.of(sensor.id(), sensor.kind(), sensor.gateway(), sensor.lat() + steps % 5 * 1e-5, sensor.lon());
    }

    /** A slow registration is acknowledged before the directory has ended its intent. The dock moves while the search waits for it. */
    @Test
    void aSensorWhoseRegistrationWasAcknowledgedIsNeverUnknown() {
        TestCluster cluster = new TestCluster(5, 3);
        cluster.settle();
        cluster.replyDelay = Duration.ofMillis(800);
        cluster.sim.network().setDistances((from, to) -> from.equals(to) ? 0 : 10_000_000);
        Random random = new Random(5);
        for (int n = 0; n < 20; n++) {
            Sensor dock = TestCluster.sensor("d" + n, random);
            cluster.await(cluster.registry().put(dock));
            CompletableFuture<Answer> answer = cluster.startSearch(
                    "s" + n % 3, byId(Stream.of(dock.id())).withThresholds(1, 0).withWaitMillis(2000));
            cluster.sim.runFor(Duration.ofMillis(200));
            cluster.await(cluster.registry().put(nudged(dock, 1)));

            assertThat(TestCluster.ids(cluster.await(answer))).containsExactly(dock.id());
            assertThat(answer.join().complete()).isTrue();
        }
    }

    @Test
    void staysCompleteThoughSomeOfItsSensorsMoveDuringEveryLook() {
        TestCluster cluster = new TestCluster(6, 3);
        List<Sensor> sensors = cluster.register(200);
        cluster.settle();
        cluster.sim.network().setDistances((from, to) -> from.equals(to) ? 0 : 2_000_000);
        int moves = 0;
        for (int search = 0; search < 30; search++) {
            CompletableFuture<Answer> answer =
                    cluster.startSearch("s1", byId(first(200)).withWaitMillis(0));
            for (; !answer.isDone(); moves++) {
                var _ = cluster.registry().put(nudged(sensors.get(moves % 200), 1 + moves / 200));
                cluster.sim.runFor(Duration.ofMillis(1));
            }
            assertThat(answer.join().complete()).isTrue();
            assertThat(TestCluster.ids(answer.join())).isEqualTo(first(200).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1", "s2"})
    void answersForNewIdsWhileAnyOneServerIsPaused(String paused) {
        TestCluster cluster = new TestCluster(7, 3);
        cluster.register(400);
        cluster.settle();
        cluster.machine(paused).pause();
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            Query fresh = byId(first(400).skip(20L * n).limit(20)).withWaitMillis(0);
            answers.add(cluster.startSearch(cluster.running().get(n % 2), fresh));
            cluster.sim.runFor(Duration.ofMillis(100));
        }

        assertThat(answers).allMatch(answer -> cluster.await(answer).complete());
    }

    @Test
    void aRememberedPlaceDoesNotOutlastItsSensor() {
        TestCluster cluster = new TestCluster(3, 3);
        cluster.register(10);
        assertThat(TestCluster.ids(cluster.search("s1", byId(first(2))))).hasSize(2);
        cluster.await(cluster.registry().delete("d0"));
        cluster.await(cluster.registry().put(Sensor.of("d1", "river-gauge", "north", 10, 10)));
        Answer answer = cluster.search("s1", byId(first(2)));
        assertThat(answer.extras().unknown()).containsExactly("d0");
        assertThat(answer.rows().lat(0)).isEqualTo(10);
        assertThat(answer.complete()).isTrue();
    }

    @Test
    void aCutOffServerCallsNoIdUnknown() {
        TestCluster cluster = new TestCluster(4, 3);
        cluster.register(100);
        cluster.search("s0", byId(first(20)));
        List.of("s1", "s2").forEach(server -> cluster.machine(server).pause());
        cluster.runSeconds(3);

        Answer known = cluster.search("s0", byId(first(20)));
        assertThat(known.complete()).isFalse();
        assertThat(known.missing()).isNotEmpty();
        assertThat(known.counts()).isEqualTo(new Counts(0, 0, 20, 0));
        assertThat(cluster.refusal(cluster.startSearch("s0", byId(first(21)))).code())
                .isEqualTo(Refusal.Code.UNAVAILABLE);
    }
}
