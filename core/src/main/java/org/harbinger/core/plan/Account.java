package org.harbinger.core.plan;

/**
 * One sort of error, kept to its allowance over a day or so by what we will pay to prevent one. Not thread-safe.
 *
 * <p>A steady price is the cheapest, so the payment moves slowly: its logarithm integrates the overspend, measured in
 * a usual second's allowance. Quiet nights therefore move it little. What is overspent while it moves is a debt, which
 * lowers the allowance until it is repaid.
 */
final class Account {
    private static final double USUAL_SECONDS = 6 * 3600;
    private static final double DEBT_MEMORY_SECONDS = 24 * 3600;
    private static final double REPAY_SECONDS = 4 * 3600;
    private static final double MOST_REPAID = 0.15;
    /** Saving up for a spree would gain little, so credit is spent more slowly than debt is repaid. */
    private static final double MOST_CREDIT = 0.05;

    private double allowances;
    private double watchedSeconds;
    private double debt;

    /** Takes in the rates of errors and of allowed errors, and returns the factor by which the payment should move. */
    double steer(double errors, double allowed, double seconds, double settlingSeconds) {
        double kept = StrictMath.exp(-seconds / USUAL_SECONDS);
        allowances = allowances * kept + allowed * seconds;
        watchedSeconds = watchedSeconds * kept + seconds;
        double usual = Math.max(allowed / 2, allowances / watchedSeconds) + Double.MIN_NORMAL;
        double bound = usual * REPAY_SECONDS;
        debt = debt * (1 - seconds / DEBT_MEMORY_SECONDS) + (errors - allowed) * seconds;
        debt = Math.clamp(debt, -2 * MOST_CREDIT * bound, 2 * MOST_REPAID * bound);
        double aim = allowed * (1 - Math.clamp(debt / bound, -MOST_CREDIT, MOST_REPAID));
        return StrictMath.exp(Math.clamp((errors - aim) / usual, -1, 1) * seconds / settlingSeconds);
    }
}
