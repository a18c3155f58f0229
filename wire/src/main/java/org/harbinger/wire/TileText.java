package org.harbinger.wire;

import static org.harbinger.wire.Bytes.LONGS;
import static org.harbinger.wire.JsonText.character;

import java.util.Arrays;
import org.harbinger.api.Names;
import org.harbinger.api.Prefetch;
import org.harbinger.api.RowTile;

/**
 * The JSON of the members that a {@link RowTile} holds. A shared tile is spelt once, for every answer that uses it.
 *
 * <p>A text starts with one long for each row, its <em>layout</em>, which says where the row's runs are. Then come all the ids, since
 * a rejected row needs nothing else, and then each row's {@code lat}, {@code lon} and {@code reading}, with their keys.
 */
final class TileText {
    /** A run is copied in a fixed length where it can be, so its copy may overwrite this many bytes more. */
    static final int SPARE_BYTES = 96;

    static final int MOST_ID_BYTES = 1 + Names.MAX_ID_BYTES * JsonText.MAX_ESCAPE_BYTES;

    /** The most rows in one text. A layout has 16 bits for where a run starts. */
    static final int MOST_ROWS = 64;

    private static final int MOST_ROW_BYTES = Long.BYTES + MOST_ID_BYTES + 192;
    private static final int USUAL_ID_BYTES = 2 * Long.BYTES;
    private static final int MOST_PLACE_BYTES = 64;
    private static final int LINE_BYTES = 64;

    private static final Literal LAT = Literal.of(",\"lat\":");
    private static final Literal LON = Literal.of(",\"lon\":");
    private static final Literal VALUE = Literal.of(",\"reading\":{\"value\":");
    private static final Literal SEQ = Literal.of(",\"seq\":");
    private static final Literal TAKEN_AT = Literal.of(",\"taken_at\":");

    // The parts of a layout, from its lowest bit: where the id starts and its length, where the place starts, and three
    // more lengths.
    private static final int ID_BYTES_SHIFT = 16;
    private static final int PLACE_SHIFT = 26;
    private static final int LAT_BYTES_SHIFT = 42;
    private static final int LON_BYTES_SHIFT = 48;
    private static final int READING_BYTES_SHIFT = 54;

    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> roomFor(MOST_ROWS));
    private static final ThreadLocal<byte[]> DRAFT = ThreadLocal.withInitial(() -> roomFor(RowTile.SHARED_ROWS));

    private final Degrees lats = new Degrees(LAT);
    private final Degrees lons = new Degrees(LON);

    private static byte[] roomFor(int rows) {
        return new byte[rows * MOST_ROW_BYTES + SPARE_BYTES];
    }

    /** This thread's room for the runs of rows that are in no shared tile. */
    static byte[] scratch() {
        return SCRATCH.get();
    }

    /** The text of a shared tile. */
    byte[] spell(RowTile tile) {
        byte[] text = DRAFT.get();
        int at = tile.size() * Long.BYTES;
        for (int index = 0; index < tile.size(); index++) {
            long layout = spellId(tile, index, text, at);
            LONGS.set(text, index * Long.BYTES, layout);
            at = idEnd(layout);
        }
        for (int index = 0; index < tile.size(); index++) {
            long layout = layout(text, index) | spellPlaceAndReading(tile, index, text, at);
            LONGS.set(text, index * Long.BYTES, layout);
            at = readingEnd(layout);
        }
        return Arrays.copyOf(text, at + SPARE_BYTES);
    }

    /** Writes an id with its closing quote, and returns that part of the row's layout. */
    static long spellId(RowTile tile, int index, byte[] text, int start) {
        int end = JsonText.escaped(text, start, tile.idText(), tile.idStart(index), tile.idEnd(index));
        return start | (long) (character(text, end, '"') - start) << ID_BYTES_SHIFT;
    }

    /** Returns their part of the row's layout. */
    long spellPlaceAndReading(RowTile tile, int index, byte[] text, int start) {
        int lon = lats.write(text, start, tile.lat(index));
        int reading = lons.write(text, lon, tile.lon(index));
        int end = reading;
        if (tile.seq(index) != 0) {
            end = JsonText.exact(text, VALUE.write(text, end), tile.value(index));
            end = JsonText.integer(text, SEQ.write(text, end), tile.seq(index));
            end = character(text, JsonText.time(text, TAKEN_AT.write(text, end), tile.takenAtMillis(index)), '}');
        }
        return (long) start << PLACE_SHIFT
                | (long) (lon - start) << LAT_BYTES_SHIFT
                | (long) (reading - lon) << LON_BYTES_SHIFT
                | (long) (end - reading) << READING_BYTES_SHIFT;
    }

    static long layout(byte[] text, int index) {
        return (long) LONGS.get(text, index * Long.BYTES);
    }

    /** Starts loading the layouts and ids of the tiles that have a text. */
    static void prefetchIds(RowTile[] tiles) {
        long loaded = 0;
        for (RowTile tile : tiles) {
            byte[] text = tile.text();
            int end = text == null ? 0 : tile.size() * (Long.BYTES + 1) + tile.idBytes();
            for (int at = 0; text != null && at < end + LINE_BYTES; at += LINE_BYTES) {
                loaded += text[at];
            }
        }
        Prefetch.use(loaded);
    }

    /** See {@link Prefetch}. */
    static int prefetchPlaceAndReading(byte[] text, long layout) {
        return text[latStart(layout)] + text[latStart(layout) + LINE_BYTES] + text[readingEnd(layout)];
    }

    // Each of these copies a run to a position, and returns the next.

    static int copyId(byte[] text, long layout, byte[] out, int at) {
        int start = (char) layout;
        int length = idEnd(layout) - start;
        if (length <= USUAL_ID_BYTES) {
            LONGS.set(out, at, (long) LONGS.get(text, start));
            LONGS.set(out, at + Long.BYTES, (long) LONGS.get(text, start + Long.BYTES));
        } else {
            System.arraycopy(text, start, out, at, length);
        }
        return at + length;
    }

    static int copyPlace(byte[] text, long layout, boolean lat, boolean lon, byte[] out, int at) {
        int start = lat ? latStart(layout) : lonStart(layout);
        int end = lon ? readingStart(layout) : lonStart(layout);
        System.arraycopy(text, start, out, at, MOST_PLACE_BYTES);
        return at + end - start;
    }

    static int copyReading(byte[] text, long layout, byte[] out, int at) {
        int length = readingEnd(layout) - readingStart(layout);
        System.arraycopy(text, readingStart(layout), out, at, Math.max(length, SPARE_BYTES));
        return at + length;
    }

    /** The longitude and the latitude without their keys, as GeoJSON has them. */
    static int copyCoordinates(byte[] text, long layout, byte[] out, int start) {
        int at = copy(text, lonStart(layout) + LON.length(), readingStart(layout), out, start);
        return copy(text, latStart(layout) + LAT.length(), lonStart(layout), out, character(out, at, ','));
    }

    private static int copy(byte[] text, int from, int to, byte[] out, int at) {
        System.arraycopy(text, from, out, at, to - from);
        return at + to - from;
    }

    static int idEnd(long layout) {
        return (char) layout + bits(layout, ID_BYTES_SHIFT, PLACE_SHIFT);
    }

    private static int latStart(long layout) {
        return bits(layout, PLACE_SHIFT, LAT_BYTES_SHIFT);
    }

    private static int lonStart(long layout) {
        return latStart(layout) + bits(layout, LAT_BYTES_SHIFT, LON_BYTES_SHIFT);
    }

    private static int readingStart(long layout) {
        return lonStart(layout) + bits(layout, LON_BYTES_SHIFT, READING_BYTES_SHIFT);
    }

    static int readingEnd(long layout) {
        return readingStart(layout) + bits(layout, READING_BYTES_SHIFT, Long.SIZE);
    }

    private static int bits(long layout, int from, int to) {
        return (int) (layout >>> from) & ((1 << (to - from)) - 1);
    }
}
