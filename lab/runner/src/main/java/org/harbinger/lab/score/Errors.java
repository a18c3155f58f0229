package org.harbinger.lab.score;

/**
 * Sums over scored answers. In the first five, each query has a weight of 1, spread over its sensors.
 *
 * @param weight the queries' weight that fell on this slice
 * @param countError the sum over {@code counts} totals of the error as a share of the scope
 */
public record Errors(
        double weight,
        double matches,
        double missedMatches,
        double claims,
        double falseClaims,
        long counts,
        double countError) {
    public static final Errors NONE = new Errors(0, 0, 0, 0, 0, 0, 0);

    static Errors ofCount(double error) {
        return new Errors(0, 0, 0, 0, 0, 1, error);
    }

    public Errors plus(Errors other) {
        return new Errors(
                weight + other.weight,
                matches + other.matches,
                missedMatches + other.missedMatches,
                claims + other.claims,
                falseClaims + other.falseClaims,
                counts + other.counts,
                countError + other.countError);
    }

    public double missedShare() {
        return Share.of(missedMatches, matches);
    }

    public double falseShare() {
        return Share.of(falseClaims, claims);
    }

    public double meanCountError() {
        return Share.of(countError, (double) counts);
    }
}
