package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** When each sensor's latest evidence dates from, and whether it is stuck. One thread writes; any reads, with no lock. */
final class Latest {
    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

    /** Twice the time plus two, and one more if stuck. Zero is no evidence. */
    private volatile long[] entries = {};

    private long boundMillis = Track.NEVER;

    void set(int slot, long millis, boolean stuck) {
        if (slot >= entries.length) {
            entries = Arrays.copyOf(entries, slot + Math.max(64, slot / 8));
        }
        boundMillis = Math.max(boundMillis, millis);
        ENTRY.setRelease(entries, slot, millis == Track.NEVER ? 0 : (millis + 1) << 1 | (stuck ? 1 : 0));
    }

    /** The latest time that any sensor has ever had. For the writer. */
    long boundMillis() {
        return boundMillis;
    }

    long millis(int slot) {
        return millisOf((long) ENTRY.getOpaque(entries, slot));
    }

    private static long millisOf(long entry) {
        return entry == 0 ? Track.NEVER : (entry >> 1) - 1;
    }

    /** Gives both for each of some slots, from index 0 of the arrays. */
    void read(int[] slots, int from, int to, long[] millis, boolean[] stuck) {
        long[] current = entries;
        for (int i = from; i < to; i++) {
            long entry = current[slots[i]];
            millis[i - from] = millisOf(entry);
            stuck[i - from] = (entry & 1) != 0;
        }
    }

    boolean isStuck(int slot) {
        return ((long) ENTRY.getOpaque(entries, slot) & 1) != 0;
    }
}
