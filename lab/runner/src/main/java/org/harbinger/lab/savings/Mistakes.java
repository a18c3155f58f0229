package org.harbinger.lab.savings;

/** How often one way of answering was wrong. Each search has a weight of 1, which its sensors share. */
public final class Mistakes {
    private double answers;
    private double matches;
    private double claims;
    private double missed;
    private double wrongClaims;
    private double unchecked;

    void add(double weight, boolean matching, boolean claimed, boolean isUnchecked) {
        answers += weight;
        matches += matching ? weight : 0;
        claims += claimed ? weight : 0;
        missed += matching && !claimed ? weight : 0;
        wrongClaims += claimed && !matching ? weight : 0;
        unchecked += isUnchecked ? weight : 0;
    }

    /** Of the sensors in answers, the share that were put on the wrong side. */
    public double wrong() {
        return share(missed + wrongClaims, answers);
    }

    /** Of the true matches. */
    double missed() {
        return share(missed, matches);
    }

    /** Of the claimed matches. */
    double wrongClaims() {
        return share(wrongClaims, claims);
    }

    double unchecked() {
        return share(unchecked, answers);
    }

    /** The share of the sensors in answers that truly matched. */
    double matching() {
        return share(matches, answers);
    }

    private static double share(double part, double whole) {
        return whole == 0 ? 0 : part / whole;
    }
}
