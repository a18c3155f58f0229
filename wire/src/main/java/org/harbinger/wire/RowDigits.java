package org.harbinger.wire;

import org.harbinger.api.Field;
import org.harbinger.api.Probabilities;
import org.harbinger.api.RowCells;

/**
 * The decimal digits of the numbers in a batch of rows. Each number becomes one <em>word</em> of eight digits, one in each byte and the
 * first lowest, with a zero where a point or a colon will go. Not thread-safe.
 *
 * <p>All the words of a batch are converted together, in loops that the compiler turns into vector instructions. That takes a
 * seventh of the time that converting them one by one does.
 */
final class RowDigits {
    /** The words of so many rows stay in the processor's nearest cache. */
    static final int MOST_ROWS = 64;

    /** The word of a number that does not fit its form. It has a ten for its first digit. */
    static final long TOO_WIDE = 10;

    // A row's words, and their forms.
    static final int PROBABILITY = 0; // 0.0000
    static final int AGE = 1;
    static final int LAT = 2; // The places after the first
    static final int LON = 3;
    static final int DISTANCE = 4; // 00000.00
    static final int VALUE = 5; // 000.0000
    static final int SEQ = 6;
    static final int CLOCK = 7; // 00:00:00
    static final int MILLIS = 8; // .000
    static final int WORDS = 9;

    static final int PLACE_BITS = Field.LAT.bit() | Field.LON.bit();

    private static final long LIMIT = 100_000_000;

    final long[] words = new long[MOST_ROWS * WORDS];

    // What the rows of a batch are taken to have in common. Most are neighbours, and were read today.
    final Degrees lats = new Degrees();
    final Degrees lons = new Degrees();
    JsonText.Day day = JsonText.Day.holding(0);

    /** Replaces the batch with so many of the rows that {@code order} names, from an index on. Only the fields named get words. */
    void convert(long[] cells, int[] order, int from, int count, int fieldBits) {
        int middle = order[from + count / 2];
        lats.centreOn(RowCells.lat(cells, middle));
        lons.centreOn(RowCells.lon(cells, middle));
        if (RowCells.seq(cells, middle) != 0) {
            day = JsonText.Day.holding(RowCells.takenAtMillis(cells, middle));
        }
        scaleForecasts(cells, order, from, count);
        if ((fieldBits & PLACE_BITS) != 0) {
            scalePlaces(cells, order, from, count);
        }
        if ((fieldBits & Field.READING.bit()) != 0) {
            scaleReadings(cells, order, from, count);
        }
        splitIntoDigits(words, count * WORDS);
    }

    // Each of these sets some words to the integers that have their digits. Short loops keep all their values in
    // registers.

    private void scaleForecasts(long[] cells, int[] order, int from, int count) {
        long[] out = words;
        for (int n = 0; n < count; n++) {
            int row = order[from + n];
            float probability = RowCells.probability(cells, row);
            double meters = RowCells.distanceMeters(cells, row);
            long centimeters = (int) (meters * 100);
            out[n * WORDS + PROBABILITY] =
                    probability >= 0 && probability < 1 ? 100L * Probabilities.tenThousandths(probability) : LIMIT;
            out[n * WORDS + AGE] = limited(RowCells.ageSeconds(cells, row));
            out[n * WORDS + DISTANCE] =
                    meters >= 0 && meters < 99_999 ? centimeters + 900 * over(centimeters, 100) : LIMIT;
        }
    }

    private void scalePlaces(long[] cells, int[] order, int from, int count) {
        long[] out = words;
        for (int n = 0; n < count; n++) {
            int row = order[from + n];
            out[n * WORDS + LAT] = limited(lats.rest(RowCells.lat(cells, row)));
            out[n * WORDS + LON] = limited(lons.rest(RowCells.lon(cells, row)));
        }
    }

    private void scaleReadings(long[] cells, int[] order, int from, int count) {
        long[] out = words;
        long dayStartMillis = day.startMillis();
        for (int n = 0; n < count; n++) {
            int row = order[from + n];
            long seq = RowCells.seq(cells, row);
            out[n * WORDS + SEQ] = limited(seq);
            if (seq == 0) {
                continue;
            }
            double value = RowCells.value(cells, row);
            double scaled = Math.rint(value * 1e4);
            boolean fits = scaled >= 0 && scaled < 1e7 && scaled / 1e4 == value; // See JsonText.exact.
            out[n * WORDS + VALUE] = fits ? (int) scaled + 90_000 * over((int) scaled, 10_000) : LIMIT;

            long millis = RowCells.takenAtMillis(cells, row) - dayStartMillis;
            long seconds = over(millis, 1000);
            long minutes = over(seconds, 60);
            long clock = seconds + 940 * minutes + 940_000 * over(minutes, 60);
            out[n * WORDS + CLOCK] = millis >= 0 && millis < JsonText.MILLIS_PER_DAY ? clock : LIMIT;
            out[n * WORDS + MILLIS] = (millis - 1000 * seconds) * 10_000;
        }
    }

    private static long limited(long number) {
        return number >= 0 && number < LIMIT ? number : LIMIT;
    }

    /** Divides a number from 0 up to {@link #LIMIT} by a constant from 60 to 10,000, in one multiplication. */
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
