package org.harbinger.core.table;

import org.harbinger.api.Label;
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

    private static final ThreadLocal<long[]> LINES = ThreadLocal.withInitial(() -> new long[TILE * Columns.STRIDE]);

    private final Columns columns;
    private final IdColumn.Packed ids;
    private final long[] lines = LINES.get();

    RowReader(Columns columns, IdColumn ids) {
        this.columns = columns;
        this.ids = ids.published();
    }

    /** Makes these slots the tile, numbered from 0. One that is frozen or removed shows no reading. */
    public void read(int[] slots, int from, int to) {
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

    /** Appends a row with the id, the place and the reading, and gives its index. */
    public int addTo(
            Rows rows, int sensor, int slot, Label label, float probability, int ageSeconds, double distanceMeters) {
        int row = rows.addId(ids.text(), ids.start(slot), ids.start(slot + 1), label);
        rows.setForecast(row, probability, ageSeconds);
        rows.setPlace(
                row,
                Double.longBitsToDouble(word(sensor, Columns.LAT)),
                Double.longBitsToDouble(word(sensor, Columns.LON)),
                distanceMeters);
        rows.setReading(row, value(sensor), word(sensor, Columns.SEQ), takenAtMillis(sensor));
        rows.setVerifiedUntilNanos(row, 0);
        return row;
    }

    private long word(int sensor, int field) {
        return lines[sensor * Columns.STRIDE + field];
    }
}
