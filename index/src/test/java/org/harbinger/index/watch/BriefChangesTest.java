package org.harbinger.index.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.Merges;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readings that are replaced before a watch's next search. A dock matches with 5 bikes or more. */
class BriefChangesTest {
    private static final Query HERE = TestCluster.everything().withArea(new Area.Circle(51.5, -0.12, 100));
    private static final double CLOSED = Double.NaN;

    private TestCluster cluster;
    private long takenMillis;

    /** What one watch has been told of the dock, in words, and of its own sight. A forecast that leans to "no" counts as that. */
    private final class Heard {
        final List<String> words = new ArrayList<>();
        long seq;
        boolean complete = true;
        boolean begun;

        Heard(String server, Query query) {
            var _ = cluster.node(server).watch(query, "app", cluster.queryLoop(server), this::take);
            cluster.sim.runUntil(() -> begun, Duration.ofSeconds(15));
        }

        private void take(WatchEvent event) {
            begun = true;
            assertThat(event).isNotInstanceOf(WatchEvent.End.class);
            if (event instanceof WatchEvent.Change(Rows rows, List<String> _)) {
                IntStream.range(0, rows.size())
                        .filter(row -> rows.id(row).equals("d"))
                        .forEach(row -> {
                            assertThat(rows.seq(row)).isGreaterThanOrEqualTo(seq);
                            seq = rows.seq(row);
                            words.add(
                                    switch (rows.label(row)) {
                                        case REJECTED -> "no";
                                        case UNCHECKED ->
                                            rows.probability(row) < 0.5 ? "no" : "maybe " + (int) rows.value(row);
                                        default -> "yes " + (int) rows.value(row);
                                    });
                        });
            } else if (event instanceof WatchEvent.Status status
                    && (status.skipped() || status.complete() != complete)) {
                complete = status.complete();
                words.add(status.skipped() ? "skipped" : complete ? "complete" : "blind");
            }
        }
    }

    @Test
    void everyServersWatchShowsEachChangeOnceAndInOrder() {
        start(TestCluster.withThreeCopies(1, 5));
        List<Heard> watches = cluster.running().stream()
                .map(server -> new Heard(server, HERE))
                .toList();

        // The rounds drift through the ticks, and through the searches of the whole scope.
        for (int round = 0; round < 20; round++) {
            push(20, 21, 0, 22, 1, 0);
            cluster.sim.runFor(Duration.ofMillis(1_130));

            for (Heard watch : watches) {
                assertThat(watch.words).containsExactly("yes 20", "no", "yes 22", "no", "no");
                watch.words.clear();
            }
        }
    }

    @Test
    void soDoesOneWhoseShardSplitsMeanwhile() {
        start(new TestCluster(2, 3));
        Heard watch = new Heard("s1", HERE);
        Random random = new Random(1);

        for (int round = 0; round < 100; round++) {
            int first = 3 * round;
            cluster.await(cluster.registry()
                    .putAll(IntStream.range(first, first + 3)
                            .mapToObj(n -> TestCluster.sensor("n" + n, random))
                            .toList()));
            push(20, 0);
            cluster.sim.runFor(Duration.ofMillis(310));
        }
        cluster.runSeconds(1);

        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(4);
        assertThat(watch.words).filteredOn("yes 20"::equals).hasSize(100);
        assertThat(watch.words).containsOnly("yes 20", "no");
    }

    @Test
    void soDoesOneWhoseShardMergesMeanwhile() {
        start(new TestCluster(2, 3));
        cluster.register(400);
        cluster.settle();
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(1_000)));
        Heard watch = new Heard("s1", HERE);
        Random random = new Random(1);

        for (int round = 0; round < 100; round++) {
            if (round % 7 == 0) {
                Merges.beginAny(cluster, "s0", random);
            }
            push(20, 0);
            cluster.sim.runFor(Duration.ofMillis(310));
        }
        cluster.runSeconds(1);

        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSize(1);
        assertThat(watch.words).filteredOn("yes 20"::equals).hasSize(100);
        assertThat(watch.words).containsOnly("yes 20", "no");
    }

    /** It takes no number, so no gap shows that it is missing. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aClosureJustBeforeASplitIsShownOrSaidToBeSkipped(int seed) {
        throughSplits(
                seed, 100, new double[] {CLOSED, 20}, words -> assertThat(words).containsAnyOf("no", "skipped"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneReadingJustBeforeASplitRaisesNoAlarmWhileBothHalvesAreWatched(int seed) {
        throughSplits(
                seed, 50_000, new double[] {20}, words -> assertThat(words).containsOnly("yes 20"));
    }

    @Test
    void soIsOneThatADoubtFollows() {
        for (int seed = 1; seed <= 8; seed++) {
            start(new TestCluster(seed, 3));
            Random random = new Random(seed);
            // The dock is then in the half that leaves.
            cluster.await(cluster.registry()
                    .putAll(IntStream.range(0, 1_000)
                            .mapToObj(n -> TestCluster.sensor("n" + n, random))
                            .filter(other -> Cells.of(other.lat(), other.lon()) < Cells.of(51.5, -0.12))
                            .limit(20)
                            .toList()));
            cluster.settle();
            push(20);
            Heard watch = new Heard("s1", HERE);

            push(CLOSED, 255);
            cluster.await(cluster.admin().splitBusiest(1));
            cluster.runSeconds(2);

            assertThat(watch.words).containsAnyOf("no", "skipped");
        }
    }

    @Test
    void soIsAPeakJustBeforeAMove() {
        start(new TestCluster(1, 3));
        Heard watch = new Heard("s1", HERE);

        push(20);
        cluster.await(cluster.registry().put(dock("d", 51.5005)));
        cluster.runSeconds(2);

        assertThat(watch.words).containsAnyOf("yes 20", "skipped");
    }

    private void throughSplits(int seed, double radiusMeters, double[] upload, Consumer<List<String>> check) {
        start(new TestCluster(seed, 3));
        push(20);
        Heard watch = new Heard("s1", HERE.withArea(new Area.Circle(51.5, -0.12, radiusMeters)));
        Random random = new Random(seed);
        for (int round = 0; round < 100; round++) {
            int first = 3 * round;
            cluster.await(cluster.registry()
                    .putAll(IntStream.range(first, first + 3)
                            .mapToObj(n -> TestCluster.sensor("n" + n, random).withDevice("", 0))
                            .toList()));
            takenMillis = cluster.sim.nowMillis() - 100;
            push(upload);
            cluster.sim.runFor(Duration.ofMillis(610));

            check.accept(watch.words);
            watch.words.clear();
        }
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(4);
    }

    @Test
    void aBriefClosureAndABriefFaultAreShown() {
        start(new TestCluster(1, 1));
        push(20);
        Heard watch = new Heard("s0", HERE);

        push(CLOSED, 21, 255, 22);
        cluster.runSeconds(25);

        assertThat(watch.words).containsExactly("no", "yes 21", "maybe 21", "yes 22");
    }

    @Test
    void aPeakIsShownThoughItIsTooOldToMatchOrIsTheSensorsFirstReading() {
        cluster = new TestCluster(1, 1);
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        Heard watch = new Heard("s0", HERE);
        takenMillis = cluster.sim.nowMillis() - 7_200_000;

        push(0, 20, 0);
        cluster.runSeconds(1);

        assertThat(watch.words).containsExactly("maybe 20", "no");
    }

    /** Apps alert on every candidate, and such a watch calls every replaced reading unchecked. */
    @Test
    void aWatchOfALaterTimeIsShownOnlyTheReadingsThatCrossed() {
        start(new TestCluster(1, 1));
        Query soon = HERE.withThresholds(0.6, 0.4).withLater(LaterTime.in(Duration.ofSeconds(10)));
        Heard watch = new Heard("s0", soon);

        for (double[] upload : new double[][] {{1, 0}, {20, 0}, {20}, {21, 20}, {0, 20}}) {
            push(upload);
            cluster.runSeconds(1);
        }

        assertThat(watch.words).containsExactly("no", "maybe 20", "no", "yes 20", "yes 20", "maybe 0", "yes 20");
    }

    @Test
    void aWatchThatBeginsLaterIsNotShownIt() {
        start(new TestCluster(1, 1));
        Heard earlier = new Heard("s0", HERE);

        push(20, 0);
        List<Heard> later = List.of(new Heard("s0", HERE), new Heard("s0", HERE.withThresholds(0.8, 0.1)));
        cluster.runSeconds(2);

        assertThat(earlier.words).containsExactly("yes 20", "no");
        assertThat(later).allMatch(watch -> watch.words.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 17})
    void pastSixteenChangesOfOneSensorOnlyItsWatchesSaySo(int changes) {
        start(new TestCluster(1, 1));
        cluster.await(cluster.registry().put(dock("other", 51.502)));
        Heard watch = new Heard("s0", HERE);
        Heard beside = new Heard("s0", HERE.withArea(new Area.Circle(51.502, -0.12, 100)));

        push(IntStream.rangeClosed(0, changes)
                .mapToDouble(n -> n % 2 == 0 ? 20 : 0)
                .toArray());
        cluster.runSeconds(1);

        assertThat(watch.words.subList(0, 16)).filteredOn("yes 20"::equals).hasSize(8);
        assertThat(watch.words.subList(16, watch.words.size()))
                .isEqualTo(changes == 16 ? List.of("yes 20") : List.of("skipped", "no", "complete"));
        assertThat(beside.words).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatHasForgottenSaysSoOnlyIfAReadingMayBeMissing(boolean peaks) {
        start(new TestCluster(5, 3));
        cluster.await(cluster.registry().put(dock("busy", 51.51)));
        Heard watch = new Heard("s2", HERE);
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(3);

        push(peaks ? new double[] {20, 0} : new double[] {0});
        long startMillis = cluster.sim.nowMillis() - 9_000;
        cluster.await(cluster.registry()
                .push(
                        IntStream.range(0, 9_000)
                                .mapToObj(n -> PushedReading.of("busy", n % 20, (startMillis - 9_000 + 2L * n) | 1))
                                .toList(),
                        ""));
        cluster.sim.network().heal();
        cluster.runSeconds(10);

        assertThat(watch.words)
                .isEqualTo(peaks ? List.of("blind", "skipped", "no", "complete") : List.of("blind", "no", "complete"));
    }

    @Test
    void theFirstReadingAfterAMoveRaisesNoAlarmIfItsTrailIsKept() {
        start(new TestCluster(5, 3));
        cluster.await(cluster.registry().put(dock("busy", 51.51)));
        push(1, 0);
        cluster.await(cluster.registry().put(dock("d", 51.5005)));
        Heard watch = new Heard("s2", HERE);
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(3);

        long startMillis = cluster.sim.nowMillis() - 9_000;
        cluster.await(cluster.registry()
                .push(
                        IntStream.range(0, 9_000)
                                .mapToObj(n -> PushedReading.of("busy", n % 20, (startMillis - 9_000 + 2L * n) | 1))
                                .toList(),
                        ""));
        takenMillis = cluster.sim.nowMillis() - 100;
        push(20);
        cluster.sim.network().heal();
        cluster.runSeconds(10);

        assertThat(watch.words).contains("yes 20").doesNotContain("skipped");
    }

    @Test
    void aWatchThatWasBrieflyBlindShowsWhatItMissed() {
        start(new TestCluster(5, 3));
        Heard watch = new Heard("s2", HERE);
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(3);

        push(20, 0);
        cluster.sim.network().heal();
        cluster.runSeconds(10);

        assertThat(watch.words).containsExactly("blind", "yes 20", "no", "complete");
    }

    /** Its server's monotonic clock stands still meanwhile, and the shard's does not. Burn seed 27000001. */
    @Test
    void soDoesOneWhoseServerWasSuspended() {
        start(TestCluster.withThreeCopies(1, 5));
        List<String> holders =
                cluster.node().topology().shardsOf(TestCluster.KIND).getFirst().members();
        String server = cluster.running().reversed().stream()
                .filter(name -> !holders.contains(name))
                .findFirst()
                .orElseThrow();
        Heard watch = new Heard(server, HERE);
        cluster.runSeconds(2);

        cluster.machine(server).suspend();
        cluster.await(cluster.node(holders.getFirst()).registry().push(readings(20, 0), ""));
        cluster.runSeconds(3);
        cluster.machine(server).resume();
        cluster.runSeconds(5);

        assertThat(watch.words).contains("yes 20");
    }

    /** Its app may have seen the later reading on another server. */
    @Test
    void aWatchThatBeginsBlindIsShownNothingFromBeforeItsRequest() {
        start(new TestCluster(5, 3));
        Heard earlier = new Heard("s2", HERE);
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.runSeconds(3);
        push(20, 0);
        Heard watch = new Heard("s2", HERE);

        cluster.sim.network().heal();
        cluster.runSeconds(10);

        assertThat(earlier.words).contains("yes 20");
        assertThat(watch.words).doesNotContain("yes 20").containsSubsequence("skipped", "no", "complete");
    }

    @Test
    void aReplacedRowIsLabelledAsOfItsReading() {
        start(new TestCluster(1, 1));
        List<Rows> changes = new ArrayList<>();
        var _ = cluster.node("s0").watch(HERE, "app", cluster.queryLoop("s0"), event -> {
            if (event instanceof WatchEvent.Change change) {
                changes.add(change.rows());
            }
        });
        cluster.runSeconds(1);

        push(20, 0);
        cluster.runSeconds(1);

        Rows peak = changes.getFirst();
        assertThat(peak.label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(peak.probability(0)).isOne();
        assertThat(peak.takenAtMillis(0)).isEqualTo(takenMillis - 10);
        assertThat(peak.ageSeconds(0)).isBetween(10, 13);
    }

    private void start(TestCluster started) {
        cluster = started;
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        cluster.settle();
        takenMillis = cluster.sim.nowMillis() - 10_001;
        push(0);
    }

    private static Sensor dock(String id, double lat) {
        return Sensor.of(id, TestCluster.KIND, "north", lat, -0.12).withDevice("", 0);
    }

    private List<PushedReading> readings(double... values) {
        return DoubleStream.of(values)
                .mapToObj(value -> new PushedReading("d", value, takenMillis += 10))
                .toList();
    }

    private void push(double... values) {
        cluster.await(cluster.registry().push(readings(values), ""));
    }
}
