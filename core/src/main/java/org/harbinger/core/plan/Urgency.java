package org.harbinger.core.plan;

/**
 * A multiplier that stays at 1 while an aim is met, and grows with what has been overspent. Not thread-safe.
 *
 * <p>Overspending is measured in seconds of allowance. Good spells earn some credit, which lets a short bad one pass
 * without moving the price. Beyond that the multiplier is exponential in the overspend, so the overspend of any stretch
 * of time is at most the credit plus a few settling times.
 */
final class Urgency {
    /** Whatever is worse than this is a shock, which reading cannot undo any faster. */
    private static final double WORST_EXCESS = 3;

    private final double settlingSeconds;
    private final double mostCreditSeconds;
    private final double mostOverspentSeconds;
    private double overspentSeconds;

    Urgency(double settlingSeconds, double mostCreditSeconds, double most) {
        this.settlingSeconds = settlingSeconds;
        this.mostCreditSeconds = mostCreditSeconds;
        mostOverspentSeconds = settlingSeconds * StrictMath.log(most);
    }

    /** {@code excess} is what was spent over what was allowed, during {@code seconds}. */
    void follow(double excess, double seconds) {
        double overspent = overspentSeconds + (Math.min(excess, WORST_EXCESS) - 1) * seconds;
        overspentSeconds = Math.clamp(overspent, -mostCreditSeconds, mostOverspentSeconds);
    }

    double multiplier() {
        return StrictMath.exp(Math.max(0, overspentSeconds) / settlingSeconds);
    }

    double overspentSeconds() {
        return overspentSeconds;
    }

    void adopt(double overspentSeconds) {
        this.overspentSeconds = overspentSeconds;
    }
}
