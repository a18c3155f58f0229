package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.everything;
import static org.harbinger.index.TestCluster.ids;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Field;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Shape;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Test;

/** Queries over many small shards on five servers, so that most parts come from another server. */
class SearchTest {
    private static final Area CITY = new Area.Circle(51.5, -0.125, 20_000);

    @Property(seed = "1", tries = 6)
    void listsEachSensorOnceOnEveryPageSizeWhileSensorsMoveAndShardsSplit(@ForAll long seed) {
        TestCluster cluster = new TestCluster(seed, 5);
        Random random = new Random(seed);
        List<String> all = cluster.register(300).stream().map(Sensor::id).toList();
        Map<String, List<CompletableFuture<?>>> moves = new TreeMap<>();
        for (int listing = 0; listing < 12; listing++) {
            Query query = everything()
                    .withArea(random.nextBoolean() ? CITY : Area.EVERYWHERE)
                    .withLimit(List.of(37, 150, 10_000).get(random.nextInt(3)));
            List<String> listed = new ArrayList<>();
            do {
                for (int i = 0; i < 8; i++) {
                    Sensor moved = TestCluster.sensor("d" + random.nextInt(300), random);
                    moves.computeIfAbsent(moved.id(), _ -> new ArrayList<>())
                            .add(cluster.registry().put(moved));
                    cluster.sim.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
                }
                Query count = Query.of(KIND, query.area(), query.range(), Mode.COUNT);
                assertThat(cluster.search("s" + random.nextInt(5), count)
                                .counts()
                                .inScope())
                        .isEqualTo(all.size());
                Answer page = cluster.search("s" + random.nextInt(5), query);
                assertThat(page.complete()).isTrue();
                assertThat(page.rows().size()).isLessThanOrEqualTo(query.limit());
                assertThat(page.counts().inScope()).isEqualTo(all.size());
                listed.addAll(ids(page));
                query = query.withCursor(page.nextCursor());
            } while (query.cursor() != null);
            assertThat(listed).containsExactlyInAnyOrderElementsOf(all);
            cluster.runSeconds(1);
        }
        moves.values().forEach(ofOneSensor -> awaitSavedOrOvertaken(cluster, ofOneSensor));
        assertThat(cluster.node().topology().shardsOf(KIND)).hasSizeGreaterThan(3);
    }

    /** The last write must succeed. An earlier one may fail only because a later one was saved before it. */
    private static void awaitSavedOrOvertaken(TestCluster cluster, List<CompletableFuture<?>> writes) {
        cluster.await(writes.getLast());
        for (CompletableFuture<?> write : writes) {
            String outcome =
                    cluster.await(write.handle((_, failure) -> failure == null ? "saved" : failure.getMessage()));
            assertThat(outcome).containsPattern("^saved$|that arrived later was saved first");
        }
    }

    @Test
    void pagesOfACircleAreFullAndInOrderAcrossCrowdsAndGaps() {
        TestCluster cluster = new TestCluster(3, 3);
        Random random = new Random(3);
        List<Sensor> sensors = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            double spread = List.of(0.0, 1e-4, 0.003, 0.1).get(i % 4);
            double lat = 51.5 + 0.02 * (i % 3) + spread * random.nextDouble();
            sensors.add(Sensor.of("d" + i, KIND, "north", lat, -0.125 + spread * random.nextDouble()));
        }
        cluster.await(cluster.registry().putAll(sensors));
        cluster.settle();
        Shape city = Shape.of(CITY);
        sensors.sort(Comparator.comparingDouble((Sensor sensor) -> city.measure(sensor.lat(), sensor.lon()))
                .thenComparing(Sensor::id));

        Query query = everything().withArea(CITY).withLimit(20);
        for (int from = 0; from < sensors.size(); from += 20) {
            Answer page = cluster.search("s" + from % 3, query);
            assertThat(ids(page))
                    .containsExactlyInAnyOrderElementsOf(sensors.subList(from, from + 20).stream()
                            .map(Sensor::id)
                            .toList());
            query = query.withCursor(page.nextCursor());
        }
        assertThat(query.cursor()).isNull();
    }

    @Test
    void everyServerStopsTrustingASensorThatCannotBeReadWithinItsKindsAge() {
        TestCluster cluster = new TestCluster(5, 5);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.runSeconds(30);
        cluster.demand(sensor);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway(sensor.gateway(), "nowhere:1", 1, true))));
        cluster.await(cluster.admin().putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(20)));
        cluster.runSeconds(21);

        for (String server : cluster.running()) {
            for (Mode mode : Mode.values()) {
                Query query = Query.of(KIND, CITY, Range.atLeast(1), mode).withThresholds(0.5, 0.1);
                assertThat(cluster.search(server, query).counts()).isEqualTo(new Counts(0, 0, 1, 0));
                assertThat(cluster.search(server, query.withMaxAgeSeconds(600)).counts())
                        .isEqualTo(new Counts(0, 1, 0, 0));
            }
            assertThat(cluster.search(server, everything()).rows().ageSeconds(0))
                    .isBetween(21, 60);
        }
    }

    @Test
    void aFilterNarrowsTheScopeInEveryModeAndRowsBringTheirTextsFromAnyServer() {
        TestCluster cluster = new TestCluster(6, 5);
        Random random = new Random(6);
        List<Sensor> sensors = IntStream.range(0, 300)
                .mapToObj(n -> new Sensor(
                                "d" + n, KIND, "north", 51.45 + random.nextDouble(0.1), -0.1, "dock " + n, 0, 30, false)
                        .withAttributes(Map.of("third", "" + n % 3)))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.settle();

        for (String server : cluster.running()) {
            // Groups list only their best rows, and have a test of their own.
            for (Mode mode : EnumSet.complementOf(EnumSet.of(Mode.GROUPS))) {
                Query query = Query.of(KIND, CITY, Range.atLeast(5), mode)
                        .withWaitMillis(0)
                        .withLimit(mode.isRanked() ? 100 : 30)
                        .withWhere(Map.of("third", "1"))
                        .withProjection(Projection.USUAL.withFields(Field.NAME, Field.ATTRIBUTES));
                List<String> listed = new ArrayList<>();
                do {
                    Answer page = cluster.search(server, query);
                    assertThat(page.counts().inScope()).isEqualTo(100);
                    for (int row = 0; row < page.rows().size(); row++) {
                        assertThat(page.rows().name(row))
                                .isEqualTo("dock " + page.rows().id(row).substring(1));
                        assertThat(page.rows().attributes(row)).isEqualTo(Map.of("third", "1"));
                    }
                    listed.addAll(ids(page));
                    query = query.withCursor(page.nextCursor());
                } while (query.cursor() != null);
                assertThat(listed).doesNotHaveDuplicates().hasSize(mode == Mode.COUNT ? 0 : 100);
            }
        }
    }

    @Test
    void laterPagesFilterByTheAttributesThatSensorsHadAtTheFirst() {
        TestCluster cluster = new TestCluster(8, 3);
        Random random = new Random(8);
        List<Sensor> sensors = IntStream.range(0, 120)
                .mapToObj(n -> TestCluster.sensor("d" + n, random).withAttributes(Map.of("odd", "" + n % 2)))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.settle();
        Query odd = everything().withLimit(10).withWhere(Map.of("odd", "1"));
        Answer page = cluster.search("s0", odd);

        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 120)
                        .mapToObj(n -> sensors.get(n).withAttributes(Map.of("odd", "" + (n + 1) % 2)))
                        .toList()));

        List<String> listed = new ArrayList<>(ids(page));
        while (page.nextCursor() != null) {
            page = cluster.search("s1", odd.withCursor(page.nextCursor()));
            listed.addAll(ids(page));
        }
        assertThat(listed).doesNotHaveDuplicates().hasSize(60).allMatch(id -> id.matches(".*[13579]"));
        assertThat(ids(cluster.search("s2", odd.withLimit(200)))).hasSize(60).allMatch(id -> id.matches(".*[02468]"));
    }

    @Test
    void aReadThatWasJustRefusedKeepsNoOtherQueryWaitingForASecond() {
        TestCluster cluster = new TestCluster(7, 3);
        cluster.await(cluster.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 0.01, false))
                        .toList()));
        cluster.register(30);
        cluster.runSeconds(10);
        Query query = TestCluster.nearby().withWaitMillis(1_000);
        assertThat(millisToAnswer(cluster, query)).isGreaterThan(300);

        assertThat(millisToAnswer(cluster, query)).isLessThan(20);
        Rows rows = cluster.search("s1", query).rows();
        assertThat(IntStream.range(0, rows.size()).mapToObj(rows::reason)).contains(Reason.GATEWAY_BUSY);
        cluster.runSeconds(1);
        assertThat(millisToAnswer(cluster, query)).isGreaterThan(300);
    }

    private static long millisToAnswer(TestCluster cluster, Query query) {
        long startNanos = cluster.sim.nowNanos();
        cluster.search("s1", query);
        return (cluster.sim.nowNanos() - startNanos) / 1_000_000;
    }

    @Test
    void aSearchWhoseCallerHasLeftReadsNoSensor() {
        TestCluster cluster = new TestCluster(8, 3);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.runSeconds(30);
        cluster.transmissions.clear();
        Loop loop = cluster.queryLoop("s1");

        loop.execute(() -> cluster.node("s1")
                .search(TestCluster.verifying(sensor), ApiKey.ANONYMOUS, loop)
                .completeExceptionally(new IllegalStateException("left")));
        cluster.runSeconds(2);

        assertThat(cluster.transmissions).isEmpty();
        assertThat(cluster.demand(sensor).counts().verifiedMatch()).isEqualTo(1);
    }

    @Test
    void verifiesTheNearestAcrossShardsOnEveryServerAndOnlyForFiveSeconds() {
        TestCluster cluster = new TestCluster(2, 5);
        List<Sensor> sensors = cluster.register(300);
        cluster.runSeconds(30);
        Shape shape = Shape.of(CITY);
        List<String> nearest = sensors.stream()
                .sorted(Comparator.comparingDouble(sensor -> shape.measure(sensor.lat(), sensor.lon())))
                .limit(5)
                .map(Sensor::id)
                .toList();
        Query top = Query.of(KIND, CITY, Range.atLeast(5), Mode.TOP)
                .withLimit(5)
                .withThresholds(1, 0.1)
                .withWaitMillis(3000);

        for (String server : cluster.running()) {
            Answer answer = cluster.search(server, top);
            assertThat(ids(answer)).isEqualTo(nearest);
            assertThat(answer.counts().verifiedMatch()).isEqualTo(5);
        }
        cluster.runSeconds(5);
        Rows later = cluster.search("s4", top.withWaitMillis(0)).rows();
        for (int row = 0; row < later.size(); row++) {
            long ageNanos = cluster.sim.nowNanos()
                    - cluster.transmissions.get(later.id(row)).getLast().nanos();
            assertThat(later.label(row) == Label.VERIFIED_MATCH && ageNanos > Reading.VERIFIED_NANOS)
                    .isFalse();
        }
    }

    @Test
    void queriesGetTheRoomThatABusyGatewayGainsWhileTheyWaitAndTheRestAreToldWhyInTime() {
        TestCluster cluster = new TestCluster(4, 3);
        List<Sensor> sensors = cluster.register(40);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "north:1", 5, false))));
        cluster.runSeconds(30);
        long startNanos = cluster.sim.nowNanos();
        List<CompletableFuture<Answer>> answers = sensors.stream()
                .filter(sensor -> sensor.gateway().equals("north"))
                .limit(12)
                .map(sensor ->
                        Query.of(KIND, new Area.Circle(sensor.lat(), sensor.lon(), 1), Range.atLeast(5), Mode.RELIABLE))
                .map(query -> cluster.startSearch("s1", query.withThresholds(1, 0)))
                .toList();
        List<Rows> rows = answers.stream().map(cluster::await).map(Answer::rows).toList();

        assertThat(Duration.ofNanos(cluster.sim.nowNanos() - startNanos)).isLessThanOrEqualTo(Duration.ofSeconds(1));
        assertThat(cluster.transmissions.values().stream()
                        .flatMap(List::stream)
                        .filter(sent -> sent.nanos() - startNanos > 200_000_000))
                .as("reads let in after a pause")
                .isNotEmpty();
        assertThat(rows).anyMatch(one -> one.label(0) == Label.VERIFIED_MATCH);
        assertThat(rows).anyMatch(one -> one.label(0) == Label.UNCHECKED && one.reason(0) == Reason.GATEWAY_BUSY);
    }

    @Test
    void scopesThatTakeSeveralStepsKeepToTheirOwnSensorsWhileOthersRunBetween() {
        TestCluster cluster = new TestCluster(3, 1);
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        List<Sensor> sensors = cluster.register(9_000);
        // A top has all its forecasts after one step, and must not give back a scope that it never kept.
        for (int i = 0; i < 20; i++) {
            cluster.search(
                    "s0", Query.of(KIND, CITY, Range.atLeast(5), Mode.TOP).withWaitMillis(0));
        }
        List<Area> areas = List.of(CITY, new Area.Box(-0.2, 51.45, -0.1, 51.55), new Area.Circle(51.5, -0.125, 500));

        List<CompletableFuture<Answer>> answers = areas.stream()
                .map(area -> cluster.startSearch("s0", everything().withArea(area)))
                .toList();

        assertThat(cluster.node().topology().shardsOf(KIND)).hasSize(1);
        for (int i = 0; i < areas.size(); i++) {
            Shape shape = Shape.of(areas.get(i));
            Answer answer = cluster.await(answers.get(i));
            assertThat(ids(answer).stream().sorted().toList())
                    .isEqualTo(sensors.stream()
                            .filter(sensor -> shape.contains(sensor.lat(), sensor.lon()))
                            .map(Sensor::id)
                            .sorted()
                            .toList());
            assertThat(IntStream.range(0, answer.rows().size())
                            .filter(row -> answer.rows().ageSeconds(row) == Rows.NO_AGE))
                    .as("each sensor that was never read has its own forecast: none")
                    .isNotEmpty()
                    .allMatch(row -> Float.isNaN(answer.rows().probability(row)));
        }
    }

    @Test
    void aCutOffServerListsWhatItHasAsUncheckedAndNamesItsWholeArea() {
        TestCluster cluster = new TestCluster(3, 5);
        List<Sensor> sensors = cluster.register(300);
        cluster.runSeconds(60);
        cluster.running().stream()
                .skip(1)
                .forEach(server -> cluster.machine(server).pause());

        Answer answer = cluster.search("s0", everything().withArea(CITY));

        assertThat(answer.complete()).isFalse();
        assertThat(answer.counts().unchecked())
                .isEqualTo(answer.counts().inScope())
                .isPositive();
        assertThat(IntStream.range(0, answer.rows().size())).noneMatch(answer.rows()::hasReading);
        assertThat(sensors)
                .as("what a lagging replica lists may differ from the registrations, so its area is named too")
                .allMatch(sensor ->
                        answer.missing().stream().anyMatch(box -> Shape.of(box).contains(sensor.lat(), sensor.lon())));
    }

    @Test
    void aLaterPageDoesNotWaitForASilentShardOnceForEachRing() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 5);
        List<Sensor> sensors = IntStream.range(0, 12)
                .mapToObj(i -> Sensor.of("d" + i, KIND, "north", 51.5 + i * 1e-5, -0.125))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.runSeconds(20);
        List<String> holders =
                cluster.node().topology().shardsOf(KIND).getFirst().members();
        Query query = everything().withArea(CITY).withLimit(5);
        String cursor = cluster.search("s0", query).nextCursor();
        holders.forEach(server -> cluster.machine(server).pause());

        long startNanos = cluster.sim.nowNanos();
        Answer page = cluster.search(cluster.running().getFirst(), query.withCursor(cursor));

        assertThat(page.complete()).isFalse();
        assertThat(Duration.ofNanos(cluster.sim.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void aHerdPastWhatTheReplicasCanHoldIsRefusedAndTheRestAnsweredWhole() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 5);
        cluster.register(5);
        cluster.runSeconds(20);
        List<String> holders =
                cluster.node().topology().shardsOf(KIND).getFirst().members();
        String coordinator = cluster.running().stream()
                .filter(server -> !holders.contains(server))
                .findFirst()
                .orElseThrow();

        List<CompletableFuture<String>> herd = Stream.generate(() -> cluster.startSearch(coordinator, everything())
                        .handle((answer, failure) -> failure != null
                                ? ((Refusal) failure.getCause()).code().name()
                                : answer.complete() + " " + answer.rows().size()))
                .limit(60_000)
                .toList();

        assertThat(herd.stream().map(cluster::await).distinct())
                .contains("true 5")
                .isSubsetOf("true 5", "OVER_QUOTA");
        assertThat(cluster.search(coordinator, everything()).complete()).isTrue();
    }

    @Test
    void refusesADamagedCursorAndOneFromAnotherQuery() {
        TestCluster cluster = new TestCluster(4, 3);
        cluster.register(30);
        String cursor = cluster.search("s0", everything().withLimit(10)).nextCursor();

        for (Query query : List.of(
                everything().withCursor(cursor.substring(1)),
                everything().withCursor("?"),
                everything().withArea(CITY).withCursor(cursor))) {
            assertThat(cluster.refusal(cluster.startSearch("s1", query)).parameter())
                    .isEqualTo("cursor");
        }
    }
}
