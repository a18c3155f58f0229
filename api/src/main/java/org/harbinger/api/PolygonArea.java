package org.harbinger.api;

import java.util.List;
import java.util.function.Function;

/**
 * The places in any of some polygons, or within a buffer of one. The polygons may touch or overlap. A server also refuses a
 * polygon whose rings cross, which is not checked here.
 */
public record PolygonArea(List<Polygon> polygons, double bufferMeters) implements DrawnArea {
    /** An outer ring and then any holes. Each ring ends where it begins, and may wind either way. */
    public record Polygon(List<Positions> rings) {
        public Polygon {
            rings = List.copyOf(rings);
            Refusal.require(!rings.isEmpty(), GEOMETRY, "has a polygon with no ring");
            for (Positions ring : rings) {
                int last = ring.size() - 1;
                Refusal.require(last >= 3, GEOMETRY, "has a ring of fewer than 4 positions");
                Refusal.require(
                        ring.lon(0) == ring.lon(last) && ring.lat(0) == ring.lat(last),
                        GEOMETRY,
                        "has a ring that is not closed: its last position must repeat its first");
            }
        }
    }

    public PolygonArea {
        polygons = List.copyOf(polygons);
        Refusal.require(!polygons.isEmpty(), GEOMETRY, "has no polygon");
        DrawnArea.requireFewPoints(pointsOf(polygons));
        Refusal.require(
                bufferMeters >= 0 && bufferMeters <= MAX_BUFFER_METERS,
                BUFFER,
                "must be from 0 to " + MAX_BUFFER_METERS);
    }

    /** One polygon, with no buffer. */
    public static PolygonArea of(Positions... rings) {
        return new PolygonArea(List.of(new Polygon(List.of(rings))), 0);
    }

    /** Those of all its polygons. */
    public List<Positions> rings() {
        return ringsOf(polygons);
    }

    private static List<Positions> ringsOf(List<Polygon> polygons) {
        return polygons.stream().flatMap(polygon -> polygon.rings().stream()).toList();
    }

    @Override
    public int points() {
        return pointsOf(polygons);
    }

    private static int pointsOf(List<Polygon> polygons) {
        return ringsOf(polygons).stream().mapToInt(Positions::size).sum();
    }

    @Override
    public <T> T matchDrawn(Function<PolygonArea, T> polygons, Function<RouteArea, T> route) {
        return polygons.apply(this);
    }

    @Override
    public Point anchor() {
        return polygons.get(0).rings().get(0).point(0);
    }

    @Override
    public boolean measuresAlong() {
        return false;
    }

    @Override
    public boolean hasDistances() {
        return false;
    }

    @Override
    public double reachMeters() {
        return Double.POSITIVE_INFINITY;
    }

    @Override
    public Area within(double meters) {
        return this;
    }
}
