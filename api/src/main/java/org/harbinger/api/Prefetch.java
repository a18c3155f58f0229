package org.harbinger.api;

/**
 * Java has no prefetch instruction. A short loop that adds up one value from each of many cache lines does the same job: the
 * processor waits for those lines together, where the loop that needs them would wait for one after another.
 */
public final class Prefetch {
    /** The size of a cache line. */
    public static final int LINE_BYTES = 64;

    private static final long UNLIKELY_SUM = 0x5DEE_CE66L;

    /** So few slots are usually the nearest to some place, in the order of their distances. */
    private static final int MOST_SCATTERED_SLOTS = 48;

    private Prefetch() {}

    /** How far to step through a list of slots, to touch each cache line of a column once. A long list is mostly consecutive. */
    public static int step(int slots, int bytesEach) {
        return slots <= MOST_SCATTERED_SLOTS ? 1 : LINE_BYTES / bytesEach;
    }

    /** Takes such a sum, so that the compiler cannot drop the loads. */
    public static void use(long sum) {
        if (sum == UNLIKELY_SUM) {
            Thread.onSpinWait();
        }
    }
}
