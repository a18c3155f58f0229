package org.harbinger.lab.score;

/** Counts the scored sensors of one answer. */
final class AnswerTally {
    private int sensors;
    private int matches;
    private int missed;
    private int claims;
    private int wrong;

    /**
     * Counts one sensor.
     *
     * @param wanted whether the answer should have claimed it; in {@code top}, a match may be too far to be wanted
     */
    void add(boolean wanted, boolean matching, boolean claimed) {
        sensors++;
        matches += wanted ? 1 : 0;
        missed += wanted && !claimed ? 1 : 0;
        claims += claimed ? 1 : 0;
        wrong += claimed && !matching ? 1 : 0;
    }

    int sensors() {
        return sensors;
    }

    /** These counts, where the whole query's weight of 1 is spread over {@code spread} sensors. */
    ErrorSums weighted(int spread) {
        double each = 1.0 / spread;
        return new ErrorSums(Math.min(1, sensors * each), matches * each, missed * each, claims * each, wrong * each);
    }
}
