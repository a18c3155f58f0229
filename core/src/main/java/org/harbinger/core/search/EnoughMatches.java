package org.harbinger.core.search;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The chance that at least so many of some sensors match. Not thread-safe.
 *
 * <p>Neighbours' forecasts err together, most of all in a storm. So every chance p is moved to p + s p (1 - p), by one shift s that all
 * share and whose mean is 0. That leaves each sensor's own chance as it is. Given the shift, they are independent. See journal/groups.md.
 */
public final class EnoughMatches {
    /** The largest shift, in calm weather and in a district that has just moved together. */
    private static final double CALM_SHIFT = 0.3;

    private static final double STORM_SHIFT = 1;
    /** How often the shift is 0. Otherwise it is the largest, either way. These are a normal curve's three-point rule. */
    private static final double UNSHIFTED = 2.0 / 3;

    /** With more variance than this, a smooth curve is within a percentage point of the exact sum, and far quicker. */
    private static final double MOST_EXACT_VARIANCE = 100;

    /** Unknown sensors could hardly change a figure if, with all of them matching, it would stay under its double plus this. */
    private static final double SLIGHT = 0.001;

    private static final double NEGLIGIBLE = 1e-9;
    private static final double LEAST_DOUBT = 1e-4;

    /**
     * A forecast is never nearer than 0.0001 to 0 or 1, even for a value that cannot occur. So a chance that is nearer than this may be as
     * it is stated, or may be certain. This lies between the first step of the scale and the next, 0.0002.
     */
    private static final double END_OF_SCALE = 1.5 * LEAST_DOUBT;

    /** No figure is given if those two readings of the ends of the scale differ by more than this. */
    private static final double MOST_SWAY = 0.05;

    private final DoubleArrayList chances = new DoubleArrayList();
    private final IntArrayList counts = new IntArrayList();
    private long possible;
    private long unknown;
    private long atEnds;

    /** Adds some sensors that each have one chance, which is NaN if nothing is known of them. */
    public void add(double chance, int sensors) {
        if (Double.isNaN(chance)) {
            unknown += sensors;
        } else if (chance > 0 && sensors > 0) {
            possible += sensors;
            atEnds += isAtAnEnd(chance) ? sensors : 0;
            chances.add(chance);
            counts.add(sensors);
        }
    }

    private static boolean isAtAnEnd(double chance) {
        return Math.min(chance, 1 - chance) <= END_OF_SCALE;
    }

    /**
     * A sensor of which nothing is known counts as no match, which can only understate the chance. A figure under 0.5 reads as a "no", so
     * it is given only if such sensors could hardly change it. Otherwise the result is NaN, as it is if the ends of the scale decide it.
     *
     * @param disturbance from 0 in calm to 1, as the forecaster gives it
     */
    public float probability(int atLeast, float disturbance) {
        if (possible < atLeast) {
            return possible + unknown < atLeast ? 0 : Float.NaN;
        }
        float known = ofKnown(atLeast, disturbance);
        boolean inDoubt = unknown > 0
                && known < 0.5
                && (unknown >= atLeast
                        || ofKnown(atLeast - (int) unknown, disturbance) >= Math.min(0.5, 2 * known + SLIGHT));
        boolean isSwayed = atEnds * END_OF_SCALE > MOST_SWAY
                && Math.abs(known - withCertainEnds().ofKnown(atLeast, disturbance)) > MOST_SWAY;
        return inDoubt || isSwayed ? Float.NaN : known;
    }

    private EnoughMatches withCertainEnds() {
        EnoughMatches certain = new EnoughMatches();
        for (int i = 0; i < chances.size(); i++) {
            double chance = chances.getDouble(i);
            certain.add(isAtAnEnd(chance) ? Math.rint(chance) : chance, counts.getInt(i));
        }
        return certain;
    }

    private float ofKnown(int atLeast, float disturbance) {
        double shift = CALM_SHIFT + (STORM_SHIFT - CALM_SHIFT) * disturbance;
        double tooFew = UNSHIFTED * tooFew(atLeast, 0)
                + (1 - UNSHIFTED) / 2 * (tooFew(atLeast, shift) + tooFew(atLeast, -shift));
        return (float) Math.clamp(1 - tooFew, LEAST_DOUBT, 1 - LEAST_DOUBT);
    }

    private double shifted(int i, double shift) {
        double p = chances.getDouble(i);
        return Math.min(p + shift * p * (1 - p), 1 - NEGLIGIBLE);
    }

    private double tooFew(int atLeast, double shift) {
        double mean = 0;
        double variance = 0;
        double none = 1;
        for (int i = 0; i < chances.size(); i++) {
            double p = shifted(i, shift);
            int count = counts.getInt(i);
            mean += count * p;
            variance += count * p * (1 - p);
            none *= count == 1 ? 1 - p : StrictMath.pow(1 - p, count);
        }
        if (atLeast == 1) {
            return none;
        }
        if (variance > MOST_EXACT_VARIANCE) {
            // Page's approximation of the normal curve.
            double z = (atLeast - 0.5 - mean) / Math.sqrt(variance);
            return 1 / (1 + StrictMath.exp(-1.5976 * z * (1 + 0.04417 * z * z)));
        }
        Spread sum = new Spread(0, new double[] {1});
        for (int i = 0; i < chances.size(); i++) {
            sum = sum.plus(Spread.binomial(counts.getInt(i), shifted(i, shift)));
        }
        return Arrays.stream(sum.chances, 0, Math.clamp(atLeast - sum.least, 0, sum.chances.length))
                .sum();
    }

    /** The chance of each number of matches from {@code least} on. Both ends are cut off where it is negligible. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Spread(int least, double[] chances) {
        static Spread binomial(int sensors, double p) {
            if (sensors == 1) {
                return new Spread(0, new double[] {1 - p, p});
            }
            int mode = (int) Math.min(sensors, (sensors + 1.0) * p);
            int reach = 10 + (int) (7 * Math.sqrt(sensors * p * (1 - p)));
            int least = Math.max(0, mode - reach);
            double[] chances = new double[Math.min(sensors, mode + reach) - least + 1];
            double odds = p / (1 - p);
            chances[mode - least] = 1;
            for (int n = mode + 1; n - least < chances.length; n++) {
                chances[n - least] = chances[n - least - 1] * odds * (sensors - n + 1) / n;
            }
            for (int n = mode - 1; n >= least; n--) {
                chances[n - least] = chances[n - least + 1] / odds * (n + 1) / (sensors - n);
            }
            double total = Arrays.stream(chances).sum();
            Arrays.setAll(chances, n -> chances[n] / total);
            return new Spread(least, chances);
        }

        Spread plus(Spread other) {
            double[] sum = new double[chances.length + other.chances.length - 1];
            for (int b = 0; b < other.chances.length; b++) {
                for (int a = 0; a < chances.length; a++) {
                    sum[a + b] += chances[a] * other.chances[b];
                }
            }
            int from = 0;
            int to = sum.length;
            while (sum[from] < NEGLIGIBLE) {
                from++;
            }
            while (sum[to - 1] < NEGLIGIBLE) {
                to--;
            }
            return new Spread(least + other.least + from, Arrays.copyOfRange(sum, from, to));
        }
    }
}
