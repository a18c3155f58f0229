package org.harbinger.core.geo;

import com.google.common.geometry.S2Point;
import org.harbinger.api.Area;
import org.locationtech.jts.geom.Coordinate;

/**
 * Finds the point of a line that is nearest to a place. Its results are the same on every machine. Immutable.
 *
 * <p>The line is cut into pieces so short that each is within 2 cm of a straight chord through the globe. All the rest is
 * geometry in three dimensions, in metres, where neither the poles nor the antimeridian are special.
 *
 * <p>Over the pieces is a strip tree (Ballard, "Strip trees: a hierarchical representation for curves", 1981). A node is the
 * chord between two vertices, with how far the line between them strays from it. Its children meet at the middle vertex.
 */
final class LineIndex {
    static final double PIECE_DEGREES = 0.005;
    static final int BYTES_PER_PIECE = 5 * Double.BYTES;

    /** Two passes along one street are cut into different chords, and each may stray by 2 cm. */
    private static final double TIE_METERS = 0.04;

    private static final double ROUNDING_METERS = 1e-6;

    private static final int NONE = Integer.MAX_VALUE;

    private final double[] xs;
    private final double[] ys;
    private final double[] zs;
    private final double[] alongMeters;
    /** For each node, at the index of its middle vertex. */
    private final double[] strayMeters;

    /** {@code line} is on the {@link FlatMap}. */
    LineIndex(Coordinate[] line) {
        int vertices = pieces(line) + 1;
        xs = new double[vertices];
        ys = new double[vertices];
        zs = new double[vertices];
        alongMeters = new double[vertices];
        strayMeters = new double[vertices];
        setVertex(0, line[0].y, line[0].x);
        for (int edge = 1, vertex = 1; edge < line.length; edge++) {
            Coordinate from = line[edge - 1];
            Coordinate to = line[edge];
            for (int piece = 1, pieces = pieces(from, to); piece <= pieces; piece++) {
                double share = (double) piece / pieces;
                setVertex(vertex++, from.y + share * (to.y - from.y), from.x + share * (to.x - from.x));
            }
        }
        measureStrays(0, last());
    }

    /** How many pieces a line is cut into. */
    static int pieces(Coordinate[] line) {
        long pieces = 0;
        for (int edge = 1; edge < line.length; edge++) {
            pieces += pieces(line[edge - 1], line[edge]);
        }
        return Math.clamp(pieces, 0, Integer.MAX_VALUE);
    }

    private static int pieces(Coordinate from, Coordinate to) {
        return 1 + (int) (Math.max(Math.abs(to.x - from.x), Math.abs(to.y - from.y)) / PIECE_DEGREES);
    }

    private void setVertex(int vertex, double lat, double lon) {
        S2Point point = inSpace(lat, lon);
        xs[vertex] = point.getX();
        ys[vertex] = point.getY();
        zs[vertex] = point.getZ();
        alongMeters[vertex] = vertex == 0 ? 0 : alongMeters[vertex - 1] + point.getDistance(vertex(vertex - 1));
    }

    /** A line strays from a chord no farther than its middle vertex does, plus what either half strays from its own. */
    private double measureStrays(int from, int to) {
        if (to - from == 1) {
            return 0;
        }
        int middle = (from + to) >>> 1;
        strayMeters[middle] = metersToChord(vertex(middle), from, to)
                + Math.max(measureStrays(from, middle), measureStrays(middle, to));
        return strayMeters[middle];
    }

    double lengthMeters() {
        return alongMeters[last()];
    }

    int heapBytes() {
        return BYTES_PER_PIECE * xs.length;
    }

    /** Whether a piece that lies at least partly between two distances along the line comes within {@code meters} of a place. */
    boolean passesWithin(double meters, double lat, double lon, double fromMeters, double toMeters) {
        return firstWithin(chordOf(meters), inSpace(lat, lon), fromMeters, toMeters, 0, last()) != NONE;
    }

    private int firstWithin(double meters, S2Point point, double fromMeters, double toMeters, int from, int to) {
        if (alongMeters[to] < fromMeters || alongMeters[from] > toMeters || leastMeters(point, from, to) > meters) {
            return NONE;
        }
        if (to - from == 1) {
            return from;
        }
        int middle = (from + to) >>> 1;
        int early = firstWithin(meters, point, fromMeters, toMeters, from, middle);
        return early != NONE ? early : firstWithin(meters, point, fromMeters, toMeters, middle, to);
    }

    /**
     * How far along the line its nearest point to a place is, or -1 if none is within {@code meters} of the place. Of passes
     * that are equally near, it takes the first.
     */
    double alongMeters(double lat, double lon, double meters) {
        Nearest nearest = new Nearest(inSpace(lat, lon), chordOf(meters));
        nearest.search(0, last(), leastMeters(nearest.point, 0, last()));
        if (nearest.piece == NONE) {
            return -1;
        }
        double tiedMeters = Math.min(nearest.meters + TIE_METERS, chordOf(meters));
        int piece = Math.min(nearest.piece, firstWithin(tiedMeters, nearest.point, 0, lengthMeters(), 0, last()));
        while (piece < nearest.piece && isStillApproaching(nearest.point, piece)) {
            piece++;
        }
        double start = alongMeters[piece];
        double end = alongMeters[piece + 1];
        return Math.min(end, start + shareOfChord(nearest.point, piece, piece + 1) * (end - start));
    }

    /** Whether no point of a piece is nearer than its end. */
    private boolean isStillApproaching(S2Point point, int piece) {
        return alongMeters[piece] == alongMeters[piece + 1] || shareOfChord(point, piece, piece + 1) == 1;
    }

    /** A branch-and-bound search, which tries the more promising half of each node first. */
    private final class Nearest {
        final S2Point point;
        double meters;
        int piece = NONE;

        Nearest(S2Point point, double mostMeters) {
            this.point = point;
            this.meters = mostMeters;
        }

        void search(int from, int to, double leastMeters) {
            if (leastMeters > meters + (piece == NONE ? ROUNDING_METERS : -ROUNDING_METERS)) {
                return;
            }
            if (to - from == 1) {
                meters = Math.min(meters, leastMeters);
                piece = from;
                return;
            }
            int middle = (from + to) >>> 1;
            double early = leastMeters(point, from, middle);
            double late = leastMeters(point, middle, to);
            if (early <= late) {
                search(from, middle, early);
                search(middle, to, late);
            } else {
                search(middle, to, late);
                search(from, middle, early);
            }
        }
    }

    /** No part of the line between two vertices is nearer to the point. For one piece it is exact. */
    private double leastMeters(S2Point point, int from, int to) {
        return metersToChord(point, from, to) - (to - from == 1 ? 0 : strayMeters[(from + to) >>> 1]);
    }

    private double metersToChord(S2Point point, int from, int to) {
        double share = shareOfChord(point, from, to);
        double x = point.getX() - xs[from] - share * (xs[to] - xs[from]);
        double y = point.getY() - ys[from] - share * (ys[to] - ys[from]);
        double z = point.getZ() - zs[from] - share * (zs[to] - zs[from]);
        return Math.sqrt(x * x + y * y + z * z);
    }

    /** Where on a chord its nearest point is, from 0 to 1. */
    private double shareOfChord(S2Point point, int from, int to) {
        double x = xs[to] - xs[from];
        double y = ys[to] - ys[from];
        double z = zs[to] - zs[from];
        double projected =
                (point.getX() - xs[from]) * x + (point.getY() - ys[from]) * y + (point.getZ() - zs[from]) * z;
        double squared = x * x + y * y + z * z;
        return projected <= 0 ? 0 : projected >= squared ? 1 : projected / squared;
    }

    private int last() {
        return xs.length - 1;
    }

    private S2Point vertex(int index) {
        return new S2Point(xs[index], ys[index], zs[index]);
    }

    /** S2's own conversion uses {@link Math}, which may differ between machines. */
    private static S2Point inSpace(double lat, double lon) {
        double ring = Area.EARTH_RADIUS_METERS * StrictMath.cos(Math.toRadians(lat));
        return new S2Point(
                ring * StrictMath.cos(Math.toRadians(lon)),
                ring * StrictMath.sin(Math.toRadians(lon)),
                Area.EARTH_RADIUS_METERS * StrictMath.sin(Math.toRadians(lat)));
    }

    /** The straight distance between two places that are so far apart over the ground. */
    private static double chordOf(double meters) {
        double diameter = 2 * Area.EARTH_RADIUS_METERS;
        return meters > diameter ? Double.POSITIVE_INFINITY : diameter * StrictMath.sin(meters / diameter);
    }
}
