package org.harbinger.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The members of some rows that depend on no query: the id, the place and the reading. Each row of a {@link Rows} is in a tile.
 *
 * <p>A tile either belongs to one {@code Rows}, which may change it and add to it, or is <em>shared</em> by many answers. A shared
 * tile holds at most {@link #SHARED_ROWS} neighbouring sensors and never changes, so any thread may read it, and it keeps its text.
 */
public final class RowTile {
    public static final int SHARED_BITS = 5;
    public static final int SHARED_ROWS = 1 << SHARED_BITS;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // The numbers of one row lie together, since rows are written and read whole.
    private static final int LAT = 0;
    private static final int LON = 1;
    private static final int VALUE = 2;
    private static final int SEQ = 3;
    private static final int TAKEN_AT = 4;
    private static final int STRIDE = 5;

    private static final int USUAL_ID_BYTES = 12;
    /** This object and the headers of its arrays. */
    private static final int HEADER_BYTES = 128;
    /** A row's text, less its id. */
    private static final int USUAL_TEXT_BYTES = 120;

    /** The ids end to end. A row's starts at its own entry of {@link #idStarts}, and ends at the next. */
    private byte[] idText;

    private int[] idStarts;
    private long[] cells;
    private int size;
    private int idBytes;

    /** Null unless the tile is shared. */
    private final @Nullable Runnable onText;

    /** Read with no fence, which would keep the compiler from holding anything in a register. Its bytes are written before it is. */
    private byte @Nullable [] text;

    RowTile(int expectedRows) {
        this(expectedRows, expectedRows * USUAL_ID_BYTES, null);
    }

    private RowTile(int rows, int idBytes, @Nullable Runnable onText) {
        this.idText = new byte[idBytes + Long.BYTES];
        this.idStarts = new int[rows + 1];
        this.cells = new long[rows * STRIDE];
        this.onText = onText;
    }

    /** An empty tile, to be filled and then shared. {@code onText} runs when it has grown by its text. */
    public static RowTile toShare(int rows, int idBytes, Runnable onText) {
        return new RowTile(rows, idBytes, onText);
    }

    public boolean isShared() {
        return onText != null;
    }

    public int size() {
        return size;
    }

    /** The length of all its ids together. */
    public int idBytes() {
        return idBytes;
    }

    /** What {@link #keepText} was given, or null. */
    public byte @Nullable [] text() {
        return text;
    }

    /** Keeps an encoder's text for these rows, if the tile is shared. Nobody may change the array. */
    public void keepText(byte[] spelt) {
        if (onText != null) {
            VarHandle.releaseFence();
            text = spelt;
            onText.run();
        }
    }

    /** The memory that it takes now. */
    public long heapBytes() {
        byte[] spelt = text;
        return HEADER_BYTES
                + idText.length
                + (long) Integer.BYTES * idStarts.length
                + (long) Long.BYTES * cells.length
                + (spelt == null ? 0 : spelt.length);
    }

    /** About the memory that a shared tile takes once it has its text. This is asked often, so it reads none of the arrays. */
    long heapBytesWithText() {
        return HEADER_BYTES + 2L * idBytes + (long) (Integer.BYTES + STRIDE * Long.BYTES + USUAL_TEXT_BYTES) * size;
    }

    /** Starts loading the ids and numbers of some tiles from memory. */
    public static void prefetch(RowTile[] tiles) {
        long loaded = 0;
        // The lengths first, since each loop below must wait for one.
        for (RowTile tile : tiles) {
            loaded += tile.idText.length + tile.idStarts.length + tile.cells.length;
        }
        for (RowTile tile : tiles) {
            loaded += tile.idStarts[tile.size / 2];
            for (int at = 0; at < tile.idBytes; at += Prefetch.LINE_BYTES) {
                loaded += tile.idText[at];
            }
            for (int at = 0; at < tile.cells.length; at += Prefetch.LINE_BYTES / Long.BYTES) {
                loaded += tile.cells[at];
            }
        }
        Prefetch.use(loaded);
    }

    void clear() {
        size = 0;
        idBytes = 0;
    }

    /** Appends a row with no place or reading, whose id is a part of {@code ids}, and returns its index. */
    public int add(byte[] ids, int idStart, int idEnd) {
        int index = size++;
        int end = idBytes + idEnd - idStart;
        if (size == idStarts.length) {
            idStarts = Arrays.copyOf(idStarts, 2 * size + 1);
            cells = Arrays.copyOf(cells, 2 * size * STRIDE);
        }
        if (end > idText.length) {
            idText = Arrays.copyOf(idText, 2 * end);
        }
        copy(ids, idStart, idText, idBytes, idEnd - idStart);
        idStarts[size] = end;
        idBytes = end;
        setPlace(index, 0, 0);
        setReading(index, 0, 0, 0);
        return index;
    }

    /** Appends a copy of a row of {@code source} and returns its index. */
    int add(RowTile source, int index) {
        int copy = add(source.idText, source.idStart(index), source.idEnd(index));
        System.arraycopy(source.cells, index * STRIDE, cells, copy * STRIDE, STRIDE);
        return copy;
    }

    public void setPlace(int index, double lat, double lon) {
        cells[index * STRIDE + LAT] = Double.doubleToRawLongBits(lat);
        cells[index * STRIDE + LON] = Double.doubleToRawLongBits(lon);
    }

    /** A {@code seq} of 0 means no reading. */
    public void setReading(int index, double value, long seq, long takenAtMillis) {
        cells[index * STRIDE + VALUE] = Double.doubleToRawLongBits(value);
        cells[index * STRIDE + SEQ] = seq;
        cells[index * STRIDE + TAKEN_AT] = takenAtMillis;
    }

    /** Whether each row has the same place and reading as that of another tile. */
    public boolean hasNumbersOf(RowTile other) {
        return Arrays.equals(cells, 0, size * STRIDE, other.cells, 0, other.size * STRIDE);
    }

    /** Every id in UTF-8, each from its {@link #idStart} up to its {@link #idEnd}. The caller must not change it. */
    public byte[] idText() {
        return idText;
    }

    public int idStart(int index) {
        return idStarts[index];
    }

    public int idEnd(int index) {
        return idStarts[index + 1];
    }

    int copyId(int index, byte[] out, int at) {
        int length = idEnd(index) - idStart(index);
        copy(idText, idStart(index), out, at, length);
        return at + length;
    }

    /** Most ids fit in a word, and moving one costs less than calling a routine to copy them. */
    private static void copy(byte[] from, int start, byte[] to, int at, int length) {
        if (length <= Long.BYTES && start <= from.length - Long.BYTES && at <= to.length - Long.BYTES) {
            WORDS.set(to, at, (long) WORDS.get(from, start));
        } else {
            System.arraycopy(from, start, to, at, length);
        }
    }

    public double lat(int index) {
        return Double.longBitsToDouble(cells[index * STRIDE + LAT]);
    }

    public double lon(int index) {
        return Double.longBitsToDouble(cells[index * STRIDE + LON]);
    }

    public double value(int index) {
        return Double.longBitsToDouble(cells[index * STRIDE + VALUE]);
    }

    public long seq(int index) {
        return cells[index * STRIDE + SEQ];
    }

    public long takenAtMillis(int index) {
        return cells[index * STRIDE + TAKEN_AT];
    }
}
