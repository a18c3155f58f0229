package org.harbinger.core.geo;

import org.harbinger.api.Area;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.RouteArea;

/**
 * An {@link Area} prepared for testing many points. An index first asks about its boxes, none of which may cross the antimeridian,
 * and then measures the points of those that are left.
 */
public sealed interface Shape permits BoxShape, CircleShape, PolygonShape, RouteShape, UnionShape {
    static Shape of(Area area) {
        return of(area, 0);
    }

    /** With a hint that a search may pass over the points whose distance is under {@code holeMeters}. */
    static Shape of(Area area, double holeMeters) {
        return switch (area) {
            case Area.Circle circle -> new CircleShape(circle, holeMeters);
            case Area.Box box -> new BoxShape(box.south(), box.north(), box.west(), box.east());
            case Area.Everywhere _ -> new BoxShape(-90, 90, -180, 180);
            case PolygonArea polygons -> DrawnShapes.of(polygons);
            case RouteArea route -> DrawnShapes.of(route, holeMeters);
        };
    }

    /** A shape that holds all of an area and is always quick: its own, or a box if it is {@linkplain DrawnShapes#isIntricate intricate}. */
    static Shape around(Area area) {
        return of(DrawnShapes.isIntricate(area) ? Cells.bounds(area) : area);
    }

    /** Whether any point of a box may be inside. */
    boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon);

    /** True only if every point of a box is inside. */
    boolean covers(double minLat, double maxLat, double minLon, double maxLon);

    /** Whether {@link #measure} gives distances. */
    boolean hasCentre();

    /**
     * Negative if the point is outside. Otherwise its distance in metres, which is the same on every machine, or NaN if the area has
     * no distances.
     */
    double measure(double lat, double lon);

    default boolean contains(double lat, double lon) {
        return !(measure(lat, lon) < 0);
    }

    /** As {@link #measure}, but quicker for points around the edge, where no branch could be predicted. */
    default double measureNearby(double lat, double lon) {
        return measure(lat, lon);
    }

    /** Whether every point of a box is near enough for {@link #measureNear}. */
    default boolean isNear(double minLat, double maxLat, double minLon, double maxLon) {
        return true;
    }

    /** As {@link #measureNearby} for each of some points that are all {@linkplain #isNear near}. It may overwrite their places. */
    default void measureNear(double[] lats, double[] lons, int count, double[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = measureNearby(lats[i], lons[i]);
        }
    }
}
