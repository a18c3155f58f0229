package org.harbinger.index.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Positions;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.RouteArea;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Test;

/** Watches on a simulated cluster, each held to what a search says. */
class WatchTest {
    private static final Query WEST = TestCluster.everything().withArea(new Area.Circle(51.5, -0.15, 2_500));

    /** What an app knows from one watch's events. */
    private static final class View {
        final List<WatchEvent> events = new ArrayList<>();
        final Map<String, String> sensors = new TreeMap<>();
        final Cancellable watch;
        boolean complete;
        Counts counts;
        Refusal ended;

        View(TestCluster cluster, String server, Query query) {
            watch = cluster.node(server).watch(query, "app", cluster.queryLoop(server), this::take);
            cluster.sim.runUntil(() -> !events.isEmpty(), Duration.ofSeconds(15));
        }

        private void take(WatchEvent event) {
            events.add(event);
            switch (event) {
                case WatchEvent.Snapshot(Answer answer) -> {
                    take(answer.rows());
                    complete = answer.complete();
                }
                case WatchEvent.Change(Rows rows, List<String> left) -> {
                    take(rows);
                    left.forEach(id -> assertThat(sensors.remove(id)).isNotNull());
                }
                case WatchEvent.Status status -> {
                    complete = status.complete();
                    counts = status.counts();
                    assertThat(counts.inScope()).isEqualTo(sensors.size());
                }
                case WatchEvent.End(Refusal reason) -> ended = reason;
            }
        }

        private void take(Rows rows) {
            assertThat(rows.counts().verifiedMatch()).isZero();
            sensors.putAll(describe(rows));
        }

        long count(Class<?> type) {
            return events.stream().filter(type::isInstance).count();
        }
    }

    /** A search that another server answers has no reading or distance for a rejected sensor. */
    private static Map<String, String> describe(Rows rows) {
        return IntStream.range(0, rows.size())
                .boxed()
                .collect(Collectors.toMap(
                        rows::id,
                        row -> rows.label(row) == Label.REJECTED
                                ? "REJECTED"
                                : rows.label(row) + " " + rows.value(row) + " #" + rows.seq(row) + " at "
                                        + Math.round(rows.distanceMeters(row))));
    }

    private static void assertAgreesWithSearch(TestCluster cluster, View view, Query query) {
        assertThat(view.complete).isTrue();
        assertThat(view.sensors)
                .isEqualTo(describe(
                        cluster.search(cluster.running().getFirst(), query).rows()));
    }

    /** Sensors that are never contacted, so that only the test changes them. */
    private static List<Sensor> registerPushing(TestCluster cluster, int count) {
        Random random = new Random(count);
        List<Sensor> sensors = IntStream.range(0, count)
                .mapToObj(n -> TestCluster.sensor("d" + n, random))
                .map(sensor -> pushing(sensor.id(), sensor.lat(), sensor.lon()))
                .toList();
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
        cluster.settle();
        push(cluster, sensors, 20);
        return sensors;
    }

    private static Sensor pushing(String id, double lat, double lon) {
        return Sensor.of(id, TestCluster.KIND, "north", lat, lon).withDevice("", 0);
    }

    private static void put(TestCluster cluster, Sensor sensor) {
        assertThat(cluster.await(cluster.registry().putAll(List.of(sensor))).refused())
                .isEmpty();
    }

    private static void push(TestCluster cluster, List<Sensor> sensors, double value) {
        assertThat(cluster.await(startPush(cluster, sensors, value)).refused()).isEmpty();
    }

    private static CompletableFuture<Registry.BulkResult> startPush(
            TestCluster cluster, List<Sensor> sensors, double value) {
        List<PushedReading> readings = sensors.stream()
                .map(sensor -> new PushedReading(sensor.id(), value, cluster.sim.nowMillis()))
                .toList();
        return cluster.registry().push(readings, "");
    }

    @Test
    void aReadingReachesWatchesOfEveryShapeWithinASecondWhetherOrNotTheirServerHoldsIt() {
        TestCluster cluster = TestCluster.withThreeCopies(1, 5);
        List<Sensor> sensors = registerPushing(cluster, 200);
        Map<View, Query> views = new LinkedHashMap<>();
        for (String server : cluster.running()) {
            for (Area area : List.of(
                    WEST.area(),
                    new Area.Circle(51.501, -0.149, 2_400),
                    new Area.Box(-0.18, 51.48, -0.12, 51.52),
                    RouteArea.of(Positions.ofLonLat(-0.18, 51.48, -0.12, 51.52), 800),
                    Area.EVERYWHERE)) {
                views.put(new View(cluster, server, WEST.withArea(area)), WEST.withArea(area));
            }
        }

        for (int round = 0; round < 4; round++) {
            push(cluster, sensors.subList(50 * round, 50 * round + 50), 0);
            cluster.runSeconds(1);
            views.forEach((view, query) -> assertAgreesWithSearch(cluster, view, query));
        }

        assertThat(views.keySet()).allMatch(view -> view.count(WatchEvent.Change.class) >= 4);
    }

    @Test
    void sensorsEnterAndLeaveByRegistrationMoveAttributeAndRemoval() {
        TestCluster cluster = new TestCluster(2, 3);
        registerPushing(cluster, 200);
        Query query = WEST.withWhere(Map.of("covered", "yes"));
        View view = new View(cluster, "s1", query);
        Map<String, String> covered = Map.of("covered", "yes");

        for (Sensor next : List.of(
                pushing("new", 51.5, -0.15).withAttributes(covered),
                pushing("new", 51.515, -0.13).withAttributes(covered),
                pushing("new", 51.515, -0.13),
                pushing("new", 51.515, -0.13).withAttributes(covered),
                pushing("new", 51.52, -0.118).withAttributes(covered),
                pushing("new", 51.485, -0.17).withAttributes(covered))) {
            Map<String, String> before = Map.copyOf(view.sensors);
            put(cluster, next);
            cluster.runSeconds(1);
            assertAgreesWithSearch(cluster, view, query);
            assertThat(view.sensors).isNotEqualTo(before);
        }
        cluster.await(cluster.registry().delete("new"));
        cluster.runSeconds(1);

        assertThat(view.sensors).isEmpty();
    }

    @Test
    void aQuietWatchSendsOnlyItsStatusUntilItsEvidenceIsTooOld() {
        TestCluster cluster = new TestCluster(3, 1);
        registerPushing(cluster, 40);
        View view = new View(cluster, "s0", WEST.withMaxAgeSeconds(200).withThresholds(0.6, 0.1));

        cluster.runSeconds(195);
        assertThat(view.count(WatchEvent.Change.class)).isZero();
        assertThat(view.count(WatchEvent.Status.class)).isGreaterThanOrEqualTo(195 / 5);
        assertThat(view.counts.predictedMatch()).isEqualTo(view.sensors.size()).isPositive();

        cluster.runSeconds(16);
        assertThat(view.sensors.values()).allMatch(sensor -> sensor.startsWith("UNCHECKED"));
    }

    @Test
    void theDelaysOfAServerThatKeepsPausingDoNotAddUp() {
        TestCluster cluster = new TestCluster(3, 1);
        registerPushing(cluster, 40);
        View view = new View(cluster, "s0", WEST);

        for (int second = 0; second < 100; second++) {
            cluster.machine("s0").pause();
            cluster.sim.runFor(Duration.ofMillis(950));
            cluster.machine("s0").resume();
            cluster.sim.runFor(Duration.ofMillis(50));
        }

        assertThat(view.count(WatchEvent.Status.class)).isGreaterThanOrEqualTo(100 / 5);
    }

    @Test
    void aWatchKeepsItsOwnSensorsWithinItsMaximumAgeAndHasNoOthersRead() {
        TestCluster cluster = new TestCluster(4, 1);
        cluster.register(45);
        View view = new View(cluster, "s0", WEST.withMaxAgeSeconds(200));

        cluster.runSeconds(900);

        assertThat(view.sensors).isNotEmpty();
        for (String id : view.sensors.keySet()) {
            List<TestCluster.Transmission> reads = cluster.transmissions.remove(id);
            assertThat(reads).hasSizeBetween(5, 8);
            for (int i = 1; i < reads.size(); i++) {
                assertThat(reads.get(i).nanos() - reads.get(i - 1).nanos()).isLessThan(200_000_000_000L);
            }
        }
        assertThat(cluster.transmissions.values()).allMatch(reads -> reads.size() <= 2);
    }

    @Test
    void aServerThatIsCutOffSaysThatItIsBlindAndThenCatchesUp() {
        TestCluster cluster = new TestCluster(5, 3);
        List<Sensor> sensors = registerPushing(cluster, 200);
        View before = new View(cluster, "s2", WEST);
        Map<String, String> known = Map.copyOf(before.sensors);

        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(2);
        assertThat(before.complete).isFalse();
        View during = new View(cluster, "s2", WEST);
        assertThat(during.complete).isFalse();
        push(cluster, sensors.subList(0, 100), 0);
        cluster.await(
                cluster.registry().delete(before.sensors.keySet().iterator().next()));
        cluster.runSeconds(5);
        assertThat(before.sensors).isEqualTo(known);

        cluster.sim.network().heal();
        cluster.runSeconds(10);
        assertAgreesWithSearch(cluster, before, WEST);
        assertAgreesWithSearch(cluster, during, WEST);
    }

    @Test
    void aBlindWatchSaysThatASensorLeftOnlyOnceItSeesAgain() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 5);
        List<Sensor> sensors = registerPushing(cluster, 400);
        cluster.runSeconds(60);
        cluster.settle();
        View view = new View(cluster, "s0", WEST.withArea(new Area.Box(-0.3, 51.4, 0, 51.6)));

        // All this takes less than the time between two of the watch's searches.
        Registry registry = cluster.node("s1").registry();
        CompletableFuture<?> removed = registry.delete("d399");
        cluster.await(registry.putAll(IntStream.range(0, 100)
                .mapToObj(n -> pushing(
                        "d" + n,
                        sensors.get(n + 100).lat(),
                        sensors.get(n + 100).lon()))
                .toList()));
        cluster.await(removed);
        List<String> lost = pairThatHoldsLeast(cluster.node("s0").topology().shardsOf(TestCluster.KIND));
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(20);
        assertThat(view.complete).isFalse();
        assertThat(view.count(WatchEvent.Change.class)).isPositive();
        assertThat(view.sensors.size()).isGreaterThanOrEqualTo(399);

        lost.forEach(cluster::start);
        cluster.runSeconds(60);
        assertThat(view.complete).isTrue();
        assertThat(view.sensors).hasSize(399).doesNotContainKey("d399");
    }

    /** Two servers besides s0 that are the majority of some shards, but of none whose box covers the town. */
    private static List<String> pairThatHoldsLeast(List<ShardRange> shards) {
        ToLongFunction<List<String>> cells = pair -> shards.stream()
                .filter(shard -> shard.members().containsAll(pair))
                .mapToLong(shard -> shard.toCell() - shard.fromCell())
                .sum();
        return IntStream.range(1, 5)
                .boxed()
                .flatMap(one -> IntStream.range(1, one).mapToObj(other -> List.of("s" + one, "s" + other)))
                .filter(pair -> cells.applyAsLong(pair) > 0)
                .min(Comparator.comparingLong(cells))
                .orElseThrow();
    }

    @Test
    void aReadingThatASlowLeaderLeftInDoubtFollowsAsSoonAsItIsSaved() {
        TestCluster cluster = new TestCluster(9, 3);
        List<Sensor> sensors = registerPushing(cluster, 40);

        for (int round = 0; round < 60; round++) {
            cluster.running().forEach(server -> cluster.machine(server).lag(Duration.ofMillis(20)));
            CompletableFuture<?> saved = startPush(cluster, sensors, 20 + round % 5);
            cluster.sim.runFor(Duration.ofMillis(3L * round));
            List<View> views = cluster.running().stream()
                    .map(server -> new View(cluster, server, WEST))
                    .toList();
            cluster.running().forEach(server -> cluster.machine(server).lag(Duration.ZERO));
            cluster.await(saved);
            cluster.runSeconds(2);

            views.forEach(view -> assertAgreesWithSearch(cluster, view, WEST));
            views.forEach(view -> view.watch.cancel());
        }
    }

    @Test
    void overlappingWatchesShareOneSearchThatEndsWithTheLastOfThem() {
        TestCluster cluster = new TestCluster(6, 1);
        registerPushing(cluster, 40);
        List<View> views = IntStream.range(0, 30)
                .mapToObj(n -> new View(cluster, "s0", WEST.withArea(new Area.Circle(51.5 + n * 1e-5, -0.15, 2_500))))
                .toList();
        assertThat(cluster.node().watchGroups()).isOne();

        views.forEach(view -> view.watch.cancel());
        cluster.runSeconds(1);

        assertThat(cluster.node().watchGroups()).isZero();
    }

    @Test
    void manyWatchesThatSearchAtOnceDoNotKeepAnOverloadGoing() {
        TestCluster cluster = new TestCluster(9, 1);
        registerPushing(cluster, 4);
        // Each has a group of its own, and all the groups have one loop.
        List<View> views = IntStream.range(0, 500)
                .mapToObj(n -> new View(cluster, "s0", WEST.withMaxAgeSeconds(200 + n)))
                .toList();
        cluster.runSeconds(2);
        for (Loop loop : cluster.queryLoops("s0")) {
            FairQueue queue = cluster.node().queueOf(loop);
            Stream.generate(() -> queue.admit("app", true))
                    .takeWhile(Objects::nonNull)
                    .toList()
                    .forEach(FairQueue.Job::close);
        }

        cluster.runSeconds(5);

        assertThat(views.stream().filter(view -> view.complete).count()).isEqualTo(views.size());
    }

    @Test
    void anAppThatIsShortOfMemoryIsRefusedNewWatchesAndKeepsThoseItHas() {
        TestCluster cluster = new TestCluster(8, 1);
        List<Sensor> sensors = registerPushing(cluster, 40);
        View begun = new View(cluster, "s0", WEST);
        ByteBudget.Charge others =
                cluster.node().queueOf(cluster.queryLoop("s0")).budget().open("app", ByteBudget.Share.STANDING);
        others.force(others.mostBytes());

        assertThat(new View(cluster, "s0", WEST).ended.code()).isEqualTo(Refusal.Code.OVER_QUOTA);

        push(cluster, sensors, 0);
        cluster.runSeconds(1);
        assertAgreesWithSearch(cluster, begun, WEST);
    }

    @Test
    void whenOtherAppsWatchesLeaveTooLittleMemorySomeWatchesEndAndTheRestSee() {
        TestCluster cluster = new TestCluster(8, 1);
        List<Sensor> sensors = registerPushing(cluster, 200);
        List<View> views = IntStream.range(0, 60)
                .mapToObj(n -> new View(cluster, "s0", WEST.withMaxAgeSeconds(1_000 + n)))
                .toList();
        ByteBudget budget = cluster.node().queueOf(cluster.queryLoop("s0")).budget();
        ByteBudget.Charge others = budget.open("others", ByteBudget.Share.STANDING);
        long wholeBytes = others.mostBytes() / 3 * 8;

        others.force(wholeBytes - budget.heldBytes() * 3 / 2);
        push(cluster, sensors, 0);
        cluster.runSeconds(30);

        assertThat(views)
                .filteredOn(view -> view.ended == null)
                .hasSizeBetween(20, 50)
                .allMatch(view -> view.complete);
        assertThat(views)
                .filteredOn(view -> view.ended != null)
                .allMatch(view -> view.ended.code() == Refusal.Code.OVER_QUOTA);
    }

    @Test
    void aWatchWhoseSearchesAreRefusedForLongIsEnded() {
        TestCluster cluster = new TestCluster(8, 1);
        registerPushing(cluster, 200);
        View view = new View(cluster, "s0", WEST);
        ByteBudget.Charge searches =
                cluster.node().queueOf(cluster.queryLoop("s0")).budget().open("app", ByteBudget.Share.SMALL);

        searches.force(searches.mostBytes());
        cluster.runSeconds(25);

        assertThat(view.ended.code()).isEqualTo(Refusal.Code.OVER_QUOTA);
    }

    @Test
    void aWatchThatCannotBeServedIsRefusedByTheParameterAtFault() {
        TestCluster cluster = new TestCluster(7, 1);
        registerPushing(cluster, 400);
        Query all = TestCluster.everything();

        assertThat(new View(cluster, "s0", WEST.withMaxAgeSeconds(179)).ended)
                .hasMessageStartingWith("max_age_s must be at least 180");
        assertThat(new View(cluster, "s0", all.withMaxAgeSeconds(200)).ended)
                .hasMessageStartingWith("max_age_s must be at least 230");
        assertThat(new View(cluster, "s0", all.withLimit(399)).ended.parameter())
                .isEqualTo("limit");
        assertThat(new View(cluster, "s0", Query.of("yak", all.area(), all.range(), Mode.RELIABLE)).ended.parameter())
                .isEqualTo("kind");

        View full = new View(cluster, "s0", all.withLimit(400));
        assertThat(full.ended).isNull();
        put(cluster, pushing("one-more", 51.5, -0.15));
        cluster.runSeconds(1);
        assertThat(full.ended.parameter()).isEqualTo("limit");
    }
}
