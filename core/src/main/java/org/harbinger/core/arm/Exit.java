package org.harbinger.core.arm;

/**
 * How a sensor's last observation could turn wrong.
 *
 * @param way 1 by rising over an edge, -1 by falling under one, and 0 by either
 * @param place that edge's, from -1 for its arm's lowest to 1 for the highest
 */
record Exit(int way, double place) {
    static final Exit EITHER = new Exit(0, 0);

    static Exit over(double edge, int way, Terms terms) {
        double lowest = edge;
        double highest = edge;
        for (double other : terms.edges()) {
            lowest = Math.min(lowest, other);
            highest = Math.max(highest, other);
        }
        return new Exit(way, highest > lowest ? 2 * (edge - lowest) / (highest - lowest) - 1 : 0);
    }

    /** Every way out of a band that holds the arm's own leads over one of that one's edges first. */
    static Exit from(Band band, HeldArm arm) {
        if (Double.isFinite(band.low()) == Double.isFinite(band.high())) {
            return EITHER;
        }
        return Double.isFinite(band.high()) ? over(arm.high(), 1, arm.terms()) : over(arm.low(), -1, arm.terms());
    }

    static Exit into(Band band, HeldArm arm) {
        return arm.high() <= band.low() ? over(arm.high(), 1, arm.terms()) : over(arm.low(), -1, arm.terms());
    }
}
