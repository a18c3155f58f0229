package org.harbinger.wire;

import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Probabilities;
import org.harbinger.api.RowCells;
import org.harbinger.api.Rows;

/**
 * The decimal digits of the numbers in a batch of candidates. Each number becomes one <em>word</em> of eight digits, one in each byte and the
 * first lowest, with a zero where a point or a colon will go. A set of the batch's rows is a long. Not thread-safe.
 *
 * <p>All the words of a batch are converted together, in loops that the compiler turns into vector instructions. That takes a
 * seventh of the time that converting them one by one does. A number that does not fit its form gets a word that means nothing.
 */
final class RowDigits {
    static final int MOST_ROWS = Long.SIZE;

    // A row's words, and their forms.
    static final int PROBABILITY = 0; // 0.0000
    static final int AGE = 1;
    static final int LAT = 2; // The places after the first
    static final int LON = 3;
    static final int DISTANCE = 4; // 00000.00
    static final int WORDS = 5;

    // A reading's words. They follow those of all the rows.
    static final int VALUE = 0; // 000.0000
    static final int SEQ = 1;
    static final int CLOCK = 2; // 00:00:00
    static final int MILLIS = 3; // .000
    static final int READING_WORDS = 4;

    /** From here on, {@link #words} has a {@link #head} for each row. */
    private static final int HEADS = MOST_ROWS * (WORDS + READING_WORDS);

    private static final long MOST = 99_999_999;
    private static final int LEAST_PROBABILITY_BITS = Float.floatToRawIntBits(1e-4f);
    private static final int MOST_PROBABILITY_BITS = Float.floatToRawIntBits(0.9999f);

    final long[] words = new long[HEADS + MOST_ROWS];

    /** Where each row's text starts, once it is written. */
    final int[] starts = new int[MOST_ROWS];

    // What the rows of a batch are taken to have in common. Most are neighbours, and were read today.
    final Degrees lats = new Degrees();
    final Degrees lons = new Degrees();
    JsonText.Day day = JsonText.Day.holding(0);
    boolean hasDistances;

    /** The rows that are verified, or have a number outside the reading that does not fit. */
    long unusual;

    /** The rows whose readings have words. */
    long readings;

    /** The rows whose readings do not fit. */
    long wideReadings;

    private int size;

    /** Replaces the batch with so many of the rows that {@code order} names, from an index on. */
    void convert(Rows rows, int[] order, int from, int count, int fieldBits) {
        long[] cells = rows.cells();
        int middle = order[from + count / 2];
        size = count;
        lats.centreOn(RowCells.lat(cells, middle));
        lons.centreOn(RowCells.lon(cells, middle));
        hasDistances = !Double.isNaN(RowCells.distanceMeters(cells, middle));
        unusual = scaleForecasts(rows, order, from, count) | scalePlaces(cells, order, from, count);
        readings &= (fieldBits & Field.READING.bit()) == 0 ? 0 : ~unusual;
        wideReadings = readings == 0 ? 0 : scaleReadings(cells, order, from);
        readings &= ~wideReadings;
        splitIntoDigits(words, wordCount());
    }

    int wordCount() {
        return size * WORDS + Long.bitCount(readings) * READING_WORDS;
    }

    /** Where the words start of the first reading from a row on. */
    int readingFrom(int n) {
        return size * WORDS + Long.bitCount(readings & ((1L << n) - 1)) * READING_WORDS;
    }

    /** A row's id and label, for the three methods that follow. */
    static long head(long[] words, int n) {
        return words[HEADS + n];
    }

    static int idStart(long head) {
        return (int) (head >>> Integer.SIZE);
    }

    static int idBytes(long head) {
        return (int) head >>> Byte.SIZE;
    }

    /** As {@link Rows#verdict}. */
    static int verdict(long head) {
        return (int) head & 0xFF;
    }

    // Each of these sets some words to the integers that have their digits, and gives the rows that do not fit. Short
    // loops keep all their values in registers.

    private long scaleForecasts(Rows rows, int[] order, int from, int count) {
        long[] cells = rows.cells();
        long[] out = words;
        long misfits = 0;
        long read = 0;
        for (int n = 0; n < count; n++) {
            int row = order[from + n];
            long seq = RowCells.seq(cells, row);
            int start = RowCells.idStart(cells, row);
            float probability = RowCells.probability(cells, row);
            int age = RowCells.ageSeconds(cells, row);
            int verdict = rows.verdict(row);
            out[HEADS + n] =
                    (long) start << Integer.SIZE | ((RowCells.idEnd(cells, row) - start) << Byte.SIZE | verdict);
            out[n * WORDS + PROBABILITY] = 100L * Probabilities.tenThousandths(probability);
            out[n * WORDS + AGE] = age;
            read |= (seq | -seq) >>> 63 << n;
            if (!isUsual(probability)
                    || age < 0
                    || age > MOST
                    || Rows.labelIn(verdict) == Label.VERIFIED_MATCH.ordinal()) {
                misfits |= 1L << n;
            }
        }
        readings = read;
        return misfits;
    }

    /** Whether it is shown as a fraction of four places. */
    static boolean isUsual(float probability) {
        int bits = Float.floatToRawIntBits(probability);
        return bits >= LEAST_PROBABILITY_BITS && bits <= MOST_PROBABILITY_BITS;
    }

    private long scalePlaces(long[] cells, int[] order, int from, int count) {
        long[] out = words;
        long misfits = 0;
        for (int n = 0; n < count; n++) {
            int row = order[from + n];
            long lon = lons.rest(RowCells.lon(cells, row));
            double meters = RowCells.distanceMeters(cells, row);
            long lat = lats.rest(RowCells.lat(cells, row));
            long centimeters = JsonText.nearest(Math.floor(meters * 100));
            out[n * WORDS + LAT] = lat;
            out[n * WORDS + LON] = lon;
            out[n * WORDS + DISTANCE] = centimeters + 900 * over(centimeters, 100);
            boolean distanceFits = hasDistances ? isUpTo(centimeters, MOST / 10) : Double.isNaN(meters);
            if (!(distanceFits && isUpTo(lat - 1, MOST - 1) && isUpTo(lon - 1, MOST - 1))) {
                misfits |= 1L << n;
            }
        }
        return misfits;
    }

    private long scaleReadings(long[] cells, int[] order, int from) {
        day = JsonText.Day.holding(RowCells.takenAtMillis(cells, order[from + Long.numberOfTrailingZeros(readings)]));
        long[] out = words;
        long dayStartMillis = day.startMillis();
        long misfits = 0;
        int at = size * WORDS;
        for (long left = readings; left != 0; left &= left - 1) {
            int row = order[from + Long.numberOfTrailingZeros(left)];
            long millis = RowCells.takenAtMillis(cells, row) - dayStartMillis;
            double value = RowCells.value(cells, row);
            long seq = RowCells.seq(cells, row);
            double rounded = Math.rint(value * 1e4);
            long scaled = JsonText.nearest(rounded);
            if (rounded / 1e4 != value // See JsonText.exact.
                    || !(isUpTo(scaled, MOST / 10)
                            && isUpTo(seq, MOST)
                            && isUpTo(millis, JsonText.MILLIS_PER_DAY - 1))) {
                misfits |= Long.lowestOneBit(left);
                continue;
            }
            long seconds = over(millis, 1000);
            long minutes = over(seconds, 60);
            out[at + MILLIS] = (millis - 1000 * seconds) * 10_000;
            out[at + VALUE] = scaled + 90_000 * over(scaled, 10_000);
            out[at + SEQ] = seq;
            out[at + CLOCK] = seconds + 940 * minutes + 940_000 * over(minutes, 60);
            at += READING_WORDS;
        }
        return misfits;
    }

    private static boolean isUpTo(long number, long most) {
        return Long.compareUnsigned(number, most) <= 0;
    }

    /** Divides a number from 0 up to {@link #MOST} by a constant from 60 to 10,000, in one multiplication. */
    private static long over(long number, int divisor) {
        return (number * ((1L << 41) / divisor + 1)) >>> 41;
    }

    /**
     * Splits each word into two numbers of four digits, those into pairs, and those into digits. The compiler vectorises only short
     * loops, and only multiplications that it cannot turn into shifts.
     */
    private static void splitIntoDigits(long[] words, int count) {
        for (int i = 0; i < count; i++) {
            words[i] = JsonText.splitEight(words[i]);
        }
        for (int i = 0; i < count; i++) {
            words[i] = JsonText.splitFours(words[i]);
        }
        for (int i = 0; i < count; i++) {
            words[i] = JsonText.splitPairs(words[i]);
        }
    }
}
