package org.harbinger.api;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the memory of a thread's last few answers for its next ones. Rows would otherwise be half of all that a busy
 * server allocates, and memory that was just used is still in the processor's cache. Nobody has to give rows back.
 */
public final class SpareRows {
    private static final int MOST_SPARES = 12;
    private static final int FEWEST_ROWS = 32;

    /** In all of a thread's spares, which is about 1.4 MB. */
    private static final int MOST_ROWS = 16_384;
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
        // The next search of the same place may find a few more.
        return new Rows(expectedSize <= MOST_ROWS / 2 ? expectedSize + expectedSize / 256 * 64 : expectedSize);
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
            while (spares.size() > MOST_SPARES || kept > MOST_ROWS) {
                kept -= spares.remove(0).capacity();
            }
        }
    }
}
