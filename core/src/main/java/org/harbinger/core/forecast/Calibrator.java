package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.floats.FloatUnaryOperator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.softstate.SoftState;

/**
 * Makes stated chances come true as often as they say. Each reading tests what this replica had stated about its sensor,
 * and a chance is then replaced by how often such chances have lately held. What a replica was asked is its own affair,
 * so replicas differ in this. Each saves its own in its snapshots.
 *
 * <p>It shifts the log odds, along a line through a few knots. There is a line for a fresh reading and for an old one, each
 * in a calm district and in one that has moved, and a forecast blends the four. Those are what the planner picks its reads
 * by, so within one of them the sensors that are read stand for those that are not. A shift has a slow part for a network's
 * lasting faults, and a quick one for the spells in which many sensors err alike.
 *
 * <p>Once continuous levels have moved, what matters is not a reading's age but whether it came before the move. A forecast from such a reading
 * guesses how far the sensor follows, and errs in quite another way than one that has seen it. So those are the two moved lines.
 * A sensor that has been read since the move ended is forecast by its own curve again, and takes the calm lines.
 *
 * <p>It never reverses the order of a sensor's chances, so ranges still agree. Any thread may apply it.
 */
final class Calibrator {
    /**
     * What a forecast rests on.
     *
     * @param ageMillis of the sensor's last reading
     * @param moved the chance that its district has moved; for a continuous value, how far the forecast rests on that
     * @param predatesMove whether that reading is from before the move
     */
    record Basis(long ageMillis, float moved, boolean predatesMove) {}

    /** Log odds, closest where an error in them matters most. */
    private static final float[] KNOTS = {-9.2f, -6, -4, -2.6f, -1.6f, -0.8f, 0, 0.8f, 1.6f, 2.6f, 4, 6, 9.2f};

    private static final float SUREST = KNOTS[KNOTS.length - 1];
    /** Risks beyond these log odds come true in bursts. A lull says little, so it never lowers them. */
    private static final float RARE = 4;
    /** Nearly all tests are of rare risks that held, and say little each. One in so many stands for the rest. */
    private static final int THINNING = 8;

    // The bits of a line's number.
    private static final int OLD = 1;
    private static final int MOVED = 2;
    private static final int LINES = 4;
    private static final int CELLS = LINES * KNOTS.length;

    static final int BYTES = Long.BYTES + 2 * LogOddsFilter.bytes(CELLS) + 2 * CELLS * Float.BYTES;

    /** Few readings test a younger forecast, so its correction shrinks with its age. */
    private static final float FRESH_MILLIS = Curve.FIRST_KNOT_MILLIS;

    /** Moving levels are read again this many times as soon, which tests their young forecasts. */
    private static final float MOVED_HASTE = 6;

    private static final long PUBLISH_MILLIS = 2000;

    /** More than this is a broken model. Mending that at once would hide it from the estimate of errors, and its warning. */
    private static final float LARGEST_SPELL = 2.5f;

    /** A district's hypotheses learn from the same readings, and a few dozen of two states would mostly add noise to that. */
    private static final float STATE_SPELL_WEIGHT = 0.25f;

    private static final float LAG_MILLIS = Profile.HOUR_MILLIS / 4f;

    /** A move's spread may be too wide or too narrow, which scales the log odds by about this much, up to the next. */
    private static final float SHARPNESS_DEVIATION = 0.6f;

    private static final float SHARPENED_LOG_ODDS = 2.6f;

    /** A network knows least about its tails, which are an extrapolation. */
    private static final float[][] FAULTS = covariance(logOdds -> 0.3f * (1 + Maths.square(logOdds / RARE)), 0);

    private static final float[][] SPELLS = covariance(Calibrator::spellDeviation, 0);
    private static final float[][] LEVEL_SPELLS = covariance(Calibrator::spellDeviation, SHARPNESS_DEVIATION);

    /** Whether the kind is continuous. Counts move in steps, and were calibrated worse when they were treated as levels. */
    private final boolean levels;

    private final LogOddsFilter slow = new LogOddsFilter(FAULTS, Profile.DAY_MILLIS / 2);
    private final LogOddsFilter quick;
    /**
     * A move of two states takes many readings to recognise, and they would pass for a spell of the whole shard. So there only
     * the districts that have moved share a spell, which pools what each has too few readings to show.
     */
    private final int firstSpellCell;

    private final float spellWeight;
    /** The slow shifts, followed with a lag, so that one burst of failures is not taken for a lasting fault. */
    private final float[] lasting = new float[CELLS];
    /** The share of each cell in the test in hand. */
    private final float[] shares = new float[CELLS];

    private int thinned;
    private long publishedMillis;
    private volatile float[] shifts = new float[CELLS];

    Calibrator(Family family) {
        levels = family == Family.CONTINUOUS;
        quick = new LogOddsFilter(levels ? LEVEL_SPELLS : SPELLS, Profile.HOUR_MILLIS / 10);
        firstSpellCell = family == Family.TWO_STATE ? MOVED * KNOTS.length : 0;
        spellWeight = family == Family.TWO_STATE ? STATE_SPELL_WEIGHT : 1;
    }

    /** Corrects a chance of being at least at some edge. */
    float correct(float chance, Basis basis) {
        float[] cells = shifts;
        float logOdds = logOddsOf(chance);
        int knot = knotBefore(logOdds);
        float along = shareOfSpan(knot, logOdds);
        float old = oldness(basis.ageMillis);
        for (int line = 0; line < LINES; line++) {
            int at = line * KNOTS.length + knot;
            logOdds += share(line, old, basis) * (cells[at] + along * (cells[at + 1] - cells[at]));
        }
        return chance + tested(basis) * (Maths.sigmoid(logOdds) - chance);
    }

    /** Takes an uncorrected chance of being at least at an edge, and whether the next reading was. It counts as so many tests. */
    void learn(float chance, Basis basis, boolean reached, float tests, long nowMillis) {
        if (Math.abs(nowMillis - publishedMillis) >= PUBLISH_MILLIS) {
            publish(nowMillis);
        }
        float logOdds = logOddsOf(chance);
        boolean expected = (reached ? logOdds : -logOdds) > RARE;
        if (Float.isNaN(logOdds) || (expected && ++thinned % THINNING != 0)) {
            return;
        }
        int knot = knotBefore(logOdds);
        float along = shareOfSpan(knot, logOdds);
        float old = oldness(basis.ageMillis);
        Arrays.fill(shares, 0);
        for (int line = 0; line < LINES; line++) {
            shares[line * KNOTS.length + knot] = share(line, old, basis) * (1 - along);
            shares[line * KNOTS.length + knot + 1] = share(line, old, basis) * along;
        }
        float weight = tests * (expected ? THINNING : 1) * Maths.square(tested(basis));
        slow.learn(shares, logOdds, reached, weight);
        if (firstSpellCell == 0 || basis.moved > 0) {
            for (int cell = 0; cell < CELLS; cell++) {
                logOdds += shares[cell] * lasting[cell];
            }
            Arrays.fill(shares, 0, firstSpellCell, 0);
            quick.learn(shares, logOdds, reached, spellWeight * weight);
        }
    }

    boolean hasLearnt() {
        return publishedMillis != 0;
    }

    void write(ByteBuffer out) {
        Floats.write(out.putLong(publishedMillis), lasting, shifts);
        slow.write(out);
        quick.write(out);
    }

    /** Only before any other thread has it. */
    void read(ByteBuffer in) {
        publishedMillis = in.getLong();
        Floats.read(in, lasting, shifts);
        slow.read(in);
        quick.read(in);
    }

    private static float logOddsOf(float chance) {
        return Maths.limit(Maths.log(chance) - Maths.log(1 - chance), SUREST);
    }

    private static int knotBefore(float logOdds) {
        int knot = 0;
        while (knot < KNOTS.length - 2 && KNOTS[knot + 1] <= logOdds) {
            knot++;
        }
        return knot;
    }

    private static float shareOfSpan(int knot, float logOdds) {
        return Math.clamp((logOdds - KNOTS[knot]) / (KNOTS[knot + 1] - KNOTS[knot]), 0, 1);
    }

    private float tested(Basis basis) {
        float haste = levels ? 1 + (MOVED_HASTE - 1) * basis.moved : 1;
        return Math.min(1, haste * basis.ageMillis / FRESH_MILLIS);
    }

    /** From 0 for a fresh reading to 1 at the curve's second stride. */
    private static float oldness(long ageMillis) {
        return Math.clamp(Maths.log(ageMillis / FRESH_MILLIS) / Maths.log(Curve.STRIDE_MILLIS / FRESH_MILLIS), 0, 1);
    }

    private float share(int line, float oldness, Basis basis) {
        boolean moved = (line & MOVED) != 0;
        float beforeMove = basis.predatesMove ? 1 : 0;
        float old = moved && levels ? beforeMove : oldness;
        return ((line & OLD) == 0 ? 1 - old : old) * (moved ? basis.moved : 1 - basis.moved);
    }

    private void publish(long nowMillis) {
        long millis = Math.abs(nowMillis - publishedMillis);
        slow.fade(millis);
        quick.fade(millis);
        float caughtUp = 1 - Maths.exp(-millis / LAG_MILLIS);
        publishedMillis = nowMillis;
        float[] corrected = new float[CELLS];
        for (int cell = 0; cell < CELLS; cell++) {
            lasting[cell] += caughtUp * (slow.shifts[cell] - lasting[cell]);
            float stated = KNOTS[cell % KNOTS.length];
            float riskier = -Math.signum(stated);
            float spell = cell < firstSpellCell ? 0 : Maths.limit(quick.shifts[cell], LARGEST_SPELL);
            float raised = Math.max(0, riskier * lasting[cell] + Math.max(0, riskier * spell));
            corrected[cell] = stated + (Math.abs(stated) >= RARE ? riskier * raised : lasting[cell] + spell);
        }
        for (float cell : corrected) {
            SoftState.requireFinite(cell);
        }
        shifts = orderedShifts(corrected);
    }

    /** Each cell goes halfway between the most of its line up to it and the least from it on, which never falls. */
    private static float[] orderedShifts(float[] corrected) {
        float[] ordered = new float[CELLS];
        for (int first = 0; first < CELLS; first += KNOTS.length) {
            float most = -Float.MAX_VALUE;
            float least = Float.MAX_VALUE;
            for (int up = first, down = first + KNOTS.length - 1; down >= first; up++, down--) {
                most = Math.max(most, corrected[up]);
                least = Math.min(least, corrected[down]);
                ordered[up] += most / 2 - KNOTS[up - first];
                ordered[down] += least / 2;
            }
        }
        return ordered;
    }

    private static float spellDeviation(float logOdds) {
        return 0.55f * (1 + Math.abs(logOdds) / SUREST);
    }

    /** Cells shift together: most if their knots are near, and somewhat across lines. They shift further after a move, where each line has a sharpness of its own. */
    private static float[][] covariance(FloatUnaryOperator deviationAt, float sharpness) {
        float[] deviations = new float[CELLS];
        float[] sharpenings = new float[CELLS];
        for (int cell = 0; cell < CELLS; cell++) {
            boolean moved = ((cell / KNOTS.length) & MOVED) != 0;
            deviations[cell] = deviationAt.apply(KNOTS[cell % KNOTS.length]) * (moved ? 1.5f : 1);
            sharpenings[cell] = moved ? sharpness * Maths.limit(KNOTS[cell % KNOTS.length], SHARPENED_LOG_ODDS) : 0;
        }
        float[][] covariance = new float[CELLS][CELLS];
        for (int a = 0; a < CELLS; a++) {
            for (int b = 0; b < CELLS; b++) {
                int knotsApart = Math.abs(a % KNOTS.length - b % KNOTS.length);
                int bitsApart = Integer.bitCount((a / KNOTS.length) ^ (b / KNOTS.length));
                float alike = Maths.exp(-knotsApart / 3f - bitsApart);
                covariance[a][b] =
                        deviations[a] * deviations[b] * alike + (bitsApart == 0 ? sharpenings[a] * sharpenings[b] : 0);
            }
        }
        return covariance;
    }
}
