package org.harbinger.index.placement;

/** An exponential average of how fast a count grows: its recent growth, over the recent time that was watched. */
record Rate(double memorySeconds, long count, long atNanos, double growth, double seconds) {
    /** An average takes at least this part of its memory to have been watched, so that its first moments count for little. */
    private static final double LEAST_WATCHED = 0.25;

    Rate at(long newCount, long nowNanos) {
        double passed = (nowNanos - atNanos) / 1e9;
        double kept = StrictMath.exp(-passed / memorySeconds);
        return new Rate(
                memorySeconds,
                newCount,
                nowNanos,
                kept * growth + Math.max(0, newCount - count),
                kept * seconds + passed);
    }

    double perSecond() {
        return growth / Math.max(seconds, LEAST_WATCHED * memorySeconds);
    }
}
