package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** When each sensor's latest evidence dates from, and whether it is stuck. One thread writes; any reads, with no lock. */
final class Latest {
    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

    /** Twice the time plus two, and one more if stuck. Zero is no evidence. */
    private volatile long[] entries = {};

    void set(int slot, long millis, boolean stuck) {
        if (slot >= entries.length) {
            entries = Arrays.copyOf(entries, slot + Math.max(64, slot / 8));
        }
        ENTRY.setRelease(entries, slot, millis == Track.NEVER ? 0 : (millis + 1) << 1 | (stuck ? 1 : 0));
    }

    long millis(int slot) {
        long entry = (long) ENTRY.getOpaque(entries, slot);
        return entry == 0 ? Track.NEVER : (entry >> 1) - 1;
    }

    boolean isStuck(int slot) {
        return ((long) ENTRY.getOpaque(entries, slot) & 1) != 0;
    }
}
