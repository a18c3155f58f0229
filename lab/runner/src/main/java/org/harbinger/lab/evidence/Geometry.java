package org.harbinger.lab.evidence;

import org.harbinger.api.Area;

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
        };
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
