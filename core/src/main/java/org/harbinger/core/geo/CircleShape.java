package org.harbinger.core.geo;

import org.harbinger.api.Area;

/** A circle on the sphere: a cheap bounding box first, then the great-circle distance. */
final class CircleShape implements Shape {
    private static final double RADIANS = Math.PI / 180;
    /** Below this angle, the short series here are exact to the last bit or two. About 130 km. */
    private static final double SMALL_RADIANS = 0.02;
    /** About a centimetre, which is far more than any rounding. */
    private static final double SLACK_DEGREES = 1e-7;

    private final BoxShape bounds;
    private final double centreLat;
    private final double centreLon;
    private final double sinCentreLat;
    private final double cosCentreLat;
    private final double radiusMeters;
    private final double radiusDegrees;
    private final double holeDegrees;
    // The least and most that a degree of longitude is worth, in degrees of arc, anywhere in the circle.
    private final double leastLonScale;
    private final double mostLonScale;

    CircleShape(Area.Circle circle, double holeMeters) {
        holeDegrees = holeMeters / Area.EARTH_RADIUS_METERS / RADIANS;
        bounds = boxAround(circle);
        centreLat = circle.lat();
        centreLon = circle.lon();
        radiusMeters = Math.abs(circle.radiusMeters()); // Not -0.0, whose sign would put the centre outside.
        sinCentreLat = StrictMath.sin(centreLat * RADIANS);
        cosCentreLat = StrictMath.cos(centreLat * RADIANS);
        double radiusRadians = radiusMeters / Area.EARTH_RADIUS_METERS;
        radiusDegrees = radiusRadians / RADIANS;
        boolean wraps = bounds.west() > bounds.east() || bounds.east() - bounds.west() == 360;
        leastLonScale = wraps ? 0 : Math.max(0, cosCentreLat - radiusRadians);
        mostLonScale = cosCentreLat + radiusRadians;
    }

    /**
     * The shortest way from a circle's centre to a point in it stays in the circle. So it is no shorter than on a flat
     * map with the least scale of longitude there, and no longer than on one with the most.
     */
    @Override
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        if (!bounds.mayOverlap(minLat, maxLat, minLon, maxLon)
                || (holeDegrees > 0 && isWithin(holeDegrees, minLat, maxLat, minLon, maxLon))) {
            return false;
        }
        double northward = gap(minLat - centreLat, centreLat - maxLat);
        double eastward = gap(minLon - centreLon, centreLon - maxLon) * leastLonScale;
        double reach = radiusDegrees + SLACK_DEGREES;
        return northward * northward + eastward * eastward <= reach * reach;
    }

    @Override
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        return holeDegrees == 0 && isWithin(radiusDegrees, minLat, maxLat, minLon, maxLon);
    }

    private boolean isWithin(double degrees, double minLat, double maxLat, double minLon, double maxLon) {
        double northward = gap(maxLat - centreLat, centreLat - minLat);
        double eastward = gap(maxLon - centreLon, centreLon - minLon) * mostLonScale;
        double reach = degrees - SLACK_DEGREES;
        return reach > 0 && northward * northward + eastward * eastward < reach * reach;
    }

    private static double gap(double one, double other) {
        double larger = one > other ? one : other;
        return larger > 0 ? larger : 0;
    }

    @Override
    public boolean hasCentre() {
        return true;
    }

    @Override
    public double measure(double lat, double lon) {
        return bounds.mayOverlap(lat, lat, lon, lon) ? measureNearby(lat, lon) : -1;
    }

    @Override
    public double measureNearby(double lat, double lon) {
        double meters = distanceMeters(lat, lon);
        return Math.copySign(meters, radiusMeters - meters);
    }

    @Override
    public boolean isNear(double minLat, double maxLat, double minLon, double maxLon) {
        return isSmall((minLat - centreLat) * RADIANS, (minLon - centreLon) * RADIANS)
                && isSmall((maxLat - centreLat) * RADIANS, (maxLon - centreLon) * RADIANS);
    }

    @Override
    public void measureNear(double[] lats, double[] lons, int count, double[] out) {
        // The compiler vectorises only short loops.
        for (int i = 0; i < count; i++) {
            out[i] = smallSin((lats[i] - centreLat) * RADIANS / 2);
        }
        for (int i = 0; i < count; i++) {
            lons[i] = smallSin((lons[i] - centreLon) * RADIANS / 2);
        }
        for (int i = 0; i < count; i++) {
            lats[i] = smallSin((lats[i] - centreLat) * RADIANS);
        }
        for (int i = 0; i < count; i++) {
            out[i] = haversine(out[i], lons[i], lats[i]);
        }
        for (int i = 0; i < count; i++) {
            out[i] = smallMeters(out[i]);
        }
        for (int i = 0; i < count; i++) {
            out[i] = Math.copySign(out[i], radiusMeters - out[i]);
        }
    }

    /** The haversine formula. Within a city it needs no trigonometry, only the first terms of each series. */
    private double distanceMeters(double lat, double lon) {
        double northward = (lat - centreLat) * RADIANS;
        double eastward = (lon - centreLon) * RADIANS;
        if (isSmall(northward, eastward)) {
            return smallMeters(haversine(smallSin(northward / 2), smallSin(eastward / 2), smallSin(northward)));
        }
        double halfNorth = StrictMath.sin(northward / 2);
        double halfEast = StrictMath.sin(eastward / 2);
        double h = halfNorth * halfNorth + cosCentreLat * StrictMath.cos(lat * RADIANS) * halfEast * halfEast;
        return 2 * Area.EARTH_RADIUS_METERS * StrictMath.asin(Math.sqrt(Math.min(1, h)));
    }

    private static boolean isSmall(double northward, double eastward) {
        return Math.abs(northward) < SMALL_RADIANS && Math.abs(eastward) < SMALL_RADIANS;
    }

    /** From the sines of half of each difference, and of the whole difference in latitude. */
    private double haversine(double halfNorth, double halfEast, double wholeNorth) {
        double cosLat = cosCentreLat * (1 - 2 * halfNorth * halfNorth) - sinCentreLat * wholeNorth;
        return halfNorth * halfNorth + Math.abs(cosCentreLat * cosLat) * halfEast * halfEast;
    }

    private static double smallMeters(double h) {
        return 2 * Area.EARTH_RADIUS_METERS * Math.sqrt(h) * (1 + h * (1.0 / 6 + h * (3.0 / 40 + h * (5.0 / 112))));
    }

    private static double smallSin(double x) {
        double square = x * x;
        return x * (1 - square * (1.0 / 6 - square * (1.0 / 120 - square * (1.0 / 5040))));
    }

    private static BoxShape boxAround(Area.Circle circle) {
        double angle = circle.radiusMeters() / Area.EARTH_RADIUS_METERS * (1 + 1e-6) + 1e-12;
        double south = circle.lat() - angle / RADIANS;
        double north = circle.lat() + angle / RADIANS;
        if (south <= -90 || north >= 90) {
            return new BoxShape(Math.max(south, -90), Math.min(north, 90), -180, 180);
        }
        double halfWidth = Math.asin(Math.min(1, Math.sin(angle) / Math.cos(circle.lat() * RADIANS))) / RADIANS;
        double west = circle.lon() - halfWidth;
        double east = circle.lon() + halfWidth;
        return new BoxShape(south, north, west <= -180 ? west + 360 : west, east >= 180 ? east - 360 : east);
    }
}
