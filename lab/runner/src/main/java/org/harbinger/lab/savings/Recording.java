package org.harbinger.lab.savings;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.History;

/**
 * One sensor's recorded rows, and what it is taken to have read between them. A log's value holds until the next row. A sample's value is
 * taken to have begun at a random moment since the sample before, or a poller in step with the samples would never be wrong.
 */
public final class Recording {
    /** After so many of its usual gaps without a sample, a sensor is taken to be silent. */
    private static final int MOST_GAPS = 4;

    private final Sensor sensor;
    private final long[] timesMillis;
    private final double[] values;
    private final long[] beginsMillis;
    private final long usualGapMillis;
    private final long heldMillis;

    /** The times rise, and NaN starts a gap. The arrays are kept. */
    public Recording(Sensor sensor, long[] timesMillis, double[] values, boolean isLog) {
        this.sensor = sensor;
        this.timesMillis = timesMillis;
        this.values = values;
        long[] gapsMillis = IntStream.range(1, timesMillis.length)
                .mapToLong(row -> timesMillis[row] - timesMillis[row - 1])
                .sorted()
                .toArray();
        usualGapMillis = gapsMillis.length == 0 ? 0 : gapsMillis[gapsMillis.length / 2];
        heldMillis = isLog ? Long.MAX_VALUE : MOST_GAPS * usualGapMillis;
        beginsMillis = isLog ? timesMillis : timesMillis.clone();
        SplittableRandom random = new SplittableRandom(sensor.id().hashCode());
        for (int row = 1; !isLog && row < values.length; row++) {
            if (!Double.isNaN(values[row - 1] + values[row])) {
                beginsMillis[row] -= random.nextLong(Math.min(usualGapMillis, timesMillis[row] - timesMillis[row - 1]));
            }
        }
    }

    Sensor sensor() {
        return sensor;
    }

    long firstMillis() {
        return timesMillis[0];
    }

    long lastMillis() {
        return timesMillis[timesMillis.length - 1];
    }

    /** The median time between two rows, or 0 if it has only one. */
    long usualGapMillis() {
        return usualGapMillis;
    }

    /** The rows that were recorded by a time. */
    History until(long millis) {
        int rows = 1 + rowAt(timesMillis, millis);
        return History.ofSamples(Arrays.copyOf(timesMillis, rows), Arrays.copyOf(values, rows));
    }

    /** NaN while it is silent. */
    double value(long millis) {
        int row = rowAt(beginsMillis, millis);
        return row < 0 || millis - timesMillis[row] > heldMillis ? Double.NaN : values[row];
    }

    /** The same, but through a silence it is the value before that. NaN only if there is none. */
    double lastValue(long millis) {
        int row = rowAt(beginsMillis, millis);
        while (row >= 0 && Double.isNaN(values[row])) {
            row--;
        }
        return row < 0 ? Double.NaN : values[row];
    }

    private static int rowAt(long[] rising, long millis) {
        int found = Arrays.binarySearch(rising, millis);
        return found >= 0 ? found : -found - 2;
    }
}
