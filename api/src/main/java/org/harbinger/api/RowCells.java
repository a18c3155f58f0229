package org.harbinger.api;

/**
 * How the numbers of {@link Rows} lie in {@linkplain Rows#cells one array}, with a cache line for each row.
 *
 * <p>The loops that fill and encode thousands of rows hold that array in a local variable and use these methods. Through the accessors
 * of {@code Rows}, the compiled code would load the array again for every number, each time with the collector's barrier.
 */
public final class RowCells {
    public static final int STRIDE = 8;

    /** Where the id starts in {@link Rows#idText}, and above that where it ends. */
    private static final int ID = 0;

    /** The probability, and above that the age. */
    private static final int FORECAST = 1;

    private static final int DISTANCE = 2;

    // A server keeps these words of each sensor at the same places in its own line.
    public static final int LAT = 3;
    public static final int LON = 4;
    public static final int VALUE = 5;
    public static final int SEQ = 6;
    public static final int TAKEN_AT = 7;

    private RowCells() {}

    public static void setId(long[] cells, int row, int start, int end) {
        cells[row * STRIDE + ID] = pair(start, end);
    }

    public static void setForecast(long[] cells, int row, float probability, int ageSeconds) {
        cells[row * STRIDE + FORECAST] = pair(Float.floatToRawIntBits(probability), ageSeconds);
    }

    public static void setDistanceMeters(long[] cells, int row, double meters) {
        cells[row * STRIDE + DISTANCE] = Double.doubleToRawLongBits(meters);
    }

    static void setPlace(long[] cells, int row, double lat, double lon) {
        cells[row * STRIDE + LAT] = Double.doubleToRawLongBits(lat);
        cells[row * STRIDE + LON] = Double.doubleToRawLongBits(lon);
    }

    static void setReading(long[] cells, int row, double value, long seq, long takenAtMillis) {
        cells[row * STRIDE + VALUE] = Double.doubleToRawLongBits(value);
        cells[row * STRIDE + SEQ] = seq;
        cells[row * STRIDE + TAKEN_AT] = takenAtMillis;
    }

    private static long pair(int low, int high) {
        return Integer.toUnsignedLong(low) | (long) high << Integer.SIZE;
    }

    public static int idStart(long[] cells, int row) {
        return (int) cells[row * STRIDE + ID];
    }

    public static int idEnd(long[] cells, int row) {
        return (int) (cells[row * STRIDE + ID] >> Integer.SIZE);
    }

    public static float probability(long[] cells, int row) {
        return Float.intBitsToFloat((int) cells[row * STRIDE + FORECAST]);
    }

    public static int ageSeconds(long[] cells, int row) {
        return (int) (cells[row * STRIDE + FORECAST] >> Integer.SIZE);
    }

    public static double lat(long[] cells, int row) {
        return Double.longBitsToDouble(cells[row * STRIDE + LAT]);
    }

    public static double lon(long[] cells, int row) {
        return Double.longBitsToDouble(cells[row * STRIDE + LON]);
    }

    public static double distanceMeters(long[] cells, int row) {
        return Double.longBitsToDouble(cells[row * STRIDE + DISTANCE]);
    }

    public static double value(long[] cells, int row) {
        return Double.longBitsToDouble(cells[row * STRIDE + VALUE]);
    }

    public static long seq(long[] cells, int row) {
        return cells[row * STRIDE + SEQ];
    }

    public static long takenAtMillis(long[] cells, int row) {
        return cells[row * STRIDE + TAKEN_AT];
    }
}
