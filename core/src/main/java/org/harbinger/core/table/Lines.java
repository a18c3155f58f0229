package org.harbinger.core.table;

import org.harbinger.api.RowCells;

/**
 * How all that a query needs of a sensor, but for its id and its chances, lies in 64 bytes of {@linkplain SensorTable#lines one array}. A
 * table is kept in the order of place, so an area's lines are mostly consecutive.
 *
 * <p>A line has no lock. What a reader took from it is of one moment only if {@link TileVersions} afterwards shows no write to it.
 */
public final class Lines {
    /** The {@link #evidenceMillis} of a sensor that has none. */
    public static final long NO_EVIDENCE = Long.MIN_VALUE;

    /** Misses, flags and budget, and above those {@link #fullByMillis} in its steps. */
    static final int STATE = 0;

    static final int SENT_TICK = 1;

    /** The time with its top bit flipped, so that the zero of a new line is no evidence. */
    static final int EVIDENCE = 2;

    static final int LAT = RowCells.LAT;
    static final int LON = RowCells.LON;
    static final int VALUE = RowCells.VALUE;
    static final int SEQ = RowCells.SEQ;
    static final int TAKEN_AT = RowCells.TAKEN_AT;
    static final int STRIDE = RowCells.STRIDE;

    /** About a second. */
    private static final int FULL_STEP_BITS = 10;

    private Lines() {}

    /** Its misses, and its flags such as {@link SensorTable#FROZEN}. */
    public static int state(long[] lines, int slot) {
        return (int) lines[slot * STRIDE + STATE];
    }

    /** How many contacts in a row went unanswered, given a {@link #state}. */
    public static int misses(int state) {
        return state & SensorTable.MISSES_MASK;
    }

    /**
     * A time no earlier than {@link SensorTable#fullAtMillis}, and nearly always within a second of it. Where it allows a read, the ledger's
     * own column need not be fetched.
     */
    public static long fullByMillis(long[] lines, int slot) {
        long steps = lines[slot * STRIDE + STATE] >> Integer.SIZE;
        return steps == Integer.MAX_VALUE ? Long.MAX_VALUE / 2 : steps << FULL_STEP_BITS;
    }

    /** A {@link #STATE} word with another ledger. */
    static long withFullAt(long word, long fullAtMillis) {
        long steps = Math.clamp((fullAtMillis >> FULL_STEP_BITS) + 1, 0, Integer.MAX_VALUE);
        return steps << Integer.SIZE | Integer.toUnsignedLong((int) word);
    }

    public static long sentTickMillis(long[] lines, int slot) {
        return lines[slot * STRIDE + SENT_TICK];
    }

    /** When the newest value in its model was taken, or {@link #NO_EVIDENCE}. */
    public static long evidenceMillis(long[] lines, int slot) {
        return lines[slot * STRIDE + EVIDENCE] ^ NO_EVIDENCE;
    }

    public static double value(long[] lines, int slot) {
        return Double.longBitsToDouble(lines[slot * STRIDE + VALUE]);
    }

    public static long seq(long[] lines, int slot) {
        return lines[slot * STRIDE + SEQ];
    }

    public static long takenAtMillis(long[] lines, int slot) {
        return lines[slot * STRIDE + TAKEN_AT];
    }

    /** Copies a sensor's place and reading to a row of {@link RowCells}. */
    public static void copy(long[] lines, int slot, long[] cells, int row) {
        int from = slot * STRIDE;
        int to = row * STRIDE;
        cells[to + TAKEN_AT] = lines[from + TAKEN_AT];
        cells[to + LAT] = lines[from + LAT];
        cells[to + LON] = lines[from + LON];
        cells[to + VALUE] = lines[from + VALUE];
        cells[to + SEQ] = lines[from + SEQ];
    }
}
