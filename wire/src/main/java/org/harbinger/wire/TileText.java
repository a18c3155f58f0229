package org.harbinger.wire;

import static org.harbinger.wire.Bytes.LONGS;
import static org.harbinger.wire.JsonText.character;

import java.util.Arrays;
import org.harbinger.api.Names;
import org.harbinger.api.Prefetch;
import org.harbinger.api.RowTile;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of the members that a {@link RowTile} holds. A shared tile is spelt once, and answers copy <em>runs</em> of
 * that text. The rows of any other tile are used once, so the same methods spell them straight into the answer.
 *
 * <p>A text starts with one long for each row, its <em>layout</em>, which says where the row's runs are. Then come all the ids, since
 * a rejected row needs nothing else, and then each row's {@code lat}, {@code lon} and {@code reading}, with their keys.
 */
final class TileText {
    /** A run is copied in a fixed length where it can be, so its copy may overwrite this many bytes more. */
    static final int SPARE_BYTES = 96;

    static final int MOST_ID_BYTES = 1 + Names.MAX_ID_BYTES * JsonText.MAX_ESCAPE_BYTES;

    private static final int MOST_ROW_BYTES = Long.BYTES + MOST_ID_BYTES + 192;
    // Nearly all runs are at most this long. Moving so many bytes a word at a time costs less than calling a routine to
    // copy fewer.
    private static final int USUAL_ID_BYTES = 2 * Long.BYTES;
    private static final int USUAL_PLACE_BYTES = 5 * Long.BYTES;
    private static final int USUAL_READING_BYTES = 10 * Long.BYTES;

    private static final Literal LAT = Literal.of(",\"lat\":");
    private static final Literal LON = Literal.of(",\"lon\":");
    private static final Literal COMMA = Literal.of(",");
    private static final Literal NOTHING = Literal.of("");
    private static final Literal VALUE = Literal.of(",\"reading\":{\"value\":");
    private static final Literal SEQ = Literal.of(",\"seq\":");
    private static final Literal TAKEN_AT = Literal.of(",\"taken_at\":");

    // The parts of a layout, from its lowest bit: where the id starts and its length, where the place starts, and three
    // more lengths.
    private static final int ID_BYTES_SHIFT = 16;
    private static final int PLACE_SHIFT = 26;
    private static final int LAT_BYTES_SHIFT = 42;
    private static final int PLACE_BYTES_SHIFT = 48;
    private static final int READING_BYTES_SHIFT = 56;

    private static final ThreadLocal<byte[]> DRAFT =
            ThreadLocal.withInitial(() -> new byte[RowTile.SHARED_ROWS * MOST_ROW_BYTES + SPARE_BYTES]);

    private final Degrees lats = new Degrees(LAT);
    private final Degrees lons = new Degrees(LON);
    private final Degrees bareLats = new Degrees(COMMA);
    private final Degrees bareLons = new Degrees(NOTHING);

    /** A shared tile's text, which is spelt now if the tile has none yet. Null for any other tile. */
    byte @Nullable [] of(RowTile tile) {
        byte[] text = tile.text();
        return text == null && tile.isShared() ? spellAndKeep(tile) : text;
    }

    private byte[] spellAndKeep(RowTile tile) {
        byte[] text = DRAFT.get();
        int at = tile.size() * Long.BYTES;
        for (int index = 0; index < tile.size(); index++) {
            int id = at;
            at = spellId(tile, index, text, id);
            LONGS.set(text, index * Long.BYTES, id | (long) (at - id) << ID_BYTES_SHIFT);
        }
        for (int index = 0; index < tile.size(); index++) {
            int lat = at;
            int lon = spellPlace(tile, index, true, false, text, lat);
            int reading = spellPlace(tile, index, false, true, text, lon);
            at = spellReading(tile, index, text, reading);
            long layout = layout(text, index)
                    | (long) lat << PLACE_SHIFT
                    | (long) (lon - lat) << LAT_BYTES_SHIFT
                    | (long) (reading - lat) << PLACE_BYTES_SHIFT
                    | (long) (at - reading) << READING_BYTES_SHIFT;
            LONGS.set(text, index * Long.BYTES, layout);
        }
        byte[] kept = Arrays.copyOf(text, at + SPARE_BYTES);
        tile.keepText(kept);
        return kept;
    }

    static long layout(byte[] text, int index) {
        return (long) LONGS.get(text, index * Long.BYTES);
    }

    /** Starts loading the texts of some tiles from memory. */
    static void prefetch(RowTile[] tiles) {
        long loaded = 0;
        // The lengths first, since each loop below must wait for one.
        for (RowTile tile : tiles) {
            byte[] text = tile.text();
            loaded += text == null ? 0 : text.length;
        }
        for (RowTile tile : tiles) {
            byte[] text = tile.text();
            for (int at = 0; text != null && at < text.length; at += Prefetch.LINE_BYTES) {
                loaded += text[at];
            }
        }
        Prefetch.use(loaded);
    }

    // Each of the following writes a run at a position, and returns the next position.

    /** With its closing quote. */
    static int spellId(RowTile tile, int index, byte[] out, int at) {
        return character(out, JsonText.escaped(out, at, tile.idText(), tile.idStart(index), tile.idEnd(index)), '"');
    }

    int spellPlace(RowTile tile, int index, boolean lat, boolean lon, byte[] out, int start) {
        int at = lat ? lats.write(out, start, tile.lat(index)) : start;
        return lon ? lons.write(out, at, tile.lon(index)) : at;
    }

    static int spellReading(RowTile tile, int index, byte[] out, int start) {
        if (tile.seq(index) == 0) {
            return start;
        }
        int at = JsonText.exact(out, VALUE.write(out, start), tile.value(index));
        at = JsonText.integer(out, SEQ.write(out, at), tile.seq(index));
        return character(out, JsonText.time(out, TAKEN_AT.write(out, at), tile.takenAtMillis(index)), '}');
    }

    static int copyId(byte[] text, long layout, byte[] out, int at) {
        int start = (char) layout;
        return copy(text, start, start + bits(layout, ID_BYTES_SHIFT, PLACE_SHIFT), out, at);
    }

    static int copyPlace(byte[] text, long layout, boolean lat, boolean lon, byte[] out, int at) {
        int latBytes = bits(layout, LAT_BYTES_SHIFT, PLACE_BYTES_SHIFT);
        int skipped = lat ? 0 : latBytes;
        int length = (lon ? placeBytes(layout) : latBytes) - skipped;
        if (length <= USUAL_PLACE_BYTES) {
            copyFiveWords(text, placeStart(layout) + skipped, out, at);
        } else {
            System.arraycopy(text, placeStart(layout) + skipped, out, at, length);
        }
        return at + length;
    }

    static int copyReading(byte[] text, long layout, byte[] out, int at) {
        int start = placeStart(layout) + placeBytes(layout);
        int length = (int) (layout >>> READING_BYTES_SHIFT);
        if (length <= USUAL_READING_BYTES) {
            copyFiveWords(text, start, out, at);
            copyFiveWords(text, start + 5 * Long.BYTES, out, at + 5 * Long.BYTES);
        } else {
            System.arraycopy(text, start, out, at, length);
        }
        return at + length;
    }

    /** The longitude and the latitude without their keys, as GeoJSON has them. {@code text} is that {@link #of} the tile. */
    int coordinates(RowTile tile, int index, byte @Nullable [] text, byte[] out, int start) {
        if (text == null) {
            return bareLats.write(out, bareLons.write(out, start, tile.lon(index)), tile.lat(index));
        }
        long layout = layout(text, index);
        int lat = placeStart(layout);
        int lon = lat + bits(layout, LAT_BYTES_SHIFT, PLACE_BYTES_SHIFT);
        int at = copy(text, lon + LON.length(), lat + placeBytes(layout), out, start);
        return copy(text, lat + LAT.length(), lon, out, character(out, at, ','));
    }

    private static int copy(byte[] text, int from, int to, byte[] out, int at) {
        if (to - from <= USUAL_ID_BYTES) {
            LONGS.set(out, at, (long) LONGS.get(text, from));
            LONGS.set(out, at + Long.BYTES, (long) LONGS.get(text, from + Long.BYTES));
        } else {
            System.arraycopy(text, from, out, at, to - from);
        }
        return at + to - from;
    }

    /** The first and the last word go first, so that the compiler checks the bounds of no others. */
    private static void copyFiveWords(byte[] text, int from, byte[] out, int at) {
        LONGS.set(out, at, (long) LONGS.get(text, from));
        LONGS.set(out, at + 32, (long) LONGS.get(text, from + 32));
        LONGS.set(out, at + 8, (long) LONGS.get(text, from + 8));
        LONGS.set(out, at + 16, (long) LONGS.get(text, from + 16));
        LONGS.set(out, at + 24, (long) LONGS.get(text, from + 24));
    }

    private static int placeStart(long layout) {
        return bits(layout, PLACE_SHIFT, LAT_BYTES_SHIFT);
    }

    private static int placeBytes(long layout) {
        return bits(layout, PLACE_BYTES_SHIFT, READING_BYTES_SHIFT);
    }

    private static int bits(long layout, int from, int to) {
        return (int) (layout >>> from) & ((1 << (to - from)) - 1);
    }
}
