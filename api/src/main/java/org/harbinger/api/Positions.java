package org.harbinger.api;

import java.util.Arrays;
import java.util.List;

/** The positions of a line or a ring, in order. Edges between them are straight in longitude and latitude. Immutable. */
public final class Positions {
    public static final int BYTES_PER_POINT = 2 * Double.BYTES;

    /** A web map that has been dragged round the world gives longitudes past 180. */
    private static final double MOST_LONGITUDE = 540;

    private final double[] lonLats;
    private final double spanDegrees;
    private final int hash;

    private Positions(double[] lonLats) {
        Refusal.require(lonLats.length % 2 == 0, DrawnArea.GEOMETRY, "needs a latitude for each longitude");
        this.lonLats = lonLats;
        double span = 0;
        for (int i = 0; i < size(); i++) {
            if (!(Math.abs(lon(i)) <= MOST_LONGITUDE && Math.abs(lat(i)) <= 90)) {
                throw Refusal.invalid(
                        DrawnArea.GEOMETRY,
                        "has the position [" + lon(i) + ", " + lat(i)
                                + "]; it takes longitude and then latitude, in degrees (EPSG:4326)");
            }
            span += i == 0 ? 0 : Math.max(Math.abs(eastwardTo(i)), Math.abs(lat(i) - lat(i - 1)));
        }
        this.spanDegrees = span;
        this.hash = Arrays.hashCode(lonLats);
    }

    /** From a longitude and a latitude for each position, as GeoJSON orders them. */
    public static Positions ofLonLat(double... lonLats) {
        return new Positions(lonLats.clone());
    }

    public static Positions of(List<Area.Point> points) {
        double[] lonLats = new double[2 * points.size()];
        int at = 0;
        for (Area.Point point : points) {
            lonLats[at++] = point.lon();
            lonLats[at++] = point.lat();
        }
        return new Positions(lonLats);
    }

    public int size() {
        return lonLats.length / 2;
    }

    public double lon(int index) {
        return lonLats[2 * index];
    }

    public double lat(int index) {
        return lonLats[2 * index + 1];
    }

    public Area.Point point(int index) {
        return new Area.Point(lat(index), Math.IEEEremainder(lon(index), 360));
    }

    /** What {@link #ofLonLat} takes. */
    public double[] toLonLat() {
        return lonLats.clone();
    }

    /** A rough length: the sum, over the edges, of the larger of each one's change in longitude and in latitude. */
    double spanDegrees() {
        return spanDegrees;
    }

    /** From the position before, the short way round. */
    private double eastwardTo(int index) {
        double degrees = lon(index) - lon(index - 1);
        return degrees - 360 * Math.rint(degrees / 360);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Positions positions && Arrays.equals(lonLats, positions.lonLats);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return size() + " positions" + (size() == 0 ? "" : " from " + point(0));
    }
}
