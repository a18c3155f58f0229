package org.harbinger.lab.evidence;

import org.harbinger.api.Area;

/** Plain spherical geometry, kept apart from the product's so that the two check each other. */
final class Geometry {
    /** A sensor this close to an edge may fall on either side, since the index may round its place. */
    static final double EDGE_METERS = 0.05;

    private static final double RADIUS_METERS = 6_371_008.8;
    static final double METERS_PER_DEGREE = Math.toRadians(RADIUS_METERS);

    private Geometry() {}

    /** How far outside the area a point lies, in metres; negative inside. For a box it is exact only in sign. */
    static double metersOutside(Area area, double lat, double lon) {
        return switch (area) {
            case Area.Circle circle -> haversineMeters(circle.lat(), circle.lon(), lat, lon) - circle.radiusMeters();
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

    private static double haversineMeters(double lat, double lon, double otherLat, double otherLon) {
        double north = Math.sin(Math.toRadians(otherLat - lat) / 2);
        double east = Math.sin(Math.toRadians(otherLon - lon) / 2);
        double shrink = Math.cos(Math.toRadians(lat)) * Math.cos(Math.toRadians(otherLat));
        return 2 * RADIUS_METERS * Math.asin(Math.min(1, Math.sqrt(north * north + shrink * east * east)));
    }
}
