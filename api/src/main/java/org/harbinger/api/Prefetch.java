package org.harbinger.api;

/**
 * Java has no prefetch instruction. A short loop that adds up one value from each of many cache lines does the same job: the
 * processor waits for those lines together, where the loop that needs them would wait for one after another.
 */
public final class Prefetch {
    /** The size of a cache line. */
    public static final int LINE_BYTES = 64;

    private static final long UNLIKELY_SUM = 0x5DEE_CE66L;

    private Prefetch() {}

    /** Takes such a sum, so that the compiler cannot drop the loads. */
    public static void use(long sum) {
        if (sum == UNLIKELY_SUM) {
            Thread.onSpinWait();
        }
    }
}
