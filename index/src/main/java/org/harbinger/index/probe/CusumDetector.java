package org.harbinger.index.probe;

/**
 * Notices when a gateway's sensors begin to report far oftener than usual, by a cumulative sum of the excess. Whatever has
 * moved them has probably moved others, whose periods have yet to come round.
 */
final class CusumDetector {
    private static final double USUAL_SECONDS = 300;
    /** Reports count as an excess over this many times the usual rate, and over the least. */
    private static final double TIMES_USUAL = 2;

    private static final double LEAST_PER_SECOND = 0.5;
    private static final double ALARM_REPORTS = 12;

    private double recentReports;
    private double recentSeconds;
    private double excess;
    private boolean rushing;
    private boolean untold;

    /** The gateway has heard this many more reports in this much more time. */
    void note(long reports, long millis) {
        double seconds = (double) millis / 1000;
        // The first few reports are all that is known of the usual rate.
        double usualPerSecond =
                recentSeconds > 0 ? recentReports / recentSeconds : (double) reports / Math.max(1, seconds);
        double allowed = (TIMES_USUAL * usualPerSecond + LEAST_PER_SECOND) * seconds;
        excess = Math.clamp(excess + (double) reports - allowed, 0, ALARM_REPORTS);
        untold |= !rushing && excess == ALARM_REPORTS;
        rushing = excess == ALARM_REPORTS || (rushing && excess > 0);
        double kept = StrictMath.exp(-seconds / USUAL_SECONDS);
        recentReports = kept * recentReports + (double) reports;
        recentSeconds = kept * recentSeconds + seconds;
    }

    /** Whether a rush has begun since the last call. */
    boolean take() {
        boolean begun = untold;
        untold = false;
        return begun;
    }
}
