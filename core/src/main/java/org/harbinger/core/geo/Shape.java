package org.harbinger.core.geo;

import org.harbinger.api.Area;

/** An {@link Area} prepared for testing many points: a cheap bounding box first, then the exact test. */
public final class Shape {
    private static final double RADIANS = Math.PI / 180;
    /** Below this angle, the short series here are exact to the last bit or two. About 130 km. */
    private static final double SMALL_RADIANS = 0.02;
    /** About a centimetre, which is far more than any rounding. */
    private static final double SLACK_DEGREES = 1e-7;

    private static final Area.Circle NO_CIRCLE = new Area.Circle(0, 0, 0);

    private final double south;
    private final double north;
    private final double west;
    private final double east;
    private final boolean round;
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

    public Shape(Area area) {
        this(area, 0);
    }

    /** With a hint that a search may pass over the points nearer than {@code holeMeters} to a circle's centre. */
    public Shape(Area area, double holeMeters) {
        holeDegrees = holeMeters / Area.EARTH_RADIUS_METERS / RADIANS;
        Area.Box box = switch (area) {
            case Area.Circle circle -> boxAround(circle);
            case Area.Box itself -> itself;
            case Area.Everywhere _ -> new Area.Box(-180, -90, 180, 90);
        };
        south = box.south();
        north = box.north();
        west = box.west();
        east = box.east();
        round = area.hasDistances();
        Area.Circle circle = switch (area) {
            case Area.Circle itself -> itself;
            case Area.Box _, Area.Everywhere _ -> NO_CIRCLE;
        };
        centreLat = circle.lat();
        centreLon = circle.lon();
        radiusMeters = Math.abs(circle.radiusMeters()); // Not -0.0, whose sign would put the centre outside.
        sinCentreLat = StrictMath.sin(centreLat * RADIANS);
        cosCentreLat = StrictMath.cos(centreLat * RADIANS);
        double radiusRadians = radiusMeters / Area.EARTH_RADIUS_METERS;
        radiusDegrees = radiusRadians / RADIANS;
        boolean wraps = west > east || east - west == 360;
        leastLonScale = wraps ? 0 : Math.max(0, cosCentreLat - radiusRadians);
        mostLonScale = cosCentreLat + radiusRadians;
    }

    /**
     * Whether any point of a box that does not cross the antimeridian may be inside.
     *
     * <p>The shortest way from a circle's centre to a point in it stays in the circle. So it is no shorter than on a flat
     * map with the least scale of longitude there, and no longer than on one with the most.
     */
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        if (!boundsOverlap(minLat, maxLat, minLon, maxLon)
                || (holeDegrees > 0 && isWithin(holeDegrees, minLat, maxLat, minLon, maxLon))) {
            return false;
        }
        double northward = gap(minLat - centreLat, centreLat - maxLat);
        double eastward = gap(minLon - centreLon, centreLon - maxLon) * leastLonScale;
        double reach = radiusDegrees + SLACK_DEGREES;
        return !round || northward * northward + eastward * eastward <= reach * reach;
    }

    /** True only if every point of such a box is inside. */
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        if (!round) {
            boolean lonInside = west <= east ? minLon >= west && maxLon <= east : minLon >= west || maxLon <= east;
            return lonInside && minLat >= south && maxLat <= north;
        }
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

    private boolean boundsOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        if (maxLat < south || minLat > north) {
            return false;
        }
        return west <= east ? maxLon >= west && minLon <= east : maxLon >= west || minLon <= east;
    }

    /** Whether {@link #measure} gives distances. */
    public boolean hasCentre() {
        return round;
    }

    public boolean contains(double lat, double lon) {
        return !(measure(lat, lon) < 0);
    }

    /**
     * Negative if the point is outside. Otherwise its distance in metres from a circle's centre, which is the same
     * on every machine, or NaN if the area has no centre.
     */
    public double measure(double lat, double lon) {
        return boundsOverlap(lat, lat, lon, lon) ? measureNearby(lat, lon) : -1;
    }

    /** As {@link #measure}, but quicker for points around a circle's edge, where no branch could be predicted. */
    public double measureNearby(double lat, double lon) {
        if (!round) {
            return boundsOverlap(lat, lat, lon, lon) ? Double.NaN : -1;
        }
        double meters = distanceMeters(lat, lon);
        return Math.copySign(meters, radiusMeters - meters);
    }

    /** Whether every point of a box is near enough to a circle's centre for {@link #measureNear}. */
    public boolean isNear(double minLat, double maxLat, double minLon, double maxLon) {
        return round
                && isSmall((minLat - centreLat) * RADIANS, (minLon - centreLon) * RADIANS)
                && isSmall((maxLat - centreLat) * RADIANS, (maxLon - centreLon) * RADIANS);
    }

    /** As {@link #measureNearby} for each of some points that are all {@linkplain #isNear near}, with the same results. It overwrites their places. */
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

    private static Area.Box boxAround(Area.Circle circle) {
        double angle = circle.radiusMeters() / Area.EARTH_RADIUS_METERS * (1 + 1e-6) + 1e-12;
        double south = circle.lat() - angle / RADIANS;
        double north = circle.lat() + angle / RADIANS;
        if (south <= -90 || north >= 90) {
            return new Area.Box(-180, Math.max(south, -90), 180, Math.min(north, 90));
        }
        double halfWidth = Math.asin(Math.min(1, Math.sin(angle) / Math.cos(circle.lat() * RADIANS))) / RADIANS;
        double west = circle.lon() - halfWidth;
        double east = circle.lon() + halfWidth;
        return new Area.Box(west <= -180 ? west + 360 : west, south, east >= 180 ? east - 360 : east, north);
    }
}
