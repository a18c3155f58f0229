package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.Sample;

/** The errors expected in some recent answers, beside those that a poller would have made. Not thread-safe. */
final class Tally {
    double queries;
    double matches;
    double claims;
    double missed;
    double wrong;
    double unchecked;
    double pollerMissed;
    double pollerWrong;

    /** {@code pollerRisk} is the part of the query's weight on sensors that crossed the range's edge since a poll. */
    void add(Sample sample, double pollerRisk) {
        double weight = sample.getWeight();
        queries += weight;
        matches += weight * sample.getMatches();
        claims += weight * sample.getClaims();
        missed += weight * sample.getMissed();
        wrong += weight * sample.getWrong();
        unchecked += weight * sample.getUnchecked();
        // Half of the crossings go each way. In a nearest-k answer a false claim also pushes out a true match.
        pollerMissed += weight * pollerRisk * (sample.getTop() > 0 ? 1 : 0.5);
        pollerWrong += weight * pollerRisk / 2;
    }

    void fade(double kept) {
        queries *= kept;
        matches *= kept;
        claims *= kept;
        missed *= kept;
        wrong *= kept;
        unchecked *= kept;
        pollerMissed *= kept;
        pollerWrong *= kept;
    }

    /** The worse of the two errors over what is allowed: {@code times} the poller's, plus {@code share} of answers. */
    double excess(double times, double share) {
        // When nearly nothing matches, errors as a share of the matches would be chased without end.
        double floor = 0.05 * queries + Double.MIN_NORMAL;
        return Math.max(
                missed / (times * pollerMissed + share * Math.max(floor, matches)),
                wrong / (times * pollerWrong + share * Math.max(floor, claims)));
    }
}
