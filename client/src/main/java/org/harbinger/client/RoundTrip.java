package org.harbinger.client;

/**
 * The least time that one server has lately taken to reply. Replies can be slow for many reasons, but none is quicker than the
 * network. So a quick one counts at once, and slow ones only when there has been no other for two periods. Not thread-safe.
 */
final class RoundTrip {
    static final long UNKNOWN = Long.MAX_VALUE;

    /** A period has at least this long and this many replies, since some wait for sensors. */
    private static final long PERIOD_NANOS = 1_000_000_000;

    private static final int PERIOD_REPLIES = 8;

    private long earlierNanos = UNKNOWN;
    private long presentNanos = UNKNOWN;
    private long periodStartNanos;
    private int replies;

    RoundTrip(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    void add(long sentNanos, long nowNanos) {
        presentNanos = Math.min(presentNanos, nowNanos - sentNanos);
        replies = Math.min(replies + 1, PERIOD_REPLIES);
        if (replies == PERIOD_REPLIES && nowNanos - periodStartNanos >= PERIOD_NANOS) {
            earlierNanos = presentNanos;
            presentNanos = UNKNOWN;
            periodStartNanos = nowNanos;
            replies = 0;
        }
    }

    /** {@link #UNKNOWN} until the first period has ended. */
    long nanos() {
        return earlierNanos == UNKNOWN ? UNKNOWN : Math.min(earlierNanos, presentNanos);
    }
}
