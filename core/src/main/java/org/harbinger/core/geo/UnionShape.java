package org.harbinger.core.geo;

import java.util.List;

/** The places in any of some shapes. It has no distances. */
record UnionShape(List<Shape> parts) implements Shape {
    @Override
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        for (Shape part : parts) {
            if (part.mayOverlap(minLat, maxLat, minLon, maxLon)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        for (Shape part : parts) {
            if (part.covers(minLat, maxLat, minLon, maxLon)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean hasCentre() {
        return false;
    }

    @Override
    public double measure(double lat, double lon) {
        for (Shape part : parts) {
            if (part.contains(lat, lon)) {
                return Double.NaN;
            }
        }
        return -1;
    }
}
