package org.harbinger.core.table;

import org.harbinger.api.RowTile;

/**
 * A copy of the lines of one tile's sensors, which are numbered from 0. Each is as of one moment, and one that is frozen or removed
 * shows no reading. A set of them is an int, with a bit for each.
 */
public final class RowReader {
    private final IdColumn.Packed ids;
    private final int firstSlot;
    private final int size;
    private final long[] lines;

    RowReader(Columns columns, IdColumn ids, int firstSlot, int size) {
        this.ids = ids.published();
        this.firstSlot = firstSlot;
        this.size = size;
        this.lines = columns.copyLines(firstSlot, size);
    }

    /** The sensors that have any of {@code flags}. */
    public int having(int flags) {
        int sensors = 0;
        for (int sensor = 0; sensor < size; sensor++) {
            sensors |= (word(sensor, Columns.STATE) & flags) != 0 ? 1 << sensor : 0;
        }
        return sensors;
    }

    public int removed() {
        return having(SensorTable.REMOVED);
    }

    /** The sensors that left so many contacts in a row unanswered. */
    public int missedAtLeast(int contacts) {
        int sensors = 0;
        for (int sensor = 0; sensor < size; sensor++) {
            sensors |= (word(sensor, Columns.STATE) & SensorTable.MISSES_MASK) >= contacts ? 1 << sensor : 0;
        }
        return sensors;
    }

    public long sentTickMillis(int sensor) {
        return word(sensor, Columns.SENT_TICK);
    }

    public long fullAtMillis(int sensor) {
        return word(sensor, Columns.FULL_AT);
    }

    /** Their ids, places and readings, as a tile that answers may share. See {@link RowTile#toShare}. */
    public RowTile toTile(Runnable onText) {
        RowTile tile = RowTile.toShare(size, ids.start(firstSlot + size) - ids.start(firstSlot), onText);
        for (int sensor = 0; sensor < size; sensor++) {
            tile.add(ids.text(), ids.start(firstSlot + sensor), ids.start(firstSlot + sensor + 1));
            tile.setPlace(sensor, number(sensor, Columns.LAT), number(sensor, Columns.LON));
            tile.setReading(
                    sensor, number(sensor, Columns.VALUE), word(sensor, Columns.SEQ), word(sensor, Columns.TAKEN_AT));
        }
        return tile;
    }

    private double number(int sensor, int field) {
        return Double.longBitsToDouble(word(sensor, field));
    }

    private long word(int sensor, int field) {
        return lines[sensor * Columns.STRIDE + field];
    }
}
