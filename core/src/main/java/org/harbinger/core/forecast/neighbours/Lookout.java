package org.harbinger.core.forecast.neighbours;

import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Track;

/**
 * When a district should be read as a front comes near. It knows the reads that are on their way there, and how near the front was last
 * seen. It moves no forecast, and is not stored. Writer thread only. See journal/following-a-front.md.
 */
final class Lookout {
    /** A reply that takes longer may be lost, so it no longer stands in for another. */
    private static final long REPLY_MILLIS = 500;

    /** Just after the next district has turned, a district may go unread for this long. */
    private static final float LEAST_GAP_MILLIS = 700;
    /** Districts whose centres are this many times their two radii apart still lie next to each other. */
    private static final float ADJACENT = 1.5f;
    /** The gap grows by this share of the wait. So a front of any speed is found as promptly for its speed, and one that never comes costs ten reads. */
    private static final float GAP_GROWTH = 0.3f;
    /** From here on, ordinary reads and patrols come as often. */
    private static final float MOST_GAP_MILLIS = 15_000;

    /** A front that has been long in coming is slow, so the gap is at least this share of that time. */
    private static final float SLOW_FRONT_GAP = 0.05f;

    private static final long SAME_FRONT_MILLIS = 120_000;

    private long sentMillis = Track.NEVER;
    private int unanswered;
    // The first and the last turn of the present front that were near enough to matter.
    private long firstHeardMillis;
    private long heardMillis = Track.NEVER;
    // The one that set the gap.
    private long warnedMillis = Track.NEVER;
    private float firstGapMillis;

    void noteSent(long nowMillis) {
        unanswered = unanswered(nowMillis) + 1;
        sentMillis = nowMillis;
    }

    void noteReading() {
        unanswered = Math.max(0, unanswered - 1);
    }

    /** The reads whose replies should come in a moment. */
    int unanswered(long nowMillis) {
        return sentMillis != Track.NEVER && Math.abs(nowMillis - sentMillis) < REPLY_MILLIS ? unanswered : 0;
    }

    /** Another district has turned, so many times their two radii away. */
    void warn(float apart, long nowMillis) {
        float gapMillis = LEAST_GAP_MILLIS * Math.max(1, Maths.square(apart / ADJACENT));
        if (gapMillis >= MOST_GAP_MILLIS) {
            return;
        }
        if (heardMillis == Track.NEVER || Math.abs(nowMillis - heardMillis) > SAME_FRONT_MILLIS) {
            firstHeardMillis = nowMillis;
        }
        heardMillis = nowMillis;
        gapMillis = Math.max(gapMillis, SLOW_FRONT_GAP * Math.abs(nowMillis - firstHeardMillis));
        if (gapMillis < gapMillis(nowMillis)) {
            warnedMillis = nowMillis;
            firstGapMillis = gapMillis;
        }
    }

    /** Whether the district awaits a front, and has gone unread for too long. One reading of two states says little, so they come twice as often. */
    boolean isDue(Outlook outlook, boolean ofStates, long nowMillis) {
        float gapMillis = gapMillis(nowMillis);
        long unreadMillis = Math.abs(nowMillis - Math.max(outlook.readMillis(), sentMillis));
        return gapMillis < MOST_GAP_MILLIS
                && unreadMillis >= (ofStates ? gapMillis / 2 : gapMillis)
                && outlook.turnedSince(warnedMillis - ChangepointHypotheses.YOUNG_MILLIS / 2) < 0.9f;
    }

    private float gapMillis(long nowMillis) {
        return warnedMillis == Track.NEVER
                ? Float.MAX_VALUE
                : firstGapMillis + GAP_GROWTH * Math.abs(nowMillis - warnedMillis);
    }
}
