package org.harbinger.index.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.search.EnoughMatches;
import org.harbinger.core.search.Scope;
import org.harbinger.index.search.wire.Remarks;

/**
 * The chances of a count's sensors, sorted into about a hundred bins. Bins add up across shards, and are enough to tell how likely any
 * number of matches is, however large the scope. The chances in one bin, or their complements, differ by at most a quarter.
 */
final class ChanceBins {
    /** A float's exponent and first two digits are above this bit. */
    private static final int BIN_SHIFT = 21;

    private static final int LEAST_BITS = Float.floatToRawIntBits(0x1p-14f) >> BIN_SHIFT;
    private static final int A_SIDE = (Float.floatToRawIntBits(0.5f) >> BIN_SHIFT) - LEAST_BITS + 1;
    /** It comes last, and holds the sensors with no forecast that can be trusted. */
    private static final int UNKNOWN = 2 * A_SIDE;

    private final int[] sensors = new int[UNKNOWN + 1];
    private final double[] sums = new double[UNKNOWN + 1];

    private static int binOf(float chance) {
        if (Float.isNaN(chance)) {
            return UNKNOWN;
        }
        int step = Math.max(0, (Float.floatToRawIntBits(Math.min(chance, 1 - chance)) >> BIN_SHIFT) - LEAST_BITS);
        return chance < 0.5f ? step : UNKNOWN - 1 - step;
    }

    /** On a shard, once the scope has been counted. */
    static void describe(Scope scope, Forecaster forecaster, Remarks.Builder remarks) {
        ChanceBins bins = new ChanceBins();
        double doubt = 0;
        double disturbed = 0;
        for (int i = 0; i < scope.size(); i++) {
            float chance = scope.trustedChance(i);
            bins.sensors[binOf(chance)] += chance == 0 ? 0 : 1;
            if (chance > 0) {
                bins.sums[binOf(chance)] += chance;
                doubt += chance * (1 - chance);
                disturbed += chance * (1 - chance) * forecaster.disturbance(scope.slots()[i]);
            }
        }
        Arrays.stream(bins.sensors).forEach(remarks::addBinSensors);
        Arrays.stream(bins.sums).forEach(remarks::addBinSums);
        if (disturbed > 0) {
            remarks.putDisturbance("", (float) (disturbed / doubt));
        }
    }

    /** The chance of at least so many matches in a whole scope. */
    static float probability(ScopeSnapshot scope, int atLeast) {
        ChanceBins bins = new ChanceBins();
        for (ShardPart part : scope.parts().all()) {
            for (int bin = 0; bin < part.remarks().getBinSensorsCount(); bin++) {
                bins.sensors[bin] += part.remarks().getBinSensors(bin);
                bins.sums[bin] += part.remarks().getBinSums(bin);
            }
        }
        for (int row = 0; row < scope.surplus().size(); row++) {
            bins.remove(scope.surplus().trustedChance(row));
        }
        EnoughMatches enough = new EnoughMatches();
        for (int bin = 0; bin < UNKNOWN; bin++) {
            enough.add(bins.sums[bin] / Math.max(1, bins.sensors[bin]), bins.sensors[bin]);
        }
        // A missing shard's sensors are unknown too, and may be any number.
        enough.add(Double.NaN, scope.complete() ? bins.sensors[UNKNOWN] : atLeast);
        return enough.probability(atLeast, scope.parts().disturbance(""));
    }

    /** Takes out a sensor that two shards counted. Its chance may have changed since, and then the nearest will do. */
    private void remove(float chance) {
        int own = binOf(chance);
        IntStream.rangeClosed(0, UNKNOWN)
                .filter(bin -> chance != 0 && sensors[bin] > 0)
                .boxed()
                .min(Comparator.comparingInt(bin -> Math.abs(bin - own)))
                .ifPresent(bin -> sums[bin] -= sums[bin] / sensors[bin]--);
    }
}
