package org.harbinger.field.world;

import java.util.Arrays;

/**
 * What a poll saw of one sensor: one row for each poll whose outcome differed from the last. A value holds until the
 * next row or {@link #endMillis()}, and NaN starts a gap. A buffer for one thread, refilled by {@link Truth#history}.
 */
public final class PolledHistory {
    /** The shortest whole-second period that keeps within 30 contacts an hour. */
    public static final long POLL_PERIOD_MILLIS = 121_000;

    private long[] timesMillis = new long[256];
    private double[] values = new double[256];
    private int rows;
    private long endMillis;

    /** Zero for a sensor that never answered. Otherwise the first row holds a value. */
    public int rows() {
        return rows;
    }

    public long timeMillis(int row) {
        return timesMillis[row];
    }

    public double value(int row) {
        return values[row];
    }

    /** The time of the last poll. */
    public long endMillis() {
        return endMillis;
    }

    void reset(long lastPollMillis) {
        rows = 0;
        endMillis = lastPollMillis;
    }

    /** A poll sees only the last of the changes since the one before, so a row at the same time is replaced. */
    void see(long pollMillis, double value) {
        if (rows > 0 && timesMillis[rows - 1] == pollMillis) {
            rows--;
        }
        if (Double.compare(value, rows == 0 ? Double.NaN : values[rows - 1]) == 0) {
            return;
        }
        if (rows == values.length) {
            timesMillis = Arrays.copyOf(timesMillis, 2 * rows);
            values = Arrays.copyOf(values, 2 * rows);
        }
        timesMillis[rows] = pollMillis;
        values[rows++] = value;
    }
}
