package org.harbinger.core.forecast;

import java.nio.ByteBuffer;

/**
 * The box, in degrees, around the sensors that have been seen to follow a move. A district with few sensors can hold several towns, and
 * any number of readings from one of them leaves the others in doubt.
 */
record Extent(float south, float north, float west, float east) {
    static final int BYTES = 4 * Float.BYTES;
    static final Extent NONE = new Extent(90, -90, 180, -180);

    /** A sensor this near to the box is in the same town. */
    private static final float TOWN_METERS = 10_000;
    /** A move is seldom wider than has been seen by much more than this, and the width of the box. */
    private static final float STORM_METERS = 300_000;

    private static final float METERS_PER_DEGREE = (float) Math.toRadians(Districts.EARTH_METERS);

    boolean isEmpty() {
        return south > north;
    }

    Extent with(float lat, float lon) {
        float near = nearest(lon);
        return new Extent(Math.min(south, lat), Math.max(north, lat), Math.min(west, near), Math.max(east, near));
    }

    /** A longitude as it is reached from the box by the short way. So a box goes on past the 180th meridian. */
    private float nearest(float lon) {
        return isEmpty() ? lon : lon + 360f * Math.round(((west + east) / 2 - lon) / 360);
    }

    /** The chance that the move gets as far as a place: 1 in its own town, or if that is unknown, and about a half in the next. */
    float chanceOfReaching(float lat, float lon, float eastShrink) {
        float near = nearest(lon);
        float beyond = meters(Math.max(south - lat, lat - north), Math.max(west - near, near - east), eastShrink);
        if (isEmpty() || beyond <= TOWN_METERS) {
            return 1;
        }
        float storm = STORM_METERS + meters(north - south, east - west, eastShrink);
        return (0.5f + 0.5f * Maths.square(TOWN_METERS / beyond)) / (1 + Maths.square(beyond / storm));
    }

    private static float meters(float northDegrees, float eastDegrees, float eastShrink) {
        float shortWay = Math.max(0, Math.min(eastDegrees, 360 - eastDegrees));
        return METERS_PER_DEGREE
                * Maths.sqrt(Maths.square(Math.max(0, northDegrees)) + Maths.square(eastShrink * shortWay));
    }

    void write(ByteBuffer out) {
        out.putFloat(south).putFloat(north).putFloat(west).putFloat(east);
    }

    static Extent read(ByteBuffer in) {
        return new Extent(in.getFloat(), in.getFloat(), in.getFloat(), in.getFloat());
    }
}
