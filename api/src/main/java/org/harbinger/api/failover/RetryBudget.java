package org.harbinger.api.failover;

/**
 * Rations every repeat of a request, so that callers add a tenth at most to a cluster that is already failing. Each
 * request earns a share of a repeat, time earns a few, and what was earned or spent fades. Not thread-safe.
 */
final class RetryBudget {
    /** Why a request is repeated, and the share of the earnings that may go on that. */
    enum Need {
        /** It would otherwise fail. */
        RETRY(1),
        /** Its answer was incomplete. That must be found out in an overload too, or a server that is cut off is kept. */
        SECOND_OPINION(0.75),
        /** Another server may be quicker, or less busy. */
        HEDGE(0.5);

        private final double share;

        Need(double share) {
            this.share = share;
        }
    }

    private static final double EARNED_BY_A_REQUEST = 0.1;
    private static final double EARNED_BY_TIME = 50;
    private static final long MEMORY_NANOS = 10_000_000_000L;

    private final FadingSum earned = new FadingSum(MEMORY_NANOS);
    private final FadingSum spent = new FadingSum(MEMORY_NANOS);

    void earn(long nowNanos) {
        earned.add(EARNED_BY_A_REQUEST, nowNanos);
    }

    boolean trySpend(Need need, long nowNanos) {
        boolean allowed = spent.at(nowNanos) + 1 <= need.share * (EARNED_BY_TIME + earned.at(nowNanos));
        if (allowed) {
            spent.add(1, nowNanos);
        }
        return allowed;
    }
}
