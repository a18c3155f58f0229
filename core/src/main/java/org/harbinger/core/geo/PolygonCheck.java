package org.harbinger.core.geo;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Refusal;
import org.locationtech.jts.algorithm.LineIntersector;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.noding.BasicSegmentString;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.SegmentIntersector;
import org.locationtech.jts.noding.SegmentString;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/**
 * Checks that an area's polygons are valid, in bounded memory.
 *
 * <p>JTS keeps an object for each pair of edges that touch, and thousands of rings can meet at one point. So those pairs are first
 * counted by a pass that keeps nothing, and that stops at the limit.
 */
final class PolygonCheck implements SegmentIntersector {
    /** Even a chessboard of holes with the most positions allowed has only about 24,000, counting each edge and the next. */
    private static final int MOST_MEETINGS = 50_000;

    private final LineIntersector edges = new RobustLineIntersector();
    private int meetings;

    private PolygonCheck() {}

    static void requireValid(PolygonArea area) {
        PolygonCheck check = new PolygonCheck();
        area.polygons().forEach(polygon -> check.requireValid(FlatMap.polygon(polygon)));
    }

    private void requireValid(Polygon polygon) {
        new MCIndexNoder(this).computeNodes(ringsOf(polygon));
        IsValidOp check = new IsValidOp(polygon);
        // Shapefiles write a hole that touches its shell in this way, and its meaning is plain.
        check.setSelfTouchingRingFormingHoleValid(true);
        TopologyValidationError error = check.getValidationError();
        if (error != null) {
            throw refusal(
                    "has an invalid polygon: " + error.getMessage().toLowerCase(Locale.ROOT), error.getCoordinate());
        }
    }

    private static List<SegmentString> ringsOf(Polygon polygon) {
        Geometry boundary = polygon.getBoundary();
        List<SegmentString> rings = new ArrayList<>();
        for (int i = 0; i < boundary.getNumGeometries(); i++) {
            Coordinate[] ring = CoordinateArrays.removeRepeatedPoints(
                    boundary.getGeometryN(i).getCoordinates());
            if (ring.length > 1) {
                rings.add(new BasicSegmentString(ring, null));
            }
        }
        return rings;
    }

    @Override
    public void processIntersections(SegmentString ring, int edge, SegmentString otherRing, int otherEdge) {
        edges.computeIntersection(
                ring.getCoordinate(edge),
                ring.getCoordinate(edge + 1),
                otherRing.getCoordinate(otherEdge),
                otherRing.getCoordinate(otherEdge + 1));
        if (edges.isProper()) {
            throw refusal("has an invalid polygon: self-intersection", edges.getIntersection(0));
        }
        if (edges.hasIntersection() && ++meetings > MOST_MEETINGS) {
            throw refusal("has over " + MOST_MEETINGS + " pairs of edges that touch, as", edges.getIntersection(0));
        }
    }

    @Override
    public boolean isDone() {
        return false;
    }

    private static Refusal refusal(String problem, Coordinate near) {
        return Refusal.invalid(
                DrawnArea.GEOMETRY,
                String.format(Locale.ROOT, "%s near [%.6f, %.6f]", problem, Math.IEEEremainder(near.x, 360), near.y));
    }
}
