package org.harbinger.lab.score;

/** Stated against observed match rates, in ten bins of probability. */
final class Calibration {
    private static final int BINS = 10;
    private static final int LEAST_CASES = 1000;

    private final long[] cases = new long[BINS];
    private final double[] statedMinusObserved = new double[BINS];

    void add(double probability, boolean matched) {
        int bin = Math.min(BINS - 1, (int) (probability * BINS));
        cases[bin]++;
        statedMinusObserved[bin] += probability - (matched ? 1 : 0);
    }

    /** The mean gap over bins. Small bins pool their absolute errors into one, which counts if it is large enough.
     * NaN if none counts. */
    double error() {
        double gaps = 0;
        int judged = 0;
        double pooledError = 0;
        long pooledCases = 0;
        for (int bin = 0; bin < BINS; bin++) {
            if (cases[bin] >= LEAST_CASES) {
                gaps += Math.abs(statedMinusObserved[bin]) / cases[bin];
                judged++;
            } else {
                pooledError += Math.abs(statedMinusObserved[bin]);
                pooledCases += cases[bin];
            }
        }
        if (pooledCases >= LEAST_CASES) {
            gaps += pooledError / pooledCases;
            judged++;
        }
        return gaps / judged;
    }
}
