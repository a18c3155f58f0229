package org.harbinger.core.geo;

/** A box in degrees. It crosses the antimeridian when west is greater than east. */
record BoxShape(double south, double north, double west, double east) implements Shape {
    @Override
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        if (maxLat < south || minLat > north) {
            return false;
        }
        return west <= east ? maxLon >= west && minLon <= east : maxLon >= west || minLon <= east;
    }

    @Override
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        boolean lonInside = west <= east ? minLon >= west && maxLon <= east : minLon >= west || maxLon <= east;
        return lonInside && minLat >= south && maxLat <= north;
    }

    @Override
    public boolean hasCentre() {
        return false;
    }

    @Override
    public double measure(double lat, double lon) {
        return mayOverlap(lat, lat, lon, lon) ? Double.NaN : -1;
    }
}
