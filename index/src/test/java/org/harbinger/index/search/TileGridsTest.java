package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Counts;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.Tile;
import org.harbinger.api.TileGrid;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;

class TileGridsTest {
    /** It holds all of the test cluster's sensors. */
    private static final Tile TOWN = new Tile(8, 127, 85);

    private final TestCluster cluster = TestCluster.withThreeCopies(1, 5);

    @Test
    void eachCellHasTheTotalsOfItsRowsOnEveryServerThroughSplitsAndADeath() {
        List<Sensor> sensors = cluster.register(300);
        for (int n = 0; n < 40; n++) {
            cluster.reply = Reply.fresh(n % 2 * 12);
            cluster.demand(sensors.get(n));
        }
        for (int second = 0; second < 30; second += 3) {
            assertThat(cluster.search("s1", gridOf(TOWN))
                            .extras()
                            .grid()
                            .counts()
                            .inScope())
                    .isEqualTo(300);
            cluster.runSeconds(3);
        }
        cluster.settle();
        cluster.machine("s4").crash();
        cluster.runSeconds(10);

        assertThat(cluster.search("s0", gridOf(TOWN)).counts())
                .matches(all -> all.predictedMatch() > 0 && all.rejected() > 0 && all.unchecked() > 0);
        for (String server : cluster.running()) {
            for (int zoom : new int[] {0, 3, 6, 8, 9, 11, 12, 22}) {
                Sensor one = sensors.get(zoom);
                cluster.runSeconds(8);
                assertLikeItsRows(server, new Tile(zoom, column(one.lon(), zoom), row(one.lat(), zoom)));
            }
        }
    }

    private void assertLikeItsRows(String server, Tile tile) {
        TileGrid grid = cluster.search(server, gridOf(tile)).extras().grid();
        Rows rows = cluster.search(server, listingOf(tile)).rows();
        Map<Integer, Counts> counts = new TreeMap<>();
        double[] expected = new double[TileGrid.SIDE * TileGrid.SIDE];
        for (int n = 0; n < rows.size(); n++) {
            int cell = row(rows.lat(n), tile.zoom() + 5) % 32 * 32 + column(rows.lon(n), tile.zoom() + 5) % 32;
            counts.merge(cell, Counts.NONE.plus(rows.label(n), 1), Counts::plus);
            expected[cell] += rows.probability(n) > 0 ? rows.probability(n) : 0;
        }
        assertThat(IntStream.of(grid.filled())).isNotEmpty().containsExactlyElementsOf(counts.keySet());
        counts.forEach((cell, its) -> {
            assertThat(grid.counts(cell)).isEqualTo(its);
            assertThat(grid.expectedMatches(cell)).isCloseTo(expected[cell], within(0.01));
        });
    }

    @Test
    void aSensorThatIsChangingShardsIsInOneCell() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        Random random = new Random(1);
        IntStream.range(0, 60).forEach(n -> keepMoving(n, random));

        for (int n = 0; n < 40; n++) {
            Answer answer = cluster.search("s0", gridOf(TOWN).withThresholds(0.5 + n / 100.0, 0));

            assertThat(answer.extras().grid().counts().inScope()).isEqualTo(300);
        }
    }

    /** A count looks again, at rows, when a shard is not current. By then the shard may be, and rows fill no grid. */
    @Test
    void aTileThatIsCountedAsAMajorityReturnsIsWholeOrRefused() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        cluster.sim.network().setDistances((from, to) -> from.equals(to) ? 0 : 15_000_000);
        List<Integer> totals = new ArrayList<>();
        for (int first = 0; first < 5; first++) {
            List<String> lost = List.of("s" + first, "s" + (first + 1) % 5);
            String asked = "s" + (first + 2) % 5;
            lost.forEach(server -> cluster.machine(server).crash());
            cluster.runSeconds(2);
            lost.forEach(cluster::start);
            for (int n = 0; n < 200; n++) {
                var _ = cluster.startSearch(asked, gridOf(TOWN).withThresholds(0.5 + n / 500.0, 0))
                        .thenAccept(answer -> totals.add(answer.counts().inScope()));
                cluster.sim.runFor(Duration.ofMillis(10));
            }
            cluster.runSeconds(10);
        }

        assertThat(totals).hasSizeGreaterThan(100).containsOnly(300);
    }

    @Test
    void aTileAfterARestoreIsNotCutFromACountFromBeforeOrDuringIt() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        String server = cluster.running().getFirst();
        cluster.search(server, gridOf(TOWN));
        cluster.await(cluster.admin().markRestore(true));
        assertThat(cluster.refusal(cluster.startSearch(server, gridOf(TOWN)))).hasMessage(TileGrid.INCOMPLETE);

        cluster.await(cluster.registry().put(TestCluster.sensor("restored", new Random(1))));
        cluster.await(cluster.admin().markRestore(false));

        assertThat(cluster.search(server, gridOf(TOWN)).counts().inScope()).isEqualTo(301);
    }

    private void keepMoving(int n, Random random) {
        var _ = cluster.node("s1")
                .registry()
                .put(TestCluster.sensor("d" + n, random))
                .thenRun(() -> keepMoving(n, random));
    }

    @Test
    void aWideTileIsSharedForUnderEightSecondsAndNeverIfItIsIncomplete() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        assertThat(cluster.search("s0", gridOf(TOWN)).counts().inScope()).isEqualTo(300);
        cluster.await(cluster.registry().put(TestCluster.sensor("new", new Random(2))));

        assertThat(cluster.search("s0", gridOf(TOWN)).counts().inScope()).isEqualTo(300);
        assertThat(cluster.search("s0", gridOf(new Tile(9, 255, 170))).counts().inScope())
                .isEqualTo(300);
        cluster.runSeconds(8);
        assertThat(cluster.search("s0", gridOf(TOWN)).counts().inScope()).isEqualTo(301);

        List.of("s1", "s2", "s3", "s4")
                .forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(8);
        assertThat(cluster.refusal(cluster.startSearch("s0", gridOf(TOWN))).code())
                .isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void aMapThatRefreshesEveryFiveSecondsGetsTheCountThatItsLastRequestBegan() {
        cluster.register(300);
        cluster.runSeconds(30);
        cluster.settle();
        cluster.search("s0", gridOf(TOWN));

        for (int added = 0; added < 4; added++) {
            cluster.runSeconds(1);
            cluster.await(cluster.registry().put(TestCluster.sensor("new" + added, new Random(added))));
            cluster.runSeconds(4);

            assertThat(cluster.search("s0", gridOf(TOWN)).counts().inScope()).isEqualTo(300 + added);
        }
    }

    @Test
    void aSensorOnAnEdgeIsInExactlyOneTile() {
        List<Sensor> sensors = new ArrayList<>();
        for (double lat : new double[] {0, new Tile(2, 0, 1).box().north(), 85}) {
            for (double lon : new double[] {-180, -90, 0, 90, 180}) {
                sensors.add(Sensor.of(lat + " " + lon, TestCluster.KIND, "north", lat, lon));
            }
        }
        cluster.await(cluster.registry().putAll(sensors));

        assertThat(IntStream.range(0, 16)
                        .map(n -> cluster.search("s0", gridOf(new Tile(2, n / 4, n % 4)))
                                .extras()
                                .grid()
                                .counts()
                                .inScope())
                        .sum())
                .isEqualTo(sensors.size());
    }

    @Test
    void aTileIsKnownByItsBox() {
        Random random = new Random(1);
        for (int zoom = 0; zoom <= Tile.MOST_ZOOM; zoom++) {
            int last = (1 << zoom) - 1;
            for (Tile tile : List.of(
                    new Tile(zoom, 0, last),
                    new Tile(zoom, last, 0),
                    new Tile(zoom, random.nextInt(last + 1), random.nextInt(last + 1)))) {
                assertThat(Tile.of(tile.box())).isEqualTo(tile);
            }
        }
    }

    private static int column(double lon, int zoom) {
        return (int) ((lon + 180) / 360 * (1 << zoom));
    }

    private static int row(double lat, int zoom) {
        double radians = Math.toRadians(lat);
        return (int) ((1 - Math.log(Math.tan(radians) + 1 / Math.cos(radians)) / Math.PI) / 2 * (1 << zoom));
    }

    private static Query listingOf(Tile tile) {
        return Query.of(TestCluster.KIND, tile.box(), Range.atLeast(5), Mode.RELIABLE)
                .withoutDemand()
                .withProjection(Projection.USUAL.withRejectedPlaces())
                .withLater(LaterTime.in(Duration.ZERO));
    }

    private static Query gridOf(Tile tile) {
        return listingOf(tile).withMode(Mode.COUNT).withProjection(Projection.USUAL.withGrid());
    }
}
