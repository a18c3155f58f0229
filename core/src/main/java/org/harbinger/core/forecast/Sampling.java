package org.harbinger.core.forecast;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Works out how one kind's history was recorded, from the rows alone. Rows may be samples, taken whatever the value
 * did, or a log with a row for each change and perhaps a heartbeat. A log taken for samples teaches that every reading
 * differs from the last, and so inverts the forecast.
 *
 * <p>The rows that come early tell the two apart. Among samples those are the likeliest to repeat a value, and do so
 * about as often as they move by the least amount. In a log they never repeat. A sensor with few rows goes with its kind.
 */
public final class Sampling {
    /** A log's value is taken to have been seen again this often. */
    private static final long HELD_PERIOD_MILLIS = 60_000;

    private static final int ENOUGH_ROWS = 20;

    /** Of the rows that came early: how many there were, how many repeated a value, and how many moved by the least. */
    private record Early(long rows, long repeats, long leastSteps) {
        Early plus(Early other) {
            return new Early(rows + other.rows, repeats + other.repeats, leastSteps + other.leastSteps);
        }

        boolean showsLog() {
            return 10 * leastSteps > rows && 10 * repeats < leastSteps;
        }
    }

    private Early all = new Early(0, 0, 0);

    /** Takes in one sensor's rows, from {@link History#ofSamples}. Every sensor is noted before any is interpreted. */
    public void note(History rows) {
        all = all.plus(earlyOf(rows));
    }

    /** Whether the kind's rows as a whole are a log of changes. */
    public boolean isLog() {
        return all.rows >= ENOUGH_ROWS && all.showsLog();
    }

    /**
     * Samples as they are. A log's values hold until the next row, but the last does not: a sensor that has died writes
     * no more rows than one that has not changed. Any thread.
     */
    public History interpret(History rows) {
        Early own = earlyOf(rows);
        boolean log = own.rows >= ENOUGH_ROWS ? own.showsLog() : isLog();
        return log ? rows.held(HELD_PERIOD_MILLIS) : rows;
    }

    private static Early earlyOf(History history) {
        int pairs = 0;
        long[] gapsMillis = new long[history.rows()];
        double[] steps = new double[history.rows()];
        for (int row = 1; row < history.rows(); row++) {
            steps[pairs] = Math.abs(history.value(row) - history.value(row - 1));
            gapsMillis[pairs] = history.timeMillis(row) - history.timeMillis(row - 1);
            pairs += Double.isNaN(steps[pairs]) ? 0 : 1;
        }
        long[] sorted = Arrays.stream(gapsMillis, 0, pairs).sorted().toArray();
        long usualMillis = pairs == 0 ? 0 : sorted[pairs * 9 / 10];
        double least =
                Arrays.stream(steps, 0, pairs).filter(step -> step > 0).min().orElse(0);
        long rows = 0;
        long repeats = 0;
        long leastSteps = 0;
        for (int pair = 0; pair < pairs; pair++) {
            if (2 * gapsMillis[pair] < usualMillis) {
                rows++;
                repeats += steps[pair] == 0 ? 1 : 0;
                leastSteps += steps[pair] > 0 && steps[pair] < 1.5 * least ? 1 : 0;
            }
        }
        // One step is the least whatever the rows are, so it shows nothing.
        boolean leastCameEarly =
                IntStream.range(0, pairs).anyMatch(pair -> steps[pair] == least && 2 * gapsMillis[pair] < usualMillis);
        return new Early(rows, repeats, leastSteps - (least > 0 && leastCameEarly ? 1 : 0));
    }
}
