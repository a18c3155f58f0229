package org.harbinger.core.table;

import org.harbinger.api.Rows;

/**
 * Reads a table's sensors a tile at a time, each as of one moment. It serves the slots that were published when it was
 * made, and only for one search: the table may have moved to other arrays since. A thread has one in use at a time.
 *
 * <p>The locks' fences stay in {@link #read}, so the loops that use a tile keep their arrays in registers.
 */
public final class RowReader {
    /** The most sensors in a tile. Their lines fit in the nearest cache. */
    public static final int TILE = 64;

    private record Scratch(int[] slots, long[] lines, int[] idStarts, int[] idEnds) {
        static final ThreadLocal<Scratch> OWN = ThreadLocal.withInitial(
                () -> new Scratch(new int[TILE], new long[TILE * Columns.STRIDE], new int[TILE], new int[TILE]));
    }

    private final Columns columns;
    private final IdColumn.Packed ids;
    private final Scratch tile = Scratch.OWN.get();
    private final long[] lines = tile.lines;

    RowReader(Columns columns, IdColumn ids) {
        this.columns = columns;
        this.ids = ids.published();
    }

    /** Makes these slots the tile, numbered from 0. One that is frozen or removed shows no reading. */
    public void read(int[] slots, int from, int to) {
        System.arraycopy(slots, from, tile.slots, 0, to - from);
        columns.copyLines(slots, from, to, lines);
    }

    public boolean has(int sensor, int flags) {
        return (word(sensor, Columns.STATE) & flags) != 0;
    }

    public int misses(int sensor) {
        return (int) word(sensor, Columns.STATE) & SensorTable.MISSES_MASK;
    }

    public double value(int sensor) {
        return Double.longBitsToDouble(word(sensor, Columns.VALUE));
    }

    public long takenAtMillis(int sensor) {
        return word(sensor, Columns.TAKEN_AT);
    }

    public long sentTickMillis(int sensor) {
        return word(sensor, Columns.SENT_TICK);
    }

    public long fullAtMillis(int sensor) {
        return word(sensor, Columns.FULL_AT);
    }

    public boolean isRemoved(int sensor) {
        return has(sensor, SensorTable.REMOVED);
    }

    /** A number that changes with each reading, and when the sensor goes out of service or comes back. */
    public int version(int sensor) {
        return Columns.version(word(sensor, Columns.STATE));
    }

    /** Gives the {@link #version} that each of some slots has in the table now, at the slot's own index. */
    public void readVersions(int[] slots, int from, int to, int[] versions) {
        for (int i = from; i < to; i++) {
            versions[i] = Columns.version(columns.word(slots[i], Columns.STATE));
        }
    }

    /**
     * The first index, from {@code from} on, whose slot has one of some flags in the table now, or a reading that was taken within
     * some time of a moment. It is {@code to} if there is none.
     */
    public int nextFlaggedOrRead(int[] slots, int from, int to, int flags, long aroundMillis, long withinMillis) {
        int i = from;
        while (i < to
                && (columns.word(slots[i], Columns.STATE) & flags) == 0
                && Math.abs(aroundMillis - columns.word(slots[i], Columns.TAKEN_AT)) > withinMillis) {
            i++;
        }
        return i;
    }

    /**
     * Appends a row for each of some sensors of the tile, with all that does not depend on the query: the id, the place and the
     * reading. It gives the first one's index. The caller sets the rest, as after {@link Rows#addIds}.
     */
    public int addTo(Rows rows, int from, int to) {
        int[] slots = tile.slots;
        int[] idStarts = tile.idStarts;
        int[] idEnds = tile.idEnds;
        for (int sensor = from; sensor < to; sensor++) {
            idStarts[sensor] = ids.start(slots[sensor]);
            idEnds[sensor] = ids.start(slots[sensor] + 1);
        }
        int firstRow = rows.addIds(ids.text(), idStarts, idEnds, from, to);
        for (int sensor = from; sensor < to; sensor++) {
            int row = firstRow + sensor - from;
            rows.setPlace(
                    row,
                    Double.longBitsToDouble(word(sensor, Columns.LAT)),
                    Double.longBitsToDouble(word(sensor, Columns.LON)),
                    Double.NaN);
            rows.setReading(row, value(sensor), word(sensor, Columns.SEQ), takenAtMillis(sensor));
            rows.setVerifiedUntilNanos(row, 0);
        }
        return firstRow;
    }

    private long word(int sensor, int field) {
        return lines[sensor * Columns.STRIDE + field];
    }
}
