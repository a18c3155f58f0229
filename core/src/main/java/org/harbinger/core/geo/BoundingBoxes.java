package org.harbinger.core.geo;

import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.geometry.R1Interval;
import com.google.common.geometry.S1Interval;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2Region;
import com.google.common.geometry.S2RegionUnion;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Envelope;

/** A few boxes that together hold a polygon or a route. They take one pass over its points, and no prepared shape. */
final class BoundingBoxes {
    private static final int MOST_BOXES = 8;
    private static final double METERS_PER_DEGREE = Math.toRadians(Area.EARTH_RADIUS_METERS);

    private static final LoadingCache<DrawnArea, S2Region> KNOWN = ShapeCaches.ofMegabytes(
                    2, (DrawnArea area, S2Region _) -> Positions.BYTES_PER_POINT * area.points())
            .build(CacheLoader.from(BoundingBoxes::measure));

    private BoundingBoxes() {}

    static S2Region around(DrawnArea area) {
        return KNOWN.getUnchecked(area);
    }

    /** A box that holds a ring on the {@link FlatMap}, and all within a buffer of it. */
    static S2LatLngRect around(Coordinate[] ring, double bufferMeters) {
        return grown(CoordinateArrays.envelope(ring), bufferMeters + Cells.MARGIN_METERS);
    }

    private static S2Region measure(DrawnArea area) {
        List<Envelope> parts = area.matchDrawn(BoundingBoxes::shells, BoundingBoxes::edgesInReach);
        int partsInBox = Math.ceilDiv(parts.size(), MOST_BOXES);
        List<S2Region> boxes = new ArrayList<>();
        for (int from = 0; from < parts.size(); from += partsInBox) {
            Envelope box = new Envelope();
            parts.subList(from, Math.min(parts.size(), from + partsInBox)).forEach(box::expandToInclude);
            boxes.add(grown(box, area.bufferMeters() + Cells.MARGIN_METERS));
        }
        return boxes.size() == 1 ? boxes.getFirst() : unionToShare(boxes);
    }

    /** A union works out its bounds when first asked, and other threads would meanwhile get empty or partial ones. So we ask first. */
    private static S2Region unionToShare(List<S2Region> boxes) {
        S2Region union = new S2RegionUnion(boxes);
        var _ = union.getCapBound();
        var _ = union.getRectBound();
        return union;
    }

    private static List<Envelope> shells(PolygonArea area) {
        return area.polygons().stream()
                .map(polygon ->
                        CoordinateArrays.envelope(FlatMap.ring(polygon.rings().getFirst())))
                .toList();
    }

    /** It reckons each edge a little short, so as never to stop too soon. */
    private static List<Envelope> edgesInReach(RouteArea route) {
        Coordinate[] line = FlatMap.line(route.line());
        double leastLonScale = Math.cos(Math.toRadians(polewardLat(CoordinateArrays.envelope(line))));
        List<Envelope> edges = new ArrayList<>();
        double leastMeters = -1;
        for (int i = 1; i < line.length && leastMeters <= route.reachMeters(); i++) {
            Envelope edge = new Envelope(line[i - 1], line[i]);
            double width = edge.getWidth() * leastLonScale;
            leastMeters += 0.999 * METERS_PER_DEGREE * Math.sqrt(width * width + edge.getHeight() * edge.getHeight());
            edges.add(edge);
        }
        return edges;
    }

    private static S2LatLngRect grown(Envelope box, double meters) {
        double angle = meters / Area.EARTH_RADIUS_METERS;
        double farthestLat = Math.min(Math.PI / 2, Math.toRadians(polewardLat(box)) + angle);
        double halfWidth = Math.toRadians(box.getWidth() / 2) + angle / Math.cos(farthestLat);
        double middleLon = Math.IEEEremainder(box.centre().x, 360);
        return new S2LatLngRect(
                        new R1Interval(Math.toRadians(box.getMinY()), Math.toRadians(box.getMaxY())),
                        S1Interval.fromPoint(Math.toRadians(middleLon)))
                .expanded(S2LatLng.fromRadians(angle, Math.min(Math.PI, halfWidth)))
                .polarClosure();
    }

    private static double polewardLat(Envelope box) {
        return Math.max(-box.getMinY(), box.getMaxY());
    }
}
