package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.Books;

/**
 * One sort of error, kept to its allowance over a day or so by what we will pay to prevent one. Not thread-safe.
 *
 * <p>A steady price is the cheapest, so the payment moves slowly: its logarithm integrates the overspend, over an
 * inertia that grows with the allowance seen so far. A young account is therefore quick, and a quiet night moves an old
 * one little. What is overspent while it moves is a debt, which lowers the allowance until it is repaid; a credit
 * raises it likewise.
 */
final class Account {
    private static final double USUAL_SECONDS = 6 * 3600;
    private static final double INERTIA_PER_ALLOWANCE = 0.25;
    /** In seconds' queries. It keeps an account that opens at night from chasing errors too few to matter by day. */
    private static final double FIRST_INERTIA_SECONDS = 50;

    private static final double DEBT_MEMORY_SECONDS = 24 * 3600;
    private static final double REPAY_SECONDS = 6 * 3600;
    private static final double MOST_REPAID = 0.1;

    private double allowances;
    private double watchedSeconds;
    private double debt;

    /**
     * Takes in the rates of errors, allowed errors and queries, and returns the factor by which the payment should
     * move.
     */
    double steer(double errors, double allowed, double queries, double seconds) {
        double kept = StrictMath.exp(-seconds / USUAL_SECONDS);
        allowances = allowances * kept + allowed * seconds;
        watchedSeconds = watchedSeconds * kept + seconds;
        double usual = Math.max(allowed / 2, allowances / watchedSeconds) + Double.MIN_NORMAL;
        double overspend = Math.min(errors - allowed, 2 * usual);
        double bound = 2 * MOST_REPAID * usual * REPAY_SECONDS;
        debt = Math.clamp(debt * (1 - seconds / DEBT_MEMORY_SECONDS) + overspend * seconds, -bound, bound);
        double repaid = allowed * Math.clamp(debt / (usual * REPAY_SECONDS), -MOST_REPAID, MOST_REPAID);
        double youth = Math.max(0, 1 - watchedSeconds / USUAL_SECONDS);
        double inertia = INERTIA_PER_ALLOWANCE * allowances + youth * youth * FIRST_INERTIA_SECONDS * queries;
        return StrictMath.exp(Math.clamp((overspend + repaid) / (inertia + Double.MIN_NORMAL), -0.01, 0.01) * seconds);
    }

    Books books() {
        return Books.newBuilder()
                .setAllowances(allowances)
                .setWatchedS(watchedSeconds)
                .setDebt(debt)
                .build();
    }

    void adopt(Books books) {
        allowances = books.getAllowances();
        watchedSeconds = books.getWatchedS();
        debt = books.getDebt();
    }
}
