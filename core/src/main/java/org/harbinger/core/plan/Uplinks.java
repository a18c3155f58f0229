package org.harbinger.core.plan;

import org.harbinger.core.search.SilenceOdds;
import org.harbinger.core.table.UplinkSchedules;
import org.jspecify.annotations.Nullable;

/** What a sensor's next scheduled push or heartbeat leaves of the reasons to read it. Any thread. */
record Uplinks(
        @Nullable UplinkSchedules schedules, @Nullable SilenceOdds silence) {
    static final Uplinks NONE = new Uplinks(null, null);

    /** A push that has not come this long after it was due is taken for lost. */
    private static final long GRACE_MILLIS = 5_000;

    /**
     * Shortens the age that a read is valued at. A read removes the present risk only until the next push, which is what a whole cycle of
     * reads gains at an age of twice that time, since a cycle's mean risk is half of its last.
     */
    long exposureMillis(int slot, long ageMillis, long nowMillis) {
        long heartbeatMillis = heartbeatMillis(slot);
        long nextMillis = heartbeatMillis > nowMillis ? heartbeatMillis : nextMillis(slot, nowMillis - GRACE_MILLIS);
        return nextMillis == UplinkSchedules.NONE
                ? ageMillis
                : Math.min(ageMillis, 2 * (nextMillis + GRACE_MILLIS - nowMillis));
    }

    /**
     * Puts off the renewal of evidence that a push is to replace as it expires, until that push is overdue.
     *
     * @param dueMillis the age at which it would be renewed otherwise
     * @param limitMillis the age at which it expires
     */
    long renewalMillis(int slot, long evidenceAtMillis, long dueMillis, long limitMillis) {
        long heartbeatMillis = heartbeatMillis(slot);
        if (evidenceAtMillis != Long.MIN_VALUE && heartbeatMillis > evidenceAtMillis) {
            // The forecast alone bridges the loss of a frequent heartbeat.
            return Math.max(heartbeatMillis - evidenceAtMillis, dueMillis / 4);
        }
        long nextMillis = evidenceAtMillis == Long.MIN_VALUE
                ? UplinkSchedules.NONE
                : nextMillis(slot, evidenceAtMillis + dueMillis - GRACE_MILLIS);
        boolean inTime =
                nextMillis != UplinkSchedules.NONE && nextMillis - evidenceAtMillis <= limitMillis + GRACE_MILLIS;
        return inTime ? nextMillis + GRACE_MILLIS - evidenceAtMillis : dueMillis;
    }

    /** The sensor's pushes for each poll, up to 1. */
    double perPoll(int slot, double pollSeconds, long nowMillis) {
        long periodMillis = schedules == null ? 0 : schedules.periodMillis(slot, nowMillis);
        return periodMillis == 0 ? 0 : Math.min(1, 1000 * pollSeconds / (double) periodMillis);
    }

    /** Whether the sensor pushes every change. A read of it then shows only lost messages, and teaches nothing of its neighbours. */
    boolean announces(int slot, long nowMillis) {
        return silence != null && silence.announces(slot, nowMillis);
    }

    private long heartbeatMillis(int slot) {
        return silence == null ? SilenceOdds.NEVER : silence.renewalMillis(slot);
    }

    private long nextMillis(int slot, long fromMillis) {
        return schedules == null ? UplinkSchedules.NONE : schedules.nextMillis(slot, fromMillis);
    }
}
