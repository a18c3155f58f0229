package org.harbinger.runtime;

/**
 * One spell in which a line of a {@link FairQueue} stands. A burst grows for a short while and then shrinks. A spell that fails
 * to do so is an overload.
 *
 * <p>Its size is the number of open jobs, those that wait for something else included. A caller with a limited pool of connections
 * keeps that number at its limit, and its further requests queue where the server cannot see them. So a spell that grew fast and
 * then stays level is taken to be growing still. See journal/hidden-queues.md.
 */
final class Burst {
    /** The longest that a step of a burst may wait. Our clients give up after five seconds. */
    static final long TIMEOUT_NANOS = 3_500_000_000L;

    /** A herd lasts two seconds, and so does the worst of a cold start. Until then neither differs from an overload. */
    private static final long GROWTH_NANOS = 2_500_000_000L;
    /** Within that time, it has at least this long to start shrinking after it last grew. */
    private static final long LEVEL_NANOS = 500_000_000;
    /** Then it must shrink fast enough to be gone in this long. In a surge there is little time to spare for it. */
    private static final long DECLINE_NANOS = 12_000_000_000L;
    /** A line that is working through costly steps is given this long after them to start shrinking. */
    private static final long COSTLY_GRACE_NANOS = 250_000_000;
    /** Less growth than this is still level. */
    private static final double GROWTH_TIMES = 1.06;
    /** A smaller pool is as likely a batch job's, which fills it at once and has no queue that grows. */
    private static final int FEWEST_FLOOD_JOBS = 256;

    private final long firstCameNanos;
    private final long stoodFromNanos;
    private long shrinkFromNanos;
    private int mostJobs;
    private int mostSteps;
    private int jobsAtLastGrowth;
    private boolean followsPause;

    /** {@code waitNanos} is how long the line's first step has waited. */
    Burst(long nowNanos, long waitNanos) {
        this.firstCameNanos = nowNanos - waitNanos;
        this.stoodFromNanos = nowNanos;
        this.shrinkFromNanos = nowNanos + GROWTH_NANOS;
    }

    long lastedNanos(long nowNanos) {
        return nowNanos - stoodFromNanos;
    }

    /** The line ran nothing for a while. What piled up meanwhile comes all at once, which says nothing of the caller's pace. */
    void notePause() {
        if (!followsPause) {
            followsPause = true;
            putOffUntil(stoodFromNanos + GROWTH_NANOS);
        }
    }

    /** {@code workNanos} is about how long the waiting steps would take. */
    void noteSize(int jobs, int steps, double workNanos, long nowNanos) {
        mostSteps = Math.max(mostSteps, steps);
        mostJobs = Math.max(mostJobs, jobs);
        long leftNanos = stoodFromNanos + GROWTH_NANOS - nowNanos;
        if (leftNanos > 0 && !followsPause && jobs >= FEWEST_FLOOD_JOBS && jobs > GROWTH_TIMES * jobsAtLastGrowth) {
            jobsAtLastGrowth = jobs;
            double untilTimeoutNanos = (nowNanos - firstCameNanos) * (TIMEOUT_NANOS / Math.max(1, workNanos) - 1);
            shrinkFromNanos = nowNanos + (long) Math.min((double) leftNanos, Math.max(LEVEL_NANOS, untilTimeoutNanos));
        }
    }

    /**
     * The line is working through costly steps, of which the next came at {@code cameNanos}. More cheap steps then join than costly
     * ones leave, so the line gets longer while the work in it gets less.
     */
    void noteCostlySteps(long cameNanos, long nowNanos) {
        if (cameNanos - stoodFromNanos < GROWTH_NANOS) {
            putOffUntil(nowNanos + COSTLY_GRACE_NANOS);
        }
    }

    /** Whether the line has failed to shrink in time, or has kept its first step for longer than {@code mostWaitNanos}. */
    boolean isOverload(int jobs, int steps, long waitNanos, long mostWaitNanos, long nowNanos) {
        // One long pause of the process makes every step late, and is no overload.
        boolean late = Math.min(waitNanos, nowNanos - stoodFromNanos) > mostWaitNanos;
        double shareAllowed = 1 - (double) (nowNanos - shrinkFromNanos) / DECLINE_NANOS;
        // A herd's jobs may all go on to wait for sensors. They stay open, but no caller takes their places in line.
        boolean drains = lastedNanos(nowNanos) < GROWTH_NANOS && steps <= shareAllowed * mostSteps;
        return late || (jobs > shareAllowed * mostJobs && !drains);
    }

    private void putOffUntil(long nanos) {
        if (nanos - shrinkFromNanos > 0) {
            shrinkFromNanos = nanos;
        }
    }
}
