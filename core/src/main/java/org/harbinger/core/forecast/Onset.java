package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongToDoubleFunction;

/**
 * The evidence that values in some area shifted one way, for each ten seconds of the last five minutes.
 *
 * <p>Two readings of a sensor say how much likelier the second is if a shift fell between them. That ratio multiplies
 * the odds of every moment between them, and of no other. A sensor's pairs never overlap, so it has one vote on each
 * moment however often it is read, and one faulty sensor cannot raise an alarm.
 */
final class Onset {
    private static final int BINS = 32;
    static final int BIN_MILLIS = 10_000;
    static final long WINDOW_MILLIS = BINS * BIN_MILLIS;
    static final int BYTES = Long.BYTES + BINS * Float.BYTES;

    private static final float CONFIRMED_CHANCE = 0.95f;
    private static final float LEAST_OWN_LOG_RATIO = 1.6f;
    /** How far apart in time neighbours usually meet a front, and the share of fronts that are slower than that. */
    private static final float NEIGHBOUR_LAG_MILLIS = 10_000;

    private static final float SLOW_SHARE = 0.1f;

    private static final int UNSEEN_BINS = 2;
    private static final float MOST_BLURRED_LOG_RATIO = 8;

    /** What the surroundings suggest: the odds of a front here, and when it was there. */
    record Warning(float odds, long aboutMillis) {
        static final Warning NONE = new Warning(0, 0);
    }

    /** The odds of a front against calm, the part of them that readings gave, and its time if there was one. */
    record Posterior(float logOdds, float ownLogRatio, long middleMillis, int slackMillis) {
        Front against(float rivalLogOdds) {
            float chance = Maths.sigmoid(logOdds - rivalLogOdds);
            boolean confirmed = chance > CONFIRMED_CHANCE && ownLogRatio > LEAST_OWN_LOG_RATIO;
            return new Front(chance, middleMillis, slackMillis, confirmed);
        }
    }

    private final float[] logRatios = new float[BINS];
    private long newestBin;

    /** Takes the ratio of a pair of readings. */
    void add(long earlierMillis, long laterMillis, float ratio) {
        moveTo(laterMillis);
        float logRatio = Maths.log(ratio);
        for (long bin = Math.max(earlierMillis / BIN_MILLIS, newestBin - BINS + 1); bin <= newestBin; bin++) {
            long startMillis = bin * BIN_MILLIS;
            long covered = Math.min(laterMillis, startMillis + BIN_MILLIS) - Math.max(earlierMillis, startMillis);
            float share = Math.max(0, (float) covered / BIN_MILLIS);
            logRatios[Math.floorMod(bin, BINS)] += share == 1 ? logRatio : Maths.log(1 + share * (ratio - 1));
        }
    }

    /** Takes a reading with a ratio of its own for each moment. */
    void add(long timeMillis, LongToDoubleFunction ratioByMoment) {
        moveTo(timeMillis);
        for (long bin = newestBin - BINS + 1; bin <= newestBin; bin++) {
            double ratio = ratioByMoment.applyAsDouble(bin * BIN_MILLIS + BIN_MILLIS / 2);
            logRatios[Math.floorMod(bin, BINS)] += Maths.log((float) ratio);
        }
    }

    /** Becomes a loose copy of other evidence, in which the shift may have begun a little before it showed. */
    void blur(Onset other) {
        newestBin = other.newestBin;
        float floor = other.top() - MOST_BLURRED_LOG_RATIO;
        for (long bin = newestBin - BINS + 1; bin <= newestBin; bin++) {
            float best = floor;
            for (long shown = bin; shown <= Math.min(newestBin, bin + UNSEEN_BINS); shown++) {
                best = Math.max(best, other.logRatios[Math.floorMod(shown, BINS)]);
            }
            logRatios[Math.floorMod(bin, BINS)] = best;
        }
    }

    private float top() {
        float top = logRatios[0];
        for (float logRatio : logRatios) {
            top = Math.max(top, logRatio);
        }
        return top;
    }

    /** Readings are committed a little out of order. A long way back is a clock that was set, and a fresh start. */
    private void moveTo(long timeMillis) {
        long bin = timeMillis / BIN_MILLIS;
        if (Math.abs(bin - newestBin) >= BINS) {
            clear();
            newestBin = bin;
        }
        while (newestBin < bin) {
            logRatios[Math.floorMod(++newestBin, BINS)] = 0;
        }
    }

    /** Rules out every moment before the latest. */
    void ruleOutThePast() {
        Arrays.fill(logRatios, -1000);
        logRatios[Math.floorMod(newestBin, BINS)] = 0;
    }

    void clear() {
        Arrays.fill(logRatios, 0);
    }

    /** Weighs the evidence against odds of {@code usualPerHour} fronts an hour, plus a warning. */
    Posterior posterior(long nowMillis, float usualPerHour, Warning warning) {
        moveTo(nowMillis);
        float top = top();
        float priorOdds = 0;
        float odds = 0;
        float[] oddsUpTo = new float[BINS];
        for (int age = 0; age < BINS; age++) {
            float prior = usualPerHour * BIN_MILLIS / Profile.HOUR_MILLIS + warned(warning, newestBin - age);
            priorOdds += prior;
            odds += prior * Maths.exp(Math.max(-40, logRatios[Math.floorMod(newestBin - age, BINS)] - top));
            oddsUpTo[age] = odds;
        }
        // The uniform distribution with the same central two thirds. Moments would be ruled by the thin tails.
        float nearAge = quantile(oddsUpTo, 1f / 6);
        float farAge = quantile(oddsUpTo, 5f / 6);
        float slack = 0.75f * (farAge - nearAge);
        long middleMillis =
                Math.min(nowMillis, newestBin * BIN_MILLIS + (long) ((1 - (nearAge + farAge) / 2) * BIN_MILLIS));
        int slackMillis = (int) Math.min((long) (slack * BIN_MILLIS), nowMillis - middleMillis);
        return new Posterior(top + Maths.log(odds), top + Maths.log(odds / priorOdds), middleMillis, slackMillis);
    }

    private static float quantile(float[] sums, float share) {
        float wanted = share * sums[BINS - 1];
        int bin = 0;
        while (sums[bin] < wanted) {
            bin++;
        }
        float before = bin == 0 ? 0 : sums[bin - 1];
        return bin + (wanted - before) / (sums[bin] - before);
    }

    private static float warned(Warning warning, long bin) {
        if (warning.odds == 0) {
            return 0;
        }
        float lags = Math.abs(bin * BIN_MILLIS + BIN_MILLIS / 2 - warning.aboutMillis) / NEIGHBOUR_LAG_MILLIS;
        float near = Maths.exp(-lags) * BIN_MILLIS / (2 * NEIGHBOUR_LAG_MILLIS);
        return warning.odds * ((1 - SLOW_SHARE) * near + SLOW_SHARE / BINS);
    }

    void write(ByteBuffer out) {
        Floats.write(out.putLong(newestBin), logRatios);
    }

    void read(ByteBuffer in) {
        newestBin = in.getLong();
        Floats.read(in, logRatios);
    }
}
