package org.harbinger.core.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.awt.geom.Path2D;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.harbinger.api.Area;
import org.harbinger.api.Area.Point;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.junit.jupiter.api.Test;

/** Polygons are held to Java 2D, and routes to a search along each edge with the haversine formula. */
class DrawnShapesTest {
    private static final Positions SQUARE = Positions.ofLonLat(0, 0, 1, 0, 1, 1, 0, 1, 0, 0);

    @Property(seed = "1", tries = 200, shrinking = ShrinkingMode.OFF)
    void aPolygonHoldsWhatJava2dSaysThatItDoes(@ForAll long seed) {
        Random random = new Random(seed);
        Point middle = somewhere(random);
        double size = Math.pow(10, random.nextDouble(-4, 0.5));
        List<Point> shell = star(middle, size, 8 + random.nextInt(300), random);
        List<Point> hole = star(middle, size / 3, 4 + random.nextInt(20), random);
        Path2D outline = new Path2D.Double(Path2D.WIND_EVEN_ODD);
        for (List<Point> ring : List.of(shell, hole)) {
            outline.moveTo(ring.getFirst().lon(), ring.getFirst().lat());
            ring.forEach(point -> outline.lineTo(point.lon(), point.lat()));
        }
        PolygonArea area = PolygonArea.of(written(shell, random), written(hole, random));
        DrawnShapes.requireValid(area);
        assertThat(AreaCodec.decode(AreaCodec.encode(area))).isEqualTo(area);

        for (int i = 0; i < 100; i++) {
            Point place = near(middle, size, random);
            assertAgrees(area, wrapped(place), outline.contains(place.lon(), place.lat()), size, random);
        }
    }

    @Property(seed = "2", tries = 150, shrinking = ShrinkingMode.OFF)
    void aRouteHoldsWhatIsWithinItsBufferAndMeasuresToTheNearestPoint(@ForAll long seed) {
        Random random = new Random(seed);
        double step = Math.pow(10, random.nextDouble(-4, -0.7));
        List<Point> line = new ArrayList<>(List.of(somewhere(random)));
        for (int edges = 1 + random.nextInt(20); edges > 0; edges--) {
            line.add(near(line.getLast(), step, random));
        }
        RouteArea route = RouteArea.of(written(line, random), step * random.nextDouble(1_000, 100_000));
        assertThat(AreaCodec.decode(AreaCodec.encode(route.within(9)))).isEqualTo(route.within(9));

        for (int i = 0; i < 40; i++) {
            Point place = wrapped(near(line.get(random.nextInt(line.size())), step, random));
            double meters = metersTo(line, place);
            if (Math.abs(meters - route.bufferMeters()) < 0.03) {
                continue;
            }
            assertAgrees(route, place, meters < route.bufferMeters(), step, random);
            double along = Shape.of(route).measure(place.lat(), place.lon());
            if (along >= 0) {
                assertThat(meters(pointAlong(line, along), place)).isCloseTo(meters, within(0.05));
                assertAgrees(route.within(along), place, true, step, random);
                assertAgrees(route.within(along / 2), place, along == 0, step, random);
                assertThat(Shape.of(route, along).mayOverlap(place.lat(), place.lat(), place.lon(), place.lon()))
                        .isTrue();
            }
        }
    }

    @Property(seed = "3", tries = 200, shrinking = ShrinkingMode.OFF)
    void manyPolygonsHoldWhatAnyOfThemOrItsBufferDoes(@ForAll long seed) {
        Random random = new Random(seed);
        Point middle = somewhere(random);
        double size = Math.pow(10, random.nextDouble(-4, -1));
        double bufferMeters = random.nextBoolean() ? 0 : size * random.nextDouble(1_000, 50_000);
        List<Positions> rings = Stream.generate(
                        () -> written(star(near(middle, size, random), size / 5, 5, random), random))
                .limit(2 + random.nextInt(30))
                .toList();
        PolygonArea area = union(rings, bufferMeters);

        for (int i = 0; i < 50; i++) {
            Point place = wrapped(near(middle, size, random));
            boolean inside = rings.stream()
                    .<Area>flatMap(ring -> bufferMeters == 0
                            ? Stream.of(PolygonArea.of(ring))
                            : Stream.of(PolygonArea.of(ring), RouteArea.of(ring, bufferMeters)))
                    .anyMatch(part -> Shape.of(part).contains(place.lat(), place.lon()));
            assertAgrees(area, place, inside, size, random);
        }
    }

    @Test
    void aPlaceIsTriedAgainstFewOfManyPlots() {
        Random random = new Random(1);
        Point city = new Point(51.5, -0.2);
        List<Positions> plots = Stream.generate(() -> written(star(near(city, 0.1, random), 0.0005, 4, random), random))
                .limit(1_500)
                .toList();
        Shape shape = Shape.of(union(plots, 50));

        for (int i = 0; i < 100; i++) {
            assertThat(shapesTried(shape, near(city, 0.1, random))).isLessThan(100);
        }
    }

    private static int shapesTried(Shape shape, Point place) {
        return shape instanceof UnionShape(Shape bounds, List<Shape> parts) && bounds.contains(place.lat(), place.lon())
                ? 1 + parts.stream().mapToInt(part -> shapesTried(part, place)).sum()
                : 1;
    }

    private static PolygonArea union(List<Positions> shells, double bufferMeters) {
        return new PolygonArea(
                shells.stream()
                        .map(shell -> new PolygonArea.Polygon(List.of(shell)))
                        .toList(),
                bufferMeters);
    }

    /** Everything that an index or a coordinator may ask about a place, or about a box around it. */
    private static void assertAgrees(Area area, Point place, boolean inside, double size, Random random) {
        Shape shape = Shape.of(area);
        assertThat(shape.contains(place.lat(), place.lon()))
                .as("%s in %s", place, area)
                .isEqualTo(inside);
        double reach = size * Math.pow(10, random.nextDouble(-3, 0));
        double south = Math.max(-90, place.lat() - random.nextDouble(reach));
        double north = Math.min(90, place.lat() + random.nextDouble(reach));
        double west = Math.max(-180, place.lon() - random.nextDouble(reach));
        double east = Math.min(180, place.lon() + random.nextDouble(reach));
        if (inside) {
            long cell = Cells.of(place.lat(), place.lon());
            assertThat(shape.mayOverlap(south, north, west, east)).isTrue();
            assertThat(new Cells.Footprint(area).touches(cell, cell + 1)).isTrue();
            assertThat(Shape.of(Cells.bounds(area)).contains(place.lat(), place.lon()))
                    .isTrue();
        } else {
            assertThat(shape.covers(south, north, west, east)).isFalse();
        }
    }

    @Test
    void edgesAreInsideAndBothNamesOfTheAntimeridianAreOnePlace() {
        Shape cut = Shape.of(PolygonArea.of(Positions.ofLonLat(179, 0, 180, 0, 180, 1, 179, 1, 179, 0)));
        assertThat(cut.contains(0, 179)).isTrue();
        assertThat(cut.contains(0.5, -180)).isTrue();
        assertThat(cut.contains(Math.nextUp(1.0), 179.5)).isFalse();
    }

    @Test
    void aRingRoundTheWorldIsTakenAsWritten() {
        Random random = new Random(1);
        for (Positions ring : List.of(
                Positions.ofLonLat(-180, -90, 180, -90, 180, -60, -180, -60, -180, -90),
                Positions.ofLonLat(-180, -60, -60, -61, 60, -62, 180, -60, 180, -90, -180, -90, -180, -60),
                Positions.ofLonLat(-250, -90, 250, -90, 250, -60, -250, -60, -250, -90))) {
            DrawnShapes.requireValid(PolygonArea.of(ring));
            for (int lon = -180; lon <= 180; lon += 45) {
                assertAgrees(PolygonArea.of(ring), new Point(-70, lon), true, 1, random);
                assertAgrees(PolygonArea.of(ring), new Point(-90, lon), true, 1, random);
                assertAgrees(PolygonArea.of(ring), new Point(-50, lon), false, 1, random);
            }
        }
    }

    @Test
    void aLongEdgeFollowsItsParallelAndNotTheGreatCircle() {
        Shape route = Shape.of(RouteArea.of(Positions.ofLonLat(-120, 49, -100, 49), 1));
        double halfWay = Math.toRadians(10) * Area.EARTH_RADIUS_METERS * Math.cos(Math.toRadians(49));
        assertThat(route.measure(49, -110)).isCloseTo(halfWay, within(0.01));
        assertThat(route.contains(49.43, -110)).isFalse();
    }

    @Test
    void aBufferReachesOverThePole() {
        RouteArea route = RouteArea.of(Positions.ofLonLat(0, 89, 0, 89.999), 250);
        assertAgrees(route, new Point(89.999, 180), true, 0.001, new Random(1));
        assertAgrees(route, new Point(89.998, 180), false, 0.001, new Random(1));
    }

    @Test
    void aRouteThatComesBackTheSameWayMeasuresToItsFirstPass() {
        Shape there = Shape.of(RouteArea.of(Positions.ofLonLat(4, 52, 4.02, 52.01), 500));
        Shape andBack = Shape.of(RouteArea.of(Positions.ofLonLat(4, 52, 4.02, 52.01, 4, 52), 500));
        for (int i = 0; i < 100; i++) {
            double lat = 52.001 + i * 0.0001;
            double lon = 4 + i * 0.0002;
            assertThat(andBack.measure(lat, lon)).isPositive().isCloseTo(there.measure(lat, lon), within(0.05));
        }
    }

    @Test
    void theFirstPassCountsThoughTheWayBackHasOtherPoints() {
        Shape there = Shape.of(RouteArea.of(Positions.ofLonLat(4, 52, 4.02, 52), 500));
        Shape andBack = Shape.of(RouteArea.of(Positions.ofLonLat(4, 52, 4.02, 52, 4.013, 52, 4.0005, 52), 500));
        for (double lat : List.of(51.997, 51.9999, 52.0001, 52.003)) {
            for (int i = 1; i < 1_000; i++) {
                double lon = 4 + i * 0.00002;
                assertThat(there.measure(lat, lon)).isCloseTo(there.measure(52, lon), within(0.05));
                assertThat(andBack.measure(lat, lon)).isCloseTo(there.measure(lat, lon), within(0.05));
            }
        }
    }

    @Test
    void aBufferGrowsAPolygonAndShrinksItsHoles() {
        Positions hole = Positions.ofLonLat(0.4, 0.4, 0.6, 0.4, 0.6, 0.6, 0.4, 0.6, 0.4, 0.4);
        PolygonArea area = new PolygonArea(PolygonArea.of(SQUARE, hole).polygons(), 1_000);
        Random random = new Random(1);
        List.of(-0.008, 0.2, 0.408).forEach(lat -> assertAgrees(area, new Point(lat, 0.5), true, 0.1, random));
        List.of(-0.01, 0.41).forEach(lat -> assertAgrees(area, new Point(lat, 0.5), false, 0.1, random));
    }

    @Test
    void polygonsThatOverlapAreJoined() {
        Positions other = Positions.ofLonLat(0.5, 0, 2, 0, 2, 1, 0.5, 1, 0.5, 0);
        PolygonArea area = new PolygonArea(
                List.of(new PolygonArea.Polygon(List.of(SQUARE)), new PolygonArea.Polygon(List.of(other))), 0);
        DrawnShapes.requireValid(area);
        List.of(0.2, 0.7, 1.5, 2.1).forEach(lon -> assertAgrees(area, new Point(0.5, lon), lon < 2, 1, new Random(1)));
    }

    @Test
    void anInvalidShapeIsRefusedWithItsFaultAndPlace() {
        Positions bowTie = Positions.ofLonLat(0, 0, 1, 1, 1, 0, 0, 1, 0, 0);
        assertThatThrownBy(() -> DrawnShapes.requireValid(PolygonArea.of(bowTie)))
                .hasMessage("intersects has an invalid polygon: self-intersection near [0.500000, 0.500000]");
        assertThatThrownBy(() ->
                        DrawnShapes.requireValid(PolygonArea.of(SQUARE, Positions.ofLonLat(2, 2, 3, 2, 2, 3, 2, 2))))
                .hasMessageContaining("hole lies outside shell");
        assertThatThrownBy(
                        () -> DrawnShapes.requireValid(RouteArea.of(Positions.ofLonLat(0, 0, 170, 0, 0, 0, 170, 0), 1)))
                .hasMessageStartingWith("intersects is too long");
    }

    @Test
    void onlySoManyHolesMayMeetAtOnePoint() {
        DrawnShapes.requireValid(wheel(100));
        assertThatThrownBy(() -> DrawnShapes.requireValid(wheel(200)))
                .hasMessageStartingWith("intersects has over 50000 pairs of edges that touch, as near [0.");
    }

    /** As a raster gives them when it is turned into polygons. */
    @Test
    void theMostHolesThatFitMayEachTouchTheNext() {
        List<Positions> rings = new ArrayList<>(List.of(SQUARE));
        for (int hole = 1; hole < DrawnArea.MAX_POINTS / 5; hole++) {
            double from = hole / 2048.0;
            double to = (hole + 1) / 2048.0;
            rings.add(Positions.ofLonLat(from, from, to, from, to, to, from, to, from, from));
        }
        assertThatCode(() -> DrawnShapes.requireValid(PolygonArea.of(rings.toArray(Positions[]::new))))
                .doesNotThrowAnyException();
    }

    @Test
    void aRingOfOneRepeatedPointIsRefused() {
        assertThatThrownBy(() -> DrawnShapes.requireValid(PolygonArea.of(Positions.ofLonLat(new double[2_000]))))
                .hasMessageContaining("too few distinct points");
    }

    private static PolygonArea wheel(int spokes) {
        List<Positions> rings = new ArrayList<>(List.of(SQUARE));
        for (int spoke = 0; spoke < spokes; spoke++) {
            double lon = 0.1 + 0.8 * spoke / spokes;
            rings.add(Positions.ofLonLat(0.5, 0.5, lon, 0.9, lon + 0.4 / spokes, 0.9, 0.5, 0.5));
        }
        return PolygonArea.of(rings.toArray(Positions[]::new));
    }

    /** Half are on the antimeridian. */
    private static Point somewhere(Random random) {
        return new Point(random.nextDouble(-84, 84), random.nextBoolean() ? 180 : random.nextDouble(-180, 180));
    }

    private static Point near(Point point, double degrees, Random random) {
        return new Point(
                point.lat() + random.nextDouble(-degrees, degrees), point.lon() + random.nextDouble(-degrees, degrees));
    }

    private static Point wrapped(Point point) {
        return new Point(point.lat(), Math.IEEEremainder(point.lon(), 360));
    }

    /** It winds either way. */
    private static List<Point> star(Point middle, double size, int corners, Random random) {
        List<Point> ring = new ArrayList<>();
        for (int i = 0; i < corners; i++) {
            double angle = 2 * Math.PI * i / corners;
            double radius = size * random.nextDouble(0.5, 1);
            ring.add(new Point(middle.lat() + radius * Math.sin(angle), middle.lon() + radius * Math.cos(angle)));
        }
        Collections.rotate(ring, random.nextInt(corners));
        ring.add(ring.getFirst());
        return random.nextBoolean() ? ring : ring.reversed();
    }

    /** With some points repeated, and with longitudes that either wrap or run past 180. */
    private static Positions written(List<Point> points, Random random) {
        boolean wraps = random.nextBoolean();
        return Positions.of(points.stream()
                .map(point -> wraps ? wrapped(point) : point)
                .flatMap(point -> Collections.nCopies(random.nextInt(5) == 0 ? 2 : 1, point).stream())
                .toList());
    }

    private static double metersTo(List<Point> line, Point place) {
        double least = Double.POSITIVE_INFINITY;
        for (int edge = 1; edge < line.size(); edge++) {
            double low = 0;
            double high = 1;
            while (high - low > 1e-8) {
                double third = (high - low) / 3;
                if (meters(onEdge(line, edge, low + third), place) < meters(onEdge(line, edge, high - third), place)) {
                    high -= third;
                } else {
                    low += third;
                }
            }
            least = Math.min(least, meters(onEdge(line, edge, low), place));
        }
        return least;
    }

    private static Point pointAlong(List<Point> line, double meters) {
        double steps = 200;
        double left = meters;
        for (int edge = 1; edge < line.size(); edge++) {
            for (int step = 0; step < steps; step++) {
                double length = meters(onEdge(line, edge, step / steps), onEdge(line, edge, (step + 1) / steps));
                if (left < length) {
                    return onEdge(line, edge, (step + left / length) / steps);
                }
                left -= length;
            }
        }
        return line.getLast();
    }

    private static Point onEdge(List<Point> line, int edge, double share) {
        Point from = line.get(edge - 1);
        Point to = line.get(edge);
        return new Point(from.lat() + share * (to.lat() - from.lat()), from.lon() + share * (to.lon() - from.lon()));
    }

    private static double meters(Point one, Point other) {
        double north = Math.sin(Math.toRadians(other.lat() - one.lat()) / 2);
        double east = Math.sin(Math.toRadians(other.lon() - one.lon()) / 2);
        double scale = Math.cos(Math.toRadians(one.lat())) * Math.cos(Math.toRadians(other.lat()));
        return 2 * Area.EARTH_RADIUS_METERS * Math.asin(Math.sqrt(north * north + scale * east * east));
    }
}
