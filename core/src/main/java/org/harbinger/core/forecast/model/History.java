package org.harbinger.core.forecast.model;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;

/**
 * One sensor's past readings, as rows in time order. A NaN starts a gap. Repeats may be left out: a row was seen again
 * every {@code periodMillis} until the next row. Nothing is assumed about the moments between two samples.
 *
 * <p>The arrays are kept, not copied, and must not change afterwards.
 */
public final class History {
    /** Returned when there is no such sample. */
    static final long NONE = Long.MAX_VALUE;

    private static final long NEVER_REPEATED = Long.MAX_VALUE / 4;

    private final long[] timesMillis;
    private final double[] values;
    private final long periodMillis;
    private final long endMillis;

    /** The last row is repeated up to {@code endMillis}. */
    public History(long[] timesMillis, double[] values, long periodMillis, long endMillis) {
        Refusal.require(timesMillis.length == values.length, "history", "needs one time for each value");
        Refusal.require(periodMillis > 0, "history", "needs a positive sampling period");
        for (int row = 0; row < values.length; row++) {
            Refusal.require(row == 0 || timesMillis[row - 1] < timesMillis[row], "history", "needs rising times");
            Refusal.require(timesMillis[row] >= 0, "history", "has a time before 1970");
            Refusal.require(!Double.isInfinite(values[row]), "history", "has an infinite value");
        }
        Refusal.require(
                values.length == 0 || timesMillis[values.length - 1] <= endMillis,
                "history",
                "has a row after its end");
        this.timesMillis = timesMillis;
        this.values = values;
        this.periodMillis = periodMillis;
        this.endMillis = endMillis;
    }

    /** A history in which each row is one reading, at any spacing. */
    public static History ofSamples(long[] timesMillis, double[] values) {
        long endMillis = timesMillis.length == 0 ? 0 : timesMillis[timesMillis.length - 1];
        return new History(timesMillis, values, NEVER_REPEATED, endMillis);
    }

    int rows() {
        return values.length;
    }

    long timeMillis(int row) {
        return timesMillis[row];
    }

    double value(int row) {
        return values[row];
    }

    /** What a poll would have seen, up to the last reading, if each row's value held until the next row. */
    History held(long pollMillis) {
        int last = values.length - 1;
        while (last >= 0 && Double.isNaN(values[last])) {
            last--;
        }
        long lastPollMillis = last < 0 ? endMillis : timesMillis[last];
        long[] seenMillis = new long[values.length];
        double[] seen = new double[values.length];
        int rows = 0;
        for (int row = 0; row <= last; row++) {
            long atMillis = lastPollMillis - (lastPollMillis - timesMillis[row]) / pollMillis * pollMillis;
            rows -= rows > 0 && seenMillis[rows - 1] == atMillis ? 1 : 0;
            seenMillis[rows] = atMillis;
            seen[rows++] = values[row];
        }
        return new History(Arrays.copyOf(seenMillis, rows), Arrays.copyOf(seen, rows), pollMillis, lastPollMillis);
    }

    /** These samples with one more for each change, at a random moment since the sample before. */
    History withGuessedChanges() {
        SplittableRandom random = new SplittableRandom(Arrays.hashCode(values));
        long[] moreMillis = new long[2 * values.length];
        double[] more = new double[2 * values.length];
        int rows = 0;
        for (int row = 0; row < values.length; row++) {
            if (row > 0 && Math.abs(values[row] - values[row - 1]) > 0 && timesMillis[row - 1] + 1 < timesMillis[row]) {
                moreMillis[rows] = random.nextLong(timesMillis[row - 1] + 1, timesMillis[row]);
                more[rows++] = values[row];
            }
            moreMillis[rows] = timesMillis[row];
            more[rows++] = values[row];
        }
        return ofSamples(Arrays.copyOf(moreMillis, rows), Arrays.copyOf(more, rows));
    }

    /** When the samples began to have the value of the last one, gaps aside. There must be a sample. */
    long lastChangeMillis() {
        int first = -1;
        for (int row = values.length - 1; row >= 0; row--) {
            if (first >= 0 && !Double.isNaN(values[row]) && values[row] != values[first]) {
                break;
            }
            first = Double.isNaN(values[row]) ? first : row;
        }
        return timesMillis[first];
    }

    long startMillis() {
        return timesMillis.length == 0 ? endMillis : timesMillis[0];
    }

    long endMillis() {
        return endMillis;
    }

    /** This history with a gap in place of each value that the kind cannot read. */
    History validFor(Kind kind) {
        double[] valid = null;
        for (int row = 0; row < values.length; row++) {
            if (!Double.isNaN(values[row]) && !kind.accepts(values[row])) {
                valid = valid == null ? values.clone() : valid;
                valid[row] = Double.NaN;
            }
        }
        return valid == null ? this : new History(timesMillis, valid, periodMillis, endMillis);
    }

    /** The time of the last sample, or {@link #NONE}. */
    long lastSampleMillis() {
        for (int row = values.length - 1; row >= 0; row--) {
            if (!Double.isNaN(values[row])) {
                return rowEndMillis(row) - (rowEndMillis(row) - timesMillis[row]) % periodMillis;
            }
        }
        return NONE;
    }

    private long rowEndMillis(int row) {
        return row + 1 < timesMillis.length ? timesMillis[row + 1] - 1 : endMillis;
    }

    Cursor cursor(long fromMillis) {
        int found = Arrays.binarySearch(timesMillis, fromMillis);
        return new Cursor(Math.max(0, found >= 0 ? found : -found - 2));
    }

    /** Moves forward through the samples. */
    final class Cursor {
        private int row;

        private Cursor(int row) {
            this.row = row;
        }

        Cursor copy() {
            return new Cursor(row);
        }

        /** Moves to the first sample at or after a time, and returns its time or {@link #NONE}. */
        long seek(long timeMillis) {
            for (; row < values.length; row++) {
                long rowEnd = rowEndMillis(row);
                if (timeMillis <= rowEnd && !Double.isNaN(values[row])) {
                    long periods = Math.ceilDiv(Math.max(0, timeMillis - timesMillis[row]), periodMillis);
                    long sample = timesMillis[row] + periods * periodMillis;
                    if (sample <= rowEnd) {
                        return sample;
                    }
                }
            }
            return NONE;
        }

        /** As {@link #seek}, but stops on each side of a change. The cursor stands at {@code nowMillis}. */
        long seekOrChange(long nowMillis, long timeMillis) {
            long rowEnd = rowEndMillis(row);
            if (timeMillis <= rowEnd - periodMillis) {
                return seek(timeMillis);
            }
            return seek(Math.max(nowMillis + 1, rowEnd - periodMillis + 1));
        }

        double value() {
            return values[row];
        }
    }
}
