package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import org.harbinger.api.Area;
import org.harbinger.api.Sensor;

/**
 * Finds the sensors in a scenario's areas, which are circles or the whole city. A grid narrows the search, and chords
 * between unit vectors, which order points as great circles do, decide it.
 */
final class Nearby {
    private static final double METERS_PER_DEGREE = Math.toRadians(Area.EARTH_RADIUS_METERS);

    private final double south;
    private final double west;
    private final double cellLat;
    private final double cellLon;
    private final int side;

    /** No cell is narrower or lower than this. */
    private final double cellMeters;

    // In order of cell, row by row.
    private final int[] cellStarts;
    private final int[] sensors;
    private final double[] vectors;

    private final LongHeapPriorityQueue nearest = new LongHeapPriorityQueue();

    Nearby(List<Sensor> all) {
        DoubleSummaryStatistics lats = all.stream().mapToDouble(Sensor::lat).summaryStatistics();
        DoubleSummaryStatistics lons = all.stream().mapToDouble(Sensor::lon).summaryStatistics();
        side = 1 + (int) Math.sqrt(all.size());
        south = lats.getMin();
        west = lons.getMin();
        cellLat = Math.max(1e-4, (lats.getMax() - south) / side);
        cellLon = Math.max(1e-4, (lons.getMax() - west) / side);
        double narrowing = Math.cos(Math.toRadians(Math.max(-south, lats.getMax()) + 0.1));
        cellMeters = METERS_PER_DEGREE * Math.min(cellLat, cellLon * narrowing);
        cellStarts = new int[side * side + 1];
        all.forEach(sensor -> cellStarts[cell(sensor)]++);
        for (int cell = 1; cell < cellStarts.length; cell++) {
            cellStarts[cell] += cellStarts[cell - 1];
        }
        sensors = new int[all.size()];
        vectors = new double[3 * all.size()];
        for (int sensor = all.size() - 1; sensor >= 0; sensor--) {
            int at = --cellStarts[cell(all.get(sensor))];
            sensors[at] = sensor;
            System.arraycopy(vector(all.get(sensor).lat(), all.get(sensor).lon()), 0, vectors, 3 * at, 3);
        }
    }

    /** Replaces the contents of {@code out} with every sensor in the area. */
    void scope(Area area, IntArrayList out) {
        out.clear();
        if (!(area instanceof Area.Circle circle)) {
            out.addElements(0, sensors);
            return;
        }
        Search search = new Search(circle);
        for (int row = search.row - search.reach; row <= search.row + search.reach; row++) {
            int to = start(row, search.column + search.reach + 1);
            for (int at = start(row, search.column - search.reach); at < to; at++) {
                if (search.chordSquared(at) <= search.limit) {
                    out.add(sensors[at]);
                }
            }
        }
    }

    /** Visits the area's sensors from its centre outward, for as long as {@code visitor} returns true. */
    void walk(Area area, IntPredicate visitor) {
        if (!(area instanceof Area.Circle circle)) {
            for (int at = 0; at < sensors.length && visitor.test(sensors[at]); ) {
                at++;
            }
            return;
        }
        Search search = new Search(circle);
        nearest.clear();
        for (int ring = 0; ring <= search.reach; ring++) {
            search.gather(ring);
            float covered = ring == search.reach ? Float.MAX_VALUE : (float) chordSquaredOf(ring * cellMeters);
            while (!nearest.isEmpty() && Float.intBitsToFloat((int) (nearest.firstLong() >> 32)) <= covered) {
                if (!visitor.test((int) nearest.dequeueLong())) {
                    return;
                }
            }
        }
    }

    private final class Search {
        final double[] centre;
        final double limit;
        final int row;
        final int column;
        final int reach;

        Search(Area.Circle circle) {
            centre = vector(circle.lat(), circle.lon());
            limit = chordSquaredOf(circle.radiusMeters());
            row = index(circle.lat() - south, cellLat);
            column = index(circle.lon() - west, cellLon);
            reach = (int) Math.min(side, circle.radiusMeters() / cellMeters + 1);
        }

        /** Queues the sensors of the cells that lie exactly {@code ring} steps from the centre's. */
        void gather(int ring) {
            for (int r = row - ring; r <= row + ring; r++) {
                if (Math.abs(r - row) == ring) {
                    gather(start(r, column - ring), start(r, column + ring + 1));
                } else {
                    gather(start(r, column - ring), start(r, column - ring + 1));
                    gather(start(r, column + ring), start(r, column + ring + 1));
                }
            }
        }

        private void gather(int from, int to) {
            for (int at = from; at < to; at++) {
                double distance = chordSquared(at);
                if (distance <= limit) {
                    nearest.enqueue((long) Float.floatToRawIntBits((float) distance) << 32 | sensors[at]);
                }
            }
        }

        double chordSquared(int at) {
            double x = vectors[3 * at] - centre[0];
            double y = vectors[3 * at + 1] - centre[1];
            double z = vectors[3 * at + 2] - centre[2];
            return x * x + y * y + z * z;
        }
    }

    /** Where a cell's sensors start. Cells off the grid are empty. */
    private int start(int row, int column) {
        return row < 0 || row >= side ? 0 : cellStarts[row * side + Math.clamp(column, 0, side)];
    }

    private int cell(Sensor sensor) {
        return index(sensor.lat() - south, cellLat) * side + index(sensor.lon() - west, cellLon);
    }

    private int index(double degrees, double cellDegrees) {
        return Math.clamp((long) (degrees / cellDegrees), 0, side - 1);
    }

    private static double chordSquaredOf(double meters) {
        double chord = 2 * Math.sin(meters / (2 * Area.EARTH_RADIUS_METERS));
        return chord * chord;
    }

    private static double[] vector(double lat, double lon) {
        double phi = Math.toRadians(lat);
        double lambda = Math.toRadians(lon);
        return new double[] {Math.cos(phi) * Math.cos(lambda), Math.cos(phi) * Math.sin(lambda), Math.sin(phi)};
    }
}
