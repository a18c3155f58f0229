package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.Sample;

/** The errors expected in some recent answers, beside those that a poller would have made. Not thread-safe. */
final class ErrorTally {
    /** How much worse than a poller counts as being as good: {@code times} its errors, plus {@code share} of answers. */
    record Tolerance(double times, double share) {}

    private static final double FEWEST_SHARE = 0.015;

    private final double memorySeconds;
    double queries;
    double matches;
    double claims;
    double missed;
    double wrong;
    double unchecked;
    double pollerMissed;
    double pollerWrong;

    ErrorTally(double memorySeconds) {
        this.memorySeconds = memorySeconds;
    }

    /** The last two are the parts of the query's weight on sensors that entered and left the range since a poll. */
    void add(Sample sample, double entered, double left) {
        double weight = sample.getWeight();
        queries += weight;
        matches += weight * sample.getMatches();
        claims += weight * sample.getClaims();
        missed += weight * sample.getMissed();
        wrong += weight * sample.getWrong();
        unchecked += weight * sample.getUnchecked();
        // In a nearest-k answer a false claim also pushes out a true match, unless a missed one has taken that place.
        double pushedOut = sample.getTop() > 0 ? left * StrictMath.exp(-sample.getTop() * entered) : 0;
        pollerMissed += weight * (entered + pushedOut);
        pollerWrong += weight * left;
    }

    void fade(double seconds) {
        double kept = queries < 1e-6 ? 0 : StrictMath.exp(-seconds / memorySeconds);
        queries *= kept;
        matches *= kept;
        claims *= kept;
        missed *= kept;
        wrong *= kept;
        unchecked *= kept;
        pollerMissed *= kept;
        pollerWrong *= kept;
    }

    /** From 0 to 1, as there come to be enough queries to go by. */
    double evidence() {
        return queries / (queries + 2);
    }

    double allowedMissed(Tolerance tolerance) {
        return tolerance.times * pollerMissed + tolerance.share * notTooFew(matches);
    }

    double allowedWrong(Tolerance tolerance) {
        return tolerance.times * pollerWrong + tolerance.share * notTooFew(claims);
    }

    /** The worse of the two errors over its allowance. */
    double excess(Tolerance tolerance) {
        return Math.max(missed / allowedMissed(tolerance), wrong / allowedWrong(tolerance));
    }

    /** 1, unless nearly nothing matches, and then the matches over the fewest that are worth steering by. */
    double plenty() {
        return queries == 0 ? 1 : matches / notTooFew(matches);
    }

    double uncheckedShare() {
        return unchecked / (queries + Double.MIN_NORMAL);
    }

    /** When nearly nothing matches, errors as a share of the matches would be chased without end. */
    private double notTooFew(double sensors) {
        return Math.max(sensors, FEWEST_SHARE * queries) + Double.MIN_NORMAL;
    }
}
