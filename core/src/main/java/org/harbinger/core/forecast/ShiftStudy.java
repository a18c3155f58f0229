package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Shift.Basis;
import org.harbinger.core.forecast.Shift.Pull;

/**
 * Learns the {@link Shift} of a shard's storms in one direction, from pairs of readings in their districts.
 *
 * <p>Sizes are the last few seen, so no shape is assumed. Its {@link Basis} is the one on which they agree
 * best. The rise time is the candidate that explains the most of the changes: roughly by least squares, and then
 * exactly from sensors that were read twice since the front.
 */
final class ShiftStudy {
    private static final int SAMPLES = 128;
    private static final int FEWEST_SAMPLES = 3;
    private static final int RISES = 64;
    private static final int PULLS = Pull.values().length;
    /** A first guess at a share counts as this many readings. */
    private static final float GUESS_WEIGHT = 4;

    /** How much, as a log likelihood, explaining all of the changes by least squares counts. */
    private static final float SQUARES_WEIGHT = 40;
    /** A rise is taken to have ended once that is likelier than its going on by this much, in logarithm. */
    private static final float ENDED_LOG_RATIO = 3;

    private static final float[] RISE_MILLIS = new float[RISES];
    static final int BYTES = Integer.BYTES + 1 + Shift.BYTES + (3 * SAMPLES + 4 * RISES + 2 * PULLS) * Float.BYTES;

    static {
        for (int i = 1; i < RISES; i++) {
            RISE_MILLIS[i] = 40_000 * Maths.exp(0.06f * i);
        }
    }

    private final Kind kind;
    private final float sign;
    /** A ring of pairs that span an arrival: the change, its relative form or NaN, and the time since the arrival. */
    private final float[] differences = new float[SAMPLES];

    private final float[] relatives = new float[SAMPLES];
    private final float[] sinceMillis = new float[SAMPLES];
    /** By candidate rise time, sums of the change in strength times: itself, the difference, and the relative change. */
    private final float[][] riseSums = new float[3][RISES];
    /** By pull, how many more sensors went its way than calm would explain, and how many could have. */
    private final float[][] pullSums = new float[2][PULLS];

    /** By candidate rise time, the logarithm of the likelihood of those second readings. */
    private final float[] riseFits = new float[RISES];

    private final float[][] fields = {
        differences, relatives, sinceMillis, riseSums[0], riseSums[1], riseSums[2], pullSums[0], pullSums[1]
    };
    private int samples;
    private boolean active;
    private volatile Shift shift;

    ShiftStudy(Kind kind, int direction) {
        this.kind = kind;
        sign = Profile.sign(direction);
        shift = conclude();
    }

    /** As of the last {@link #review}. Any thread. */
    Shift shift() {
        return shift;
    }

    /** A reading of two states says less than a size does, so a share takes more of them. */
    boolean needsSamples() {
        return kind.family() == Family.TWO_STATE ? samples < 2 * SAMPLES : samples < SAMPLES / 2;
    }

    /** Takes a pair of readings, of which {@code model} holds the first. */
    void noteChange(Storm storm, SensorModel model, double value, long timeMillis) {
        double before = model.track.value;
        float difference = sign * Maths.narrow(value - before);
        float logRatio = before > 0 && value > 0 ? sign * Maths.log(Maths.narrow(value / before)) : Float.NaN;
        float relative = kind.family() == Family.COUNT ? difference / model.size() : logRatio;
        if (storm.arrivedBetween(model.track.lastMillis, timeMillis)
                && storm.arrival().confirmed()
                && hasRoom(model)) {
            differences[samples % SAMPLES] = difference;
            relatives[samples % SAMPLES] = relative;
            sinceMillis[samples % SAMPLES] =
                    (float) (timeMillis - storm.arrival().middleMillis());
            // Past the counts that matter it only goes round the ring.
            samples = samples + 1 == 3 * SAMPLES ? 2 * SAMPLES : samples + 1;
        }
        boolean rising = storm.arrival().confirmed() && storm.departure().chance() < 0.1f;
        for (int i = 0; kind.family() == Family.CONTINUOUS && rising && i < RISES; i++) {
            float change = Shift.strength(storm, timeMillis, RISE_MILLIS[i])
                    - Shift.strength(storm, model.track.lastMillis, RISE_MILLIS[i]);
            riseSums[0][i] += change * change;
            riseSums[1][i] += change * difference;
            riseSums[2][i] += Float.isNaN(relative) ? 0 : change * relative;
        }
    }

    /**
     * A pair that has not clearly slowed cannot show that the rise has ended, so for it every time that outlasts it fits
     * as well as any. Otherwise a front placed a little late would, over many pairs, seem to have just stopped.
     */
    void noteRise(Ramp ramp) {
        float best = Float.NEGATIVE_INFINITY;
        for (int i = 0; ramp.knowsOwnSize() && i < RISES; i++) {
            float fit = ramp.fitOfRise(RISE_MILLIS[i]);
            best = Math.max(best, fit);
            riseFits[i] += ramp.isWithin(RISE_MILLIS[i]) && !ramp.hasSlowed() ? best : fit;
        }
    }

    /** A count that runs into the end of its range would show only part of the shift. */
    boolean hasRoom(SensorModel model) {
        float[] sizes = shift.sizes();
        float large = sizes.length == 0 ? 0.3f * model.size() : sizes[sizes.length * 7 / 8] * shift.scaleFor(model);
        double room = sign > 0 ? model.size() - model.track.value : model.track.value - kind.min();
        return kind.family() != Family.COUNT || room >= Math.min(large + 1, 0.7f * model.size());
    }

    /** Notes whether a sensor went the way of a pull, which in calm had a chance of {@code calmChance}. */
    @SuppressWarnings("EnumOrdinal")
    void notePull(Pull pull, boolean went, float calmChance) {
        pullSums[0][pull.ordinal()] += (went ? 1 : 0) - calmChance;
        pullSums[1][pull.ordinal()] += 1 - calmChance;
    }

    /** Publishes what is known. The first storm after a calm starts afresh. */
    void review(boolean stormy) {
        if (stormy && !active) {
            samples = 0;
            Arrays.stream(fields).forEach(field -> Arrays.fill(field, 0));
            Arrays.fill(riseFits, 0);
        }
        active = stormy;
        if (stormy) {
            shift = conclude();
        }
    }

    private Shift conclude() {
        float[] shares = new float[PULLS];
        int at = 0;
        for (Pull pull : Pull.values()) {
            float share = (pullSums[0][at] + GUESS_WEIGHT * pull.firstGuess) / (pullSums[1][at] + GUESS_WEIGHT);
            shares[at++] = Math.clamp(share, 0, 0.99f);
        }
        float absoluteRise = bestRise(riseSums[1]);
        float relativeRise = bestRise(riseSums[2]);
        float[] absolute = quantiles(differences, absoluteRise);
        float[] scaled = quantiles(relatives, relativeRise);
        // Later samples are the leftovers, so the first full ring settles the basis.
        boolean relative =
                samples > SAMPLES ? shift.basis() != Basis.UNIT : disagreement(scaled) < disagreement(absolute);
        return relative && scaled.length > 0
                ? new Shift(
                        scaled, kind.family() == Family.COUNT ? Basis.SIZE : Basis.LEVEL, (long) relativeRise, shares)
                : new Shift(absolute, Basis.UNIT, (long) absoluteRise, shares);
    }

    /** While a level is still rising all long times fit alike, and the longest is taken so that it goes on rising. */
    private float bestRise(float[] products) {
        float[] squares = new float[RISES];
        float mostSquares = 0;
        for (int i = 0; i < RISES; i++) {
            squares[i] = products[i] > 0 ? products[i] * (products[i] / riseSums[0][i]) : 0;
            mostSquares = Math.max(mostSquares, squares[i]);
        }
        if (mostSquares == 0) {
            return 0;
        }
        float[] fits = new float[RISES];
        int best = 0;
        for (int i = 0; i < RISES; i++) {
            fits[i] = riseFits[i] + SQUARES_WEIGHT * squares[i] / mostSquares;
            best = fits[i] > fits[best] ? i : best;
        }
        if (fits[0] > fits[best] - 1) {
            return 0;
        }
        return RISE_MILLIS[fits[RISES - 1] > fits[best] - ENDED_LOG_RATIO ? RISES - 1 : best];
    }

    /** Empty if there are too few, or if many are NaN. */
    private float[] quantiles(float[] changes, float riseMillis) {
        int seen = Math.min(samples, SAMPLES);
        float[] sizes = new float[seen];
        int count = 0;
        for (int i = 0; i < seen; i++) {
            if (!Float.isNaN(changes[i])) {
                sizes[count++] = changes[i] / Shift.risen(Math.max(5000, sinceMillis[i]), riseMillis);
            }
        }
        if (count < Math.max(FEWEST_SAMPLES, seen * 9 / 10)) {
            return new float[0];
        }
        Arrays.sort(sizes, 0, count);
        float[] quantiles = new float[Shift.QUANTILES];
        for (int i = 0; i < quantiles.length; i++) {
            quantiles[i] = sizes[(2 * i + 1) * count / (2 * quantiles.length)];
        }
        return quantiles;
    }

    /** The distance between the quartiles, over the median. */
    private static float disagreement(float[] quantiles) {
        int quarter = quantiles.length / 4;
        return quarter == 0
                ? Float.POSITIVE_INFINITY
                : (quantiles[3 * quarter] - quantiles[quarter]) / (Math.abs(quantiles[2 * quarter]) + 1e-20f);
    }

    void write(ByteBuffer out) {
        Floats.write(out.putInt(samples).put((byte) (active ? 1 : 0)), fields);
        shift.write(out);
        Floats.write(out, riseFits);
    }

    void read(ByteBuffer in, int version) {
        samples = in.getInt();
        active = in.get() != 0;
        Floats.read(in, fields);
        shift = Shift.read(in);
        if (version > 1) {
            Floats.read(in, riseFits);
        }
    }
}
