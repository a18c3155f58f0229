package org.harbinger.core.table;

import org.harbinger.api.RowCells;
import org.harbinger.api.Rows;

/**
 * A copy of what a table holds of a batch of sensors, which are numbered from 0. Each is as of one moment, and one that is frozen or
 * removed shows no reading. A batch is small enough to stay in the processor's nearest cache. Not thread-safe.
 *
 * <p>A table is kept in cell order, so an area's sensors are mostly <em>runs</em> of consecutive slots, and each run is copied at once.
 */
public final class RowReader {
    public static final int MOST_SENSORS = 256;

    private static final int HIDES_READING = SensorTable.FROZEN | SensorTable.REMOVED;

    private final long[] lines = new long[MOST_SENSORS * Columns.STRIDE];
    private final int[] slots = new int[MOST_SENSORS];

    /** Replaces the batch with some published slots. */
    public void read(SensorTable table, int[] wanted, int from, int to) {
        int size = to - from;
        System.arraycopy(wanted, from, slots, 0, size);
        long writes = table.tileVersions().writes();
        long[] all = table.columns().hot();
        for (int start = 0, end; start < size; start = end) {
            end = endOfRun(start, size);
            System.arraycopy(
                    all, slots[start] * Columns.STRIDE, lines, start * Columns.STRIDE, (end - start) * Columns.STRIDE);
        }
        if (table.tileVersions().anyWrittenSince(writes)) {
            // Some line may be torn.
            for (int sensor = 0; sensor < size; sensor++) {
                table.columns().copyLine(slots[sensor], lines, sensor);
            }
        }
        if (table.mayHave(HIDES_READING)) {
            hideReadings(size);
        }
    }

    private int endOfRun(int start, int limit) {
        int[] all = slots;
        int offset = all[start] - start;
        int end = start + 1;
        while (end < limit && all[end] - end == offset) {
            end++;
        }
        return end;
    }

    private void hideReadings(int size) {
        for (int sensor = 0; sensor < size; sensor++) {
            if (has(sensor, HIDES_READING)) {
                int at = sensor * Columns.STRIDE;
                lines[at + Columns.VALUE] = 0;
                lines[at + Columns.SEQ] = 0;
                lines[at + Columns.TAKEN_AT] = 0;
                lines[at + Columns.SENT_TICK] = 0;
            }
        }
    }

    /** Whether a sensor has any of {@code flags}. */
    public boolean has(int sensor, int flags) {
        return (word(sensor, Columns.STATE) & flags) != 0;
    }

    /** How many contacts in a row went unanswered. */
    public int misses(int sensor) {
        return (int) word(sensor, Columns.STATE) & SensorTable.MISSES_MASK;
    }

    public double value(int sensor) {
        return Double.longBitsToDouble(word(sensor, Columns.VALUE));
    }

    public long seq(int sensor) {
        return word(sensor, Columns.SEQ);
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

    /**
     * Appends a row for each of some sensors, with its id, place, reading and label. The caller must set its forecast and distance.
     *
     * @param table the one that was read
     * @param labels as for {@link Rows#addLines}, by sensor
     */
    public void addTo(Rows rows, SensorTable table, byte[] labels, int from, int to) {
        int rowOfSensorZero = rows.size() - from;
        rows.addLines(lines, labels, from, to);
        IdColumn.Packed ids = table.publishedIds();
        for (int start = from, end; start < to; start = end) {
            end = endOfRun(start, to);
            addIds(ids, slots[start], end - start, rows, rowOfSensorZero + start);
        }
    }

    private static void addIds(IdColumn.Packed ids, int firstSlot, int count, Rows rows, int firstRow) {
        int start = ids.start(firstSlot);
        int shift = rows.addIdText(ids.text(), start, ids.start(firstSlot + count)) - start;
        long[] cells = rows.cells();
        for (int i = 0; i < count; i++) {
            int end = ids.start(firstSlot + i + 1);
            RowCells.setId(cells, firstRow + i, shift + start, shift + end);
            start = end;
        }
    }

    private long word(int sensor, int field) {
        return lines[sensor * Columns.STRIDE + field];
    }
}
