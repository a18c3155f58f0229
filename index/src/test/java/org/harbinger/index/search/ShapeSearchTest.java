package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.ids;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.RouteArea;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Shape;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Polygons and routes over many small shards, against a scan of every sensor. Those of 400 points are searched off the loops. */
class ShapeSearchTest {
    static List<Area> shapes() {
        return List.of(
                PolygonArea.of(ring(0.045, 9), ring(0.02, 5)),
                PolygonArea.of(ring(0.045, 400), ring(0.02, 5)),
                RouteArea.of(Positions.ofLonLat(-0.4, 51.3, -0.06, 51.54, -0.19, 51.53), 900),
                RouteArea.of(ring(0.04, 400), 700));
    }

    private static Positions ring(double degrees, int corners) {
        return Positions.of(IntStream.rangeClosed(0, corners)
                .mapToDouble(i -> 2 * Math.PI * (i % corners) / corners)
                .mapToObj(angle -> new Area.Point(51.5 + degrees * Math.sin(angle), -0.125 + degrees * Math.cos(angle)))
                .toList());
    }

    /** Along a route, they are in order. */
    private static List<String> scan(Area area, List<Sensor> sensors) {
        Shape shape = Shape.of(area);
        return sensors.stream()
                .filter(sensor -> shape.contains(sensor.lat(), sensor.lon()))
                .sorted(Comparator.<Sensor>comparingDouble(sensor -> shape.measure(sensor.lat(), sensor.lon()))
                        .thenComparing(Sensor::id))
                .map(Sensor::id)
                .toList();
    }

    private static Query query(Area area, Mode mode) {
        return Query.of(KIND, area, Range.atLeast(5), mode);
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void everyModeAndPageHasJustTheSensorsInsideAndReadsNoOther(Area area) {
        TestCluster cluster = TestCluster.withThreeCopies(1, 5);
        List<String> inside = scan(area, cluster.register(300));
        cluster.settle();
        assertThat(inside).hasSizeBetween(50, 200);

        Answer verified = cluster.search("s0", query(area, Mode.RELIABLE).withThresholds(1, 0));
        assertThat(verified.counts().verifiedMatch()).isPositive();
        assertThat(ids(verified)).containsExactlyInAnyOrderElementsOf(inside);
        assertThat(cluster.search("s1", query(area, Mode.COUNT)).counts().inScope())
                .isEqualTo(inside.size());
        List<String> top = ids(cluster.search("s2", query(area, Mode.TOP).withThresholds(1, 0)));
        assertThat(top).hasSize(10).isSubsetOf(inside);

        List<String> listed = new ArrayList<>();
        Query page = query(area, Mode.RELIABLE).withWaitMillis(0).withLimit(7);
        do {
            Answer answer = cluster.search("s" + listed.size() % 5, page);
            listed.addAll(ids(answer));
            page = page.withCursor(answer.nextCursor());
        } while (page.cursor() != null);
        assertThat(listed).containsExactlyInAnyOrderElementsOf(inside);
        if (area.measuresAlong()) {
            assertThat(top).isEqualTo(inside.subList(0, 10));
            assertThat(listed).isEqualTo(inside);
        }
        assertThat(readForQueries(cluster)).isNotEmpty().isSubsetOf(inside);

        Area other = RouteArea.of(ring(0.04, 400), 701);
        Query misplaced =
                page.withCursor(cluster.search("s0", page).nextCursor()).withArea(other);
        assertThat(cluster.refusal(cluster.startSearch("s0", misplaced)).parameter())
                .isEqualTo("cursor");
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void queriesThatNeverWaitHaveTheSensorsInsideReadAheadAndNoOther(Area area) {
        TestCluster cluster = new TestCluster(1, 3);
        List<String> inside = scan(area, cluster.register(120));
        cluster.settle();
        for (int n = 0; n < 60; n++) {
            cluster.search(
                    "s" + n % 3,
                    query(area, n % 4 == 0 ? Mode.TOP : Mode.RELIABLE).withWaitMillis(0));
            cluster.runSeconds(3);
        }
        assertThat(cluster.transmissions.keySet()).containsAll(inside);
        assertThat(readForQueries(cluster)).isSubsetOf(inside).hasSizeGreaterThan(inside.size() / 2);
    }

    /** The planner also reads a few sensors at random, whatever is asked. */
    private static List<String> readForQueries(TestCluster cluster) {
        return List.copyOf(cluster.transmissions.keySet()).stream()
                .filter(id -> cluster.await(cluster.node().audit().pastHour(id, null)).contacts().stream()
                        .anyMatch(contact -> contact.purpose() != Purpose.AUDIT && contact.purpose() != Purpose.LEARN))
                .toList();
    }
}
