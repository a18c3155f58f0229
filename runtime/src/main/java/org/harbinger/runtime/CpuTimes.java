package org.harbinger.runtime;

/**
 * What a process has had of the CPU, and has had to do without. Both only grow.
 *
 * @param usedNanos the time that all its threads have run
 * @param starvedNanos the time for which its loops could not have run, as {@link #starvationIn} counts it
 */
public record CpuTimes(long usedNanos, long starvedNanos) {
    public static final CpuTimes NONE = new CpuTimes(0, 0);

    /** Any busy machine has shorter stalls. */
    private static final long LEAST_STALL_NANOS = 10_000_000;

    /** One long pause, as for a collection, says little about the next second. */
    private static final long MOST_STALL_NANOS = 300_000_000;

    /** How much of one stall counts. */
    public static long starvationIn(long stallNanos) {
        return stallNanos < LEAST_STALL_NANOS ? 0 : Math.min(stallNanos, MOST_STALL_NANOS);
    }
}
