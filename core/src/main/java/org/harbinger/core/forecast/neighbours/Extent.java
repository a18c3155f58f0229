package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;

/**
 * The box, in degrees, around the sensors that have been seen to follow a move. No forecast uses it. It is part of what a shard stores
 * by {@code LearningRules.UNCORROBORATED}.
 */
record Extent(float south, float north, float west, float east) {
    static final int BYTES = 4 * Float.BYTES;
    static final Extent NONE = new Extent(90, -90, 180, -180);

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

    void write(ByteBuffer out) {
        out.putFloat(south).putFloat(north).putFloat(west).putFloat(east);
    }

    static Extent read(ByteBuffer in) {
        return new Extent(in.getFloat(), in.getFloat(), in.getFloat(), in.getFloat());
    }
}
