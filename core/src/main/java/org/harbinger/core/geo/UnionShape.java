package org.harbinger.core.geo;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLngRect;
import java.util.Comparator;
import java.util.List;

/** The places in any of some shapes, which all lie in a box. It has no distances. */
record UnionShape(Shape bounds, List<Shape> parts) implements Shape {
    /** A shape and a box that holds it. */
    record Part(Shape shape, S2LatLngRect box) {}

    /** A tree of unions, in which neighbours share a box. So a place is tried against only the parts around it. */
    static Shape of(List<Part> parts) {
        return treeOf(parts.stream()
                        .sorted(Comparator.comparing(part -> S2CellId.fromLatLng(part.box.getCenter())))
                        .toList())
                .shape;
    }

    private static Part treeOf(List<Part> parts) {
        int half = parts.size() / 2;
        List<Part> children =
                half == 0 ? parts : List.of(treeOf(parts.subList(0, half)), treeOf(parts.subList(half, parts.size())));
        S2LatLngRect box = children.getFirst().box.union(children.getLast().box);
        return new Part(
                new UnionShape(
                        Shape.of(Cells.inDegrees(box)),
                        children.stream().map(Part::shape).toList()),
                box);
    }

    @Override
    public boolean mayOverlap(double minLat, double maxLat, double minLon, double maxLon) {
        if (!bounds.mayOverlap(minLat, maxLat, minLon, maxLon)) {
            return false;
        }
        for (Shape part : parts) {
            if (part.mayOverlap(minLat, maxLat, minLon, maxLon)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean covers(double minLat, double maxLat, double minLon, double maxLon) {
        if (!bounds.covers(minLat, maxLat, minLon, maxLon)) {
            return false;
        }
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
        if (!bounds.contains(lat, lon)) {
            return -1;
        }
        for (Shape part : parts) {
            if (part.contains(lat, lon)) {
                return Double.NaN;
            }
        }
        return -1;
    }
}
