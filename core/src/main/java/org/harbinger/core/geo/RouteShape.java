package org.harbinger.core.geo;

import org.harbinger.api.Area;

/**
 * The places within a buffer of a line, whose nearest point on it is at most {@code toMeters} along it.
 *
 * @param fromMeters a hint that places before this may be passed over
 */
record RouteShape(LineIndex line, double bufferMeters, double fromMeters, double toMeters) implements Shape {
    private static final double METERS_PER_DEGREE = Math.toRadians(Area.EARTH_RADIUS_METERS);

    /** More than the error of any distance that the index gives. */
    private static final double SLACK_METERS = 0.1;

    @Override
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        double meters = bufferMeters + radiusMeters(minLat, maxLat, minLon, maxLon);
        return line.passesWithin(meters, (minLat + maxLat) / 2, (minLon + maxLon) / 2, fromMeters, toMeters);
    }

    @Override
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        double meters = bufferMeters - radiusMeters(minLat, maxLat, minLon, maxLon);
        return meters > 0
                && fromMeters == 0
                && toMeters >= line.lengthMeters()
                && line.passesWithin(meters, (minLat + maxLat) / 2, (minLon + maxLon) / 2, 0, toMeters);
    }

    /** No point of a box is farther than this from its middle. */
    private static double radiusMeters(double minLat, double maxLat, double minLon, double maxLon) {
        double widestLat = Math.clamp(0, minLat, maxLat);
        double width = (maxLon - minLon) * Math.cos(Math.toRadians(widestLat));
        double height = maxLat - minLat;
        return Math.sqrt(width * width + height * height) / 2 * METERS_PER_DEGREE + SLACK_METERS;
    }

    @Override
    public boolean hasCentre() {
        return true;
    }

    @Override
    public double measure(double lat, double lon) {
        double alongMeters = line.alongMeters(lat, lon, bufferMeters);
        return alongMeters <= toMeters ? alongMeters : -1;
    }
}
