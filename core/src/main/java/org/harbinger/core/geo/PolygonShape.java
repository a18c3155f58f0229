package org.harbinger.core.geo;

import java.util.function.Predicate;
import org.harbinger.api.PolygonArea;
import org.locationtech.jts.algorithm.locate.PointOnGeometryLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.prep.PreparedPolygon;

/** One polygon with its holes, on the {@link FlatMap}. A place is tried at each longitude that it has there. Thread-safe. */
final class PolygonShape implements Shape {
    private final PreparedPolygon prepared;
    private final PointOnGeometryLocator locator;
    private final Envelope bounds;

    PolygonShape(PolygonArea.Polygon polygon) {
        prepared = new PreparedPolygon(FlatMap.polygon(polygon));
        locator = prepared.getPointLocator();
        bounds = prepared.getGeometry().getEnvelopeInternal();
    }

    @Override
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        return anyCopy(minLat, maxLat, minLon, maxLon, prepared::intersects);
    }

    @Override
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        return anyCopy(minLat, maxLat, minLon, maxLon, prepared::containsProperly);
    }

    private boolean anyCopy(double minLat, double maxLat, double minLon, double maxLon, Predicate<Geometry> test) {
        for (double shift = firstShift(maxLon); minLon + shift <= bounds.getMaxX(); shift += 360) {
            Envelope box = new Envelope(minLon + shift, maxLon + shift, minLat, maxLat);
            if (bounds.intersects(box) && test.test(FlatMap.GEOMETRIES.toGeometry(box))) {
                return true;
            }
        }
        return false;
    }

    /** The fewest whole turns, in degrees, that bring a longitude east of the polygon's western end. */
    private double firstShift(double lon) {
        return 360 * Math.ceil((bounds.getMinX() - lon) / 360);
    }

    @Override
    public boolean hasCentre() {
        return false;
    }

    @Override
    public double measure(double lat, double lon) {
        for (double shift = firstShift(lon); lon + shift <= bounds.getMaxX(); shift += 360) {
            if (locator.locate(new Coordinate(lon + shift, lat)) != Location.EXTERIOR) {
                return Double.NaN;
            }
        }
        return -1;
    }
}
