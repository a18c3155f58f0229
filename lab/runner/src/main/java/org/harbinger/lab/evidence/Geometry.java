package org.harbinger.lab.evidence;

import java.awt.geom.Line2D;
import java.awt.geom.Path2D;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;

/** Plain spherical geometry, kept apart from the product's so that the two check each other. */
public final class Geometry {
    /** A sensor this close to an edge may fall on either side, since the index may round its place. */
    static final double EDGE_METERS = 0.05;

    private static final double RADIUS_METERS = 6_371_008.8;
    static final double METERS_PER_DEGREE = Math.toRadians(RADIUS_METERS);

    private Geometry() {}

    /** How far outside the area a point lies, in metres; negative inside. For a box it is exact only in sign. */
    public static double metersOutside(Area area, double lat, double lon) {
        return switch (area) {
            case Area.Circle circle ->
                Point.at(circle.lat(), circle.lon()).metersTo(Point.at(lat, lon)) - circle.radiusMeters();
            case Area.Box box -> {
                double width = box.east() - box.west() + (box.west() > box.east() ? 360 : 0);
                double beyondSide = width >= 360 ? -180 : degreesApart(lon, box.west() + width / 2) - width / 2;
                yield Math.max(beyondSide, Math.max(box.south() - lat, lat - box.north())) * METERS_PER_DEGREE;
            }
            case Area.Everywhere _ -> -RADIUS_METERS;
            case RouteArea route -> metersToEdges(route.line(), lat, lon) - route.bufferMeters();
            case PolygonArea(List<PolygonArea.Polygon> polygons, double bufferMeters) ->
                polygons.stream()
                                .mapToDouble(polygon -> metersOutside(polygon, lat, lon))
                                .min()
                                .orElseThrow()
                        - bufferMeters;
        };
    }

    /** By Java 2D, where the product uses JTS. It is right for a polygon under 180 degrees wide. */
    private static double metersOutside(PolygonArea.Polygon polygon, double lat, double lon) {
        double firstLon = polygon.rings().getFirst().lon(0);
        Path2D outline = new Path2D.Double(Path2D.WIND_EVEN_ODD);
        double meters = Double.POSITIVE_INFINITY;
        for (Positions ring : polygon.rings()) {
            outline.moveTo(eastOf(firstLon, ring.lon(0)), ring.lat(0));
            for (int i = 1; i < ring.size(); i++) {
                outline.lineTo(eastOf(firstLon, ring.lon(i)), ring.lat(i));
            }
            meters = Math.min(meters, metersToEdges(ring, lat, lon));
        }
        return outline.contains(eastOf(firstLon, lon), lat) ? -meters : meters;
    }

    /** On a flat map around the place, which is right to a centimetre within 400 m. */
    private static double metersToEdges(Positions line, double lat, double lon) {
        double scale = Math.cos(Math.toRadians(lat));
        double least = Double.POSITIVE_INFINITY;
        for (int i = 1; i < line.size(); i++) {
            double fromX = eastOf(lon, line.lon(i - 1)) * scale;
            double toX = fromX + eastOf(line.lon(i - 1), line.lon(i)) * scale;
            least = Math.min(least, Line2D.ptSegDistSq(fromX, line.lat(i - 1), toX, line.lat(i), 0, lat));
        }
        return Math.sqrt(least) * METERS_PER_DEGREE;
    }

    private static double eastOf(double fromLon, double lon) {
        return lon - fromLon - 360 * Math.rint((lon - fromLon) / 360);
    }

    /** The angle between two longitudes, the short way round. */
    static double degreesApart(double lon, double otherLon) {
        double apart = Math.abs(lon - otherLon);
        return apart > 180 ? Math.abs(360 - apart) : apart;
    }

    /** A place on the unit sphere. */
    record Point(double x, double y, double z) {
        static Point at(double lat, double lon) {
            double ring = Math.cos(Math.toRadians(lat));
            return new Point(
                    ring * Math.cos(Math.toRadians(lon)),
                    ring * Math.sin(Math.toRadians(lon)),
                    Math.sin(Math.toRadians(lat)));
        }

        /** The great circle's length, from its chord. */
        double metersTo(Point other) {
            double squared =
                    (x - other.x) * (x - other.x) + (y - other.y) * (y - other.y) + (z - other.z) * (z - other.z);
            double half = Math.min(1, Math.sqrt(squared) / 2);
            // Within 12 km, two terms of the arcsine are right to a nanometre.
            return 2 * RADIUS_METERS * (half < 1e-3 ? half * (1 + squared * (1.0 / 24)) : Math.asin(half));
        }
    }
}
