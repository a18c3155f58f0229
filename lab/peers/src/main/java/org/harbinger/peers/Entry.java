package org.harbinger.peers;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.harbinger.core.geo.Cells;

/**
 * A sensor and its last-known reading. Stores keep it packed, since that is the cheapest thing for them to return: a
 * <em>site</em> (the id's length, the id, latitude, longitude), then a <em>reading</em> (value, number, time).
 */
record Entry(int sensor, String id, double lat, double lon, double value, long seq, long takenAtMillis) {
    static final int READING_BYTES = 3 * Long.BYTES;

    byte[] site() {
        byte[] idUtf8 = id.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + idUtf8.length + 2 * Double.BYTES)
                .put((byte) idUtf8.length)
                .put(idUtf8)
                .putDouble(lat)
                .putDouble(lon)
                .array();
    }

    byte[] reading() {
        return ByteBuffer.allocate(READING_BYTES)
                .putDouble(value)
                .putLong(seq)
                .putLong(takenAtMillis)
                .array();
    }

    byte[] packed() {
        byte[] site = site();
        return ByteBuffer.allocate(site.length + READING_BYTES)
                .put(site)
                .put(reading())
                .array();
    }

    long cell() {
        return Cells.of(lat, lon);
    }
}
