package org.harbinger.core.plan;

import java.util.Arrays;

/** How long each sleeping sensor is likely to take to wake again, from the wake-ups that this leader has heard. Writer thread only. */
final class WakePeriods {
    /** A device may announce itself several times in one wake-up. */
    private static final long SAME_WAKE_MILLIS = 10_000;

    private static final long LONGEST_MILLIS = 86_400_000;

    private long[] wokeMillis = new long[0];
    private int[] periodsMillis = new int[0];
    private long begunMillis;

    void begin(long nowMillis) {
        wokeMillis = new long[0];
        periodsMillis = new int[0];
        begunMillis = nowMillis;
    }

    /** A sensor that is heard for the first time has slept for at least as long as this leader has listened. */
    void note(int slot, int slots, long nowMillis) {
        grow(slot, slots);
        long gapMillis = nowMillis - (wokeMillis[slot] == 0 ? begunMillis : wokeMillis[slot]);
        if (Math.abs(gapMillis) >= SAME_WAKE_MILLIS) {
            periodsMillis[slot] = (int) Math.clamp(gapMillis, 0, LONGEST_MILLIS);
        }
        wokeMillis[slot] = nowMillis;
    }

    /** What is known of a sensor follows it to another slot. */
    void move(int fromSlot, int toSlot, int slots) {
        if (fromSlot < wokeMillis.length) {
            grow(toSlot, slots);
            wokeMillis[toSlot] = wokeMillis[fromSlot];
            periodsMillis[toSlot] = periodsMillis[fromSlot];
        }
    }

    private void grow(int slot, int slots) {
        if (slot >= wokeMillis.length) {
            wokeMillis = Arrays.copyOf(wokeMillis, slots + slots / 16);
            periodsMillis = Arrays.copyOf(periodsMillis, wokeMillis.length);
        }
    }

    /** 0 for one that has not been heard to wake. */
    long periodMillis(int slot) {
        return slot < periodsMillis.length ? periodsMillis[slot] : 0;
    }
}
