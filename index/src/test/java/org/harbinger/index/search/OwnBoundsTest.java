package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Gateway;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every sensor reads 7. */
class OwnBoundsTest {
    private static final List<String> LEVELS = List.of("3", "7", " 7.0", "12.5", "1,5", "NaN", "");
    private static final Query ABOVE = Query.of(
                    TestCluster.KIND, new Area.Circle(51.5, -0.125, 20_000), Range.UNBOUNDED, Mode.RELIABLE)
            .withOwnBounds(OwnBounds.atLeast("level"));

    private final TestCluster cluster = new TestCluster(1, 7);
    private List<Sensor> sensors = List.of();

    @BeforeEach
    void register() {
        Random random = new Random(1);
        sensors = IntStream.range(0, 140)
                .mapToObj(n -> TestCluster.sensor("d" + n, random).withAttributes(Map.of("level", LEVELS.get(n % 7))))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.settle();
        cluster.runSeconds(20);
    }

    private static int sortOf(String id) {
        return Integer.parseInt(id.substring(1)) % 7;
    }

    @Test
    void eachSensorIsJudgedByItsOwnBoundAndOneWithoutANumberIsUnchecked() {
        cluster.search("s0", TestCluster.everything().withThresholds(1, 0).withWaitMillis(2000));
        for (String server : cluster.running()) {
            Rows rows = cluster.search(server, ABOVE.withoutDemand()).rows();
            assertThat(rows.size()).isEqualTo(140);
            for (int row = 0; row < rows.size(); row++) {
                int sort = sortOf(rows.id(row));
                if (sort >= 4) {
                    assertThat(rows.label(row)).isEqualTo(Label.UNCHECKED);
                    assertThat(rows.probability(row)).isNaN();
                } else if (rows.label(row) != Label.UNCHECKED) {
                    assertThat(rows.label(row) == Label.REJECTED).isEqualTo(sort == 3);
                }
            }
            assertThat(rows.counts().verifiedMatch()).isGreaterThan(40);
            OwnBounds strict = new OwnBounds(new OwnBounds.End("level", false), null);
            Rows top = cluster.search(
                            server,
                            ABOVE.withoutDemand()
                                    .withOwnBounds(strict)
                                    .withMode(Mode.TOP)
                                    .withLimit(5))
                    .rows();
            assertThat(IntStream.range(0, top.size()).mapToObj(top::id))
                    .hasSize(5)
                    .allMatch(id -> sortOf(id) == 0);
        }
        assertThat(cluster.search("s1", ABOVE.withOwnBounds(OwnBounds.atMost("levl")))
                        .extras()
                        .warnings())
                .hasSize(1);
    }

    @Test
    void aGaugeWithoutALevelNeverLooksSafe() {
        Sensor safe = sensors.getFirst().withAttributes(Map.of("site", "weir", "level", "1000"));
        cluster.await(cluster.registry().put(safe));
        Query weir = ABOVE.withWhere(Map.of("site", "weir"));
        cluster.search("s0", weir.withThresholds(1, 0).withWaitMillis(2000));
        Query anyAbove = weir.withMode(Mode.COUNT).withAtLeast(1);
        assertThat(cluster.search("s0", anyAbove).extras().probability()).isLessThan(0.01f);

        cluster.await(cluster.registry().put(sensors.getLast().withAttributes(Map.of("site", "weir"))));

        assertThat(cluster.search("s0", anyAbove).extras().probability()).isNaN();
    }

    @Test
    void aSensorThatOnlyPushesGivesTheSameReasonForLackingItsBound() {
        cluster.await(cluster.admin().putGateways(List.of(Gateway.pushOnly("depot"))));
        Sensor pusher = new Sensor("pusher", TestCluster.KIND, "depot", 51.5, -0.12, "", 0, 0, false);
        cluster.await(cluster.registry().put(pusher.withAttributes(Map.of("site", "weir"))));
        cluster.runSeconds(5);

        assertThat(cluster.search("s0", ABOVE.withWhere(Map.of("site", "weir")))
                        .rows()
                        .reason(0))
                .isEqualTo(Reason.NO_MODEL);
    }

    @Test
    void onlySensorsWithABoundAreReadForIt() {
        cluster.transmissions.clear();
        for (int second = 0; second < 90; second++) {
            cluster.search("s" + second % 7, second == 45 ? ABOVE.withThresholds(1, 0) : ABOVE);
            cluster.runSeconds(1);
        }
        assertThat(cluster.transmissions.keySet().stream().filter(id -> sortOf(id) < 4))
                .hasSize(80);
        assertThat(cluster.transmissions.keySet().stream().filter(id -> sortOf(id) >= 4))
                .as("a shard reads a few sensors at random")
                .hasSizeLessThan(30);
    }

    @Test
    void aWatchAlertsOnEachSensorsOwnLevelEvenBrieflyAndFollowsAChangeOfIt() {
        Map<String, List<Label>> seen = new TreeMap<>();
        long nowMillis = cluster.clock("s0").wallMillis();
        push(nowMillis - 3000, 0);
        cluster.node("s0").watch(ABOVE.withoutDemand(), ApiKey.ANONYMOUS, cluster.queryLoop("s0"), event -> {
            if (event instanceof WatchEvent.Change(Rows rows, List<String> _)) {
                IntStream.range(0, rows.size())
                        .forEach(row -> seen.computeIfAbsent(rows.id(row), _ -> new ArrayList<>())
                                .add(rows.label(row)));
            }
        });
        cluster.runSeconds(3);
        push(nowMillis - 2000, 5, 0);
        cluster.runSeconds(3);
        assertThat(seen.get("d0")).contains(Label.PREDICTED_MATCH);
        assertThat(seen.get("d3")).doesNotContain(Label.PREDICTED_MATCH);
        assertThat(seen.get("d4")).containsOnly(Label.UNCHECKED);

        cluster.await(cluster.registry().put(sensors.get(3).withAttributes(Map.of("level", "-1"))));
        cluster.runSeconds(2);
        assertThat(seen.get("d3")).last().isEqualTo(Label.PREDICTED_MATCH);
    }

    private void push(long fromMillis, double... values) {
        List<PushedReading> readings = new ArrayList<>();
        for (int i = 0; i < values.length; i++) {
            for (String id : List.of("d0", "d3", "d4")) {
                readings.add(new PushedReading(id, values[i], fromMillis + 500L * i));
            }
        }
        assertThat(cluster.await(cluster.registry().push(readings, "")).refused())
                .isEmpty();
    }
}
