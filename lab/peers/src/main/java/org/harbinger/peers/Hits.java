package org.harbinger.peers;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.core.geo.Shape;

/** Turns the packed {@link Entry entries} that a store finds into rows, and drops those outside the area. */
final class Hits {
    private static final int USUAL_LISTING_ROWS = 1024;
    private static final VarHandle DOUBLE = MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Shape shape;
    private final Range range;
    private final boolean matchesOnly;
    private final Rows rows;

    Hits(Area area, Range range, boolean matchesOnly) {
        this.shape = Shape.of(area);
        this.range = range;
        this.matchesOnly = matchesOnly;
        this.rows = matchesOnly ? new Rows(16) : SpareRows.take(USUAL_LISTING_ROWS);
    }

    /** The values for which a row is wanted. A store may leave out the others. */
    Range wanted() {
        return matchesOnly ? range : Range.atLeast(Double.NEGATIVE_INFINITY);
    }

    static double valueAt(byte[] reading, int at) {
        return (double) DOUBLE.get(reading, at);
    }

    /** Adds entries that are packed end to end. */
    void addPacked(byte[] entries) {
        int at = 0;
        while (at < entries.length) {
            int readingAt = at + 1 + entries[at] + 2 * Double.BYTES;
            add(entries, at, entries, readingAt);
            at = readingAt + Entry.READING_BYTES;
        }
    }

    void add(byte[] site, int siteAt, byte[] reading, int readingAt) {
        double value = valueAt(reading, readingAt);
        boolean matches = range.contains(value);
        if (matchesOnly && !matches) {
            return;
        }
        int placeAt = siteAt + 1 + site[siteAt];
        double lat = (double) DOUBLE.get(site, placeAt);
        double lon = (double) DOUBLE.get(site, placeAt + Double.BYTES);
        double distanceMeters = shape.measure(lat, lon);
        if (distanceMeters < 0) {
            return;
        }
        byte[] id = Arrays.copyOfRange(site, siteAt + 1, placeAt);
        if (matches) {
            int row = rows.add(id, Label.PREDICTED_MATCH, 1);
            rows.setPlace(row, lat, lon, distanceMeters);
            rows.setAgeSeconds(row, 100); // A member of the usual length, at no cost to the peer.
            long seq = (long) LONG.get(reading, readingAt + Long.BYTES);
            rows.setReading(row, value, seq, (long) LONG.get(reading, readingAt + 2 * Long.BYTES));
        } else {
            rows.add(id, Label.REJECTED, 0);
        }
    }

    Rows rows() {
        return rows;
    }
}
