package org.harbinger.core.geo;

import java.util.Arrays;
import java.util.List;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/**
 * Lays geometries on the plane that JTS works in, where x is longitude and y is latitude. The plane has no antimeridian:
 * an edge from 179 to -179 goes on to 181.
 */
final class FlatMap {
    static final GeometryFactory GEOMETRIES = new GeometryFactory();

    private FlatMap() {}

    /** Each edge goes the short way round. */
    static Coordinate[] line(Positions positions) {
        Coordinate[] line = asWritten(positions);
        for (int i = 1; i < line.length; i++) {
            line[i].x -= 360 * Math.rint((line[i].x - line[i - 1].x) / 360);
        }
        return line;
    }

    static Polygon polygon(PolygonArea.Polygon polygon) {
        List<Positions> rings = polygon.rings();
        LinearRing shell = GEOMETRIES.createLinearRing(ring(rings.getFirst()));
        LinearRing[] holes = new LinearRing[rings.size() - 1];
        Arrays.setAll(holes, i -> hole(rings.get(i + 1), shell.getEnvelopeInternal()));
        return GEOMETRIES.createPolygon(shell, holes);
    }

    /**
     * As a line, with two exceptions that are taken as written. Whoever writes longitudes past 180 has dealt with the
     * antimeridian already. And a ring round the whole world would not close, or would have no width.
     */
    static Coordinate[] ring(Positions positions) {
        for (int i = 0; i < positions.size(); i++) {
            if (Math.abs(positions.lon(i)) > 180) {
                return asWritten(positions);
            }
        }
        Coordinate[] ring = line(positions);
        return CoordinateArrays.isRing(ring) && CoordinateArrays.envelope(ring).getWidth() > 0
                ? ring
                : asWritten(positions);
    }

    /** A hole may be written on the other side of the antimeridian from the start of its shell. */
    private static LinearRing hole(Positions positions, Envelope shell) {
        Coordinate[] hole = ring(positions);
        double shift = shell.covers(hole[0]) ? 0 : 360 * Math.rint((shell.centre().x - hole[0].x) / 360);
        for (Coordinate position : hole) {
            position.x += shift;
        }
        return GEOMETRIES.createLinearRing(hole);
    }

    private static Coordinate[] asWritten(Positions positions) {
        Coordinate[] coordinates = new Coordinate[positions.size()];
        Arrays.setAll(coordinates, i -> new Coordinate(positions.lon(i), positions.lat(i)));
        return coordinates;
    }
}
