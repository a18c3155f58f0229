package org.harbinger.lab.score;

/**
 * Sums over scored answers. In the first five, each query has a weight of 1, spread over its sensors.
 *
 * @param weight the queries' weight that fell on this slice
 * @param totals the errors of {@code count} answers, each as a share of its scope, and their number
 * @param listings the same for the summed probabilities of city-wide listings
 */
public record ErrorSums(
        double weight,
        double matches,
        double missedMatches,
        double claims,
        double falseClaims,
        Share totals,
        Share listings) {
    public static final ErrorSums NONE = new ErrorSums(0, 0, 0, 0, 0);

    public ErrorSums(double weight, double matches, double missedMatches, double claims, double falseClaims) {
        this(weight, matches, missedMatches, claims, falseClaims, Share.NONE, Share.NONE);
    }

    static ErrorSums ofTotal(double error) {
        return new ErrorSums(0, 0, 0, 0, 0, new Share(error, 1), Share.NONE);
    }

    static ErrorSums ofListing(double error) {
        return new ErrorSums(0, 0, 0, 0, 0, Share.NONE, new Share(error, 1));
    }

    public ErrorSums plus(ErrorSums other) {
        return new ErrorSums(
                weight + other.weight,
                matches + other.matches,
                missedMatches + other.missedMatches,
                claims + other.claims,
                falseClaims + other.falseClaims,
                totals.plus(other.totals),
                listings.plus(other.listings));
    }

    /** Without some answers that are among these, and that are no counts. */
    ErrorSums minus(ErrorSums some) {
        return plus(new ErrorSums(-some.weight, -some.matches, -some.missedMatches, -some.claims, -some.falseClaims));
    }

    public double missedShare() {
        return Share.of(missedMatches, matches);
    }

    public double falseShare() {
        return Share.of(falseClaims, claims);
    }
}
