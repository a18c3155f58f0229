package org.harbinger.api;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the memory of a thread's last few answers for its next ones. Rows would otherwise be half of all that a busy
 * server allocates, and memory that was just used is still in the processor's cache. Nobody has to give rows back.
 */
public final class SpareRows {
    private static final int MOST_SPARES = 16;
    private static final int FEWEST_ROWS = 32;

    /** In one spare. The longest page fits. */
    private static final int MOST_ROWS = 16_384;
    /** In all of a thread's spares, which is about 3.5 MB. With less, each long page would push out all the others. */
    private static final int MOST_ROWS_IN_ALL = 40_960;
    /** A query may hold its rows while it waits for sensors, so they must not be far too large. */
    private static final int MOST_TIMES_TOO_LARGE = 4;

    /** The oldest first. */
    private static final ThreadLocal<List<Rows>> SPARES = ThreadLocal.withInitial(ArrayList::new);

    private SpareRows() {}

    /** Empty rows with room for so many. */
    public static Rows take(int expectedSize) {
        if (expectedSize >= FEWEST_ROWS) {
            List<Rows> spares = SPARES.get();
            for (int i = spares.size() - 1; i >= 0; i--) {
                int capacity = spares.get(i).capacity();
                if (capacity >= expectedSize && capacity / MOST_TIMES_TOO_LARGE <= expectedSize) {
                    return spares.remove(i);
                }
            }
        }
        return new Rows(
                expectedSize < FEWEST_ROWS || expectedSize > MOST_ROWS / 2 ? expectedSize : roundedUp(expectedSize));
    }

    /** To one of two sizes in each doubling, so that a few spares fit answers of every size. */
    private static int roundedUp(int rows) {
        int step = Integer.highestOneBit(rows) / 2;
        return (rows + step - 1) / step * step;
    }

    /** Takes rows that nobody will use again. Whoever does gets an exception, never another answer's rows. */
    public static void giveBack(Rows rows) {
        if (rows.capacity() >= FEWEST_ROWS && rows.capacity() <= MOST_ROWS) {
            List<Rows> spares = SPARES.get();
            spares.add(rows.recycle());
            int kept = 0;
            for (Rows spare : spares) {
                kept += spare.capacity();
            }
            while (spares.size() > MOST_SPARES || kept > MOST_ROWS_IN_ALL) {
                kept -= spares.remove(0).capacity();
            }
        }
    }
}
