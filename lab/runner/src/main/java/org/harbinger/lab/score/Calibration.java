package org.harbinger.lab.score;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stated against observed match rates, in ten bins of probability.
 *
 * @param bins for each, the stated matches less the observed ones, over the cases
 */
public record Calibration(List<Share> bins) {
    private static final int BINS = 10;
    private static final int LEAST_CASES = 1000;

    /** Collects cases. Not thread-safe. */
    static final class Builder {
        private final long[] cases = new long[BINS];
        private final double[] statedMinusObserved = new double[BINS];

        void add(double probability, boolean matched) {
            int bin = Math.min(BINS - 1, (int) (probability * BINS));
            cases[bin]++;
            statedMinusObserved[bin] += probability - (matched ? 1 : 0);
        }

        Calibration build() {
            return new Calibration(IntStream.range(0, BINS)
                    .mapToObj(bin -> new Share(statedMinusObserved[bin], (double) cases[bin]))
                    .toList());
        }
    }

    Calibration plus(Calibration other) {
        return new Calibration(IntStream.range(0, BINS)
                .mapToObj(bin -> bins.get(bin).plus(other.bins.get(bin)))
                .toList());
    }

    /** The mean gap over bins. Small bins pool their absolute errors into one, which counts if it is large enough. NaN if none counts. */
    double error() {
        List<Share> gaps = bins.stream()
                .map(bin -> new Share(Math.abs(bin.part()), bin.whole()))
                .toList();
        Share pool = gaps.stream().filter(gap -> gap.whole() < LEAST_CASES).reduce(Share.NONE, Share::plus);
        return Stream.concat(gaps.stream(), Stream.of(pool))
                .filter(gap -> gap.whole() >= LEAST_CASES)
                .mapToDouble(Share::fraction)
                .average()
                .orElse(Double.NaN);
    }
}
