package org.harbinger.core.forecast.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * A sensor's habits: how fast it moves up and down, overall and in each two-hour period of the day.
 *
 * <p>A rate is movement over exposure, in steps of ten minutes. For two states that is the hazard of leaving a state.
 * Other values wander, so their exposure grows with the root of the time. A sensor at the end of its kind's range is
 * not exposed in that direction: an empty dock says nothing about the demand for bikes. Periods are those of UTC, since a
 * habit needs no time zone.
 */
public final class Profile {
    public static final int UP = 0;
    public static final int DOWN = 1;
    public static final long STEP_MILLIS = 600_000;
    public static final long HOUR_MILLIS = 3_600_000;
    public static final long DAY_MILLIS = 24 * HOUR_MILLIS;

    /** The most history that a fit needs. */
    static final long FIT_MILLIS = 28 * DAY_MILLIS;

    private static final int PERIODS = 12;
    private static final int PERIOD_MILLIS = (int) (DAY_MILLIS / PERIODS);

    /** Two readings further apart than this cannot be pinned on a period. */
    static final long LONGEST_PAIR_MILLIS = 2 * HOUR_MILLIS;
    /** Evidence is capped at two weeks of steps, so that habits can change. */
    private static final float MOST_EXPOSURE = 14 * 144;
    /** Each period starts with this many steps at the overall rate. */
    private static final float PERIOD_PRIOR = 8;

    private static final float LEVELS_PER_LOG = 24;

    private final Kind kind;
    private final float[] rate = new float[2];
    private final float[] exposure = new float[2];
    /** The logarithm of each period's rate over the overall rate: first up, then down. */
    private final byte[] byPeriod = new byte[2 * PERIODS];

    private float highest;
    /** Kept only for a continuous value. */
    final Spikiness spikiness = new Spikiness();

    Profile(Kind kind) {
        this.kind = kind;
    }

    static int bytes(Packing layout) {
        return 2 * PERIODS
                + (layout == Packing.STATES ? 4 : 5) * Float.BYTES
                + (layout == Packing.TEXTURED ? Spikiness.BYTES : 0);
    }

    static int opposite(int direction) {
        return UP + DOWN - direction;
    }

    public static int sign(int direction) {
        return direction == UP ? 1 : -1;
    }

    /** Takes what a sensor did between two samples, in one direction. */
    interface Moves {
        void add(int direction, long middleMillis, float moved, float steps);
    }

    /** Fits to the part of a history from {@code fromMillis} to {@code toMillis}, and all from {@code resumeMillis}. */
    void fit(History history, Rhythm rhythm, long fromMillis, long toMillis, long resumeMillis) {
        clear();
        MovementTally tally = new MovementTally(PERIODS, PERIOD_MILLIS);
        Moves weighted = (direction, middleMillis, moved, steps) -> {
            float weight = rhythm.habitWeight(middleMillis);
            tally.add(direction, middleMillis, weight * moved, weight * steps);
            exposure[direction] += weight * steps;
            noteSpikiness(weight * moved, weight * steps);
        };
        walk(history, fromMillis, toMillis, weighted);
        walk(history, resumeMillis, Math.min(history.endMillis() + 1, toMillis + FIT_MILLIS), weighted);
        for (int direction = UP; direction <= DOWN; direction++) {
            double[] moved = tally.moved[direction];
            double[] exposed = tally.exposed[direction];
            rate[direction] =
                    exposure[direction] > 0 ? (float) (Arrays.stream(moved).sum() / exposure[direction]) : 0;
            exposure[direction] = Math.min(exposure[direction], MOST_EXPOSURE);
            for (int period = 0; rate[direction] > 0 && period < PERIODS; period++) {
                double ratio = (moved[period] / rate[direction] + PERIOD_PRIOR) / (exposed[period] + PERIOD_PRIOR);
                setRatio(direction * PERIODS + period, (float) ratio, 0.5f);
            }
        }
    }

    /** Passes on each move in a part of a history, and notes its highest value. */
    void walk(History history, long fromMillis, long toMillis, Moves moves) {
        History.Cursor cursor = history.cursor(fromMillis);
        long before = cursor.seek(fromMillis);
        while (before < toMillis) {
            double from = cursor.value();
            highest = Math.max(highest, Maths.narrow(from));
            long after = nextSample(kind, cursor, before);
            if (after < toMillis && after - before <= LONGEST_PAIR_MILLIS) {
                float steps = exposureOf(after - before, 0);
                for (int direction = UP; direction <= DOWN; direction++) {
                    if (canMove(direction, from)) {
                        moves.add(direction, (before + after) / 2, movement(direction, from, cursor.value()), steps);
                    }
                }
            }
            before = after;
        }
    }

    /** Walks a history about a step at a time, which for two states includes every change. */
    static long nextSample(Kind kind, History.Cursor cursor, long nowMillis) {
        long dueMillis = nowMillis + STEP_MILLIS;
        return kind.family() == Family.TWO_STATE ? cursor.seekOrChange(nowMillis, dueMillis) : cursor.seek(dueMillis);
    }

    /** Learns from two readings in a row. */
    void learn(double from, double to, long gapMillis, long timeMillis, Rhythm rhythm) {
        highest = Math.max(highest, Maths.narrow(to));
        if (gapMillis > LONGEST_PAIR_MILLIS) {
            return;
        }
        long middleMillis = timeMillis - gapMillis / 2;
        float weight = rhythm.habitWeight(middleMillis);
        float steps = weight * exposure(gapMillis, middleMillis);
        // A period has a byte, and most changes are less than one level. Rounding by a hash keeps their mean.
        float rounding = (HashCommon.murmurHash3(timeMillis) >>> 40) / (float) (1 << 24);
        for (int direction = UP; direction <= DOWN; direction++) {
            if (canMove(direction, from)) {
                float moved = weight * movement(direction, from, to);
                int at = direction * PERIODS + periodOf(middleMillis);
                exposure[direction] = Math.min(exposure[direction] + steps, MOST_EXPOSURE);
                rate[direction] += (moved - rate[direction] * steps) / exposure[direction];
                noteSpikiness(moved, steps);
                if (rate[direction] > Float.MIN_NORMAL) {
                    float known = PERIOD_PRIOR + exposure[direction] / PERIODS;
                    float ratio = Maths.exp(byPeriod[at] / LEVELS_PER_LOG);
                    setRatio(at, (ratio * known + moved / rate[direction]) / (known + steps), rounding);
                }
            }
        }
    }

    private void noteSpikiness(float moved, float steps) {
        if (kind.family() == Family.CONTINUOUS) {
            spikiness.add(moved, steps, exposure[UP] + exposure[DOWN]);
        }
    }

    /** The mean of both directions' overall rates. */
    public float speed() {
        return (rate[UP] + rate[DOWN]) / 2;
    }

    private void setRatio(int at, float ratio, float rounding) {
        byPeriod[at] = (byte) Math.floor(Maths.limit(Maths.log(ratio) * LEVELS_PER_LOG, 126) + rounding);
    }

    /** The exposure between two readings. A two-state sensor that changes fast can hide changes from them. */
    float exposure(long gapMillis, long middleMillis) {
        boolean hides = kind.family() == Family.TWO_STATE;
        return exposureOf(gapMillis, hides ? rateAt(UP, middleMillis) + rateAt(DOWN, middleMillis) : 0);
    }

    private float exposureOf(long gapMillis, float mixingRate) {
        float steps = (float) gapMillis / STEP_MILLIS;
        if (kind.family() != Family.TWO_STATE) {
            return Maths.sqrt(steps);
        }
        return mixingRate * steps < 0.01f ? steps : (1 - Maths.exp(-mixingRate * steps)) / mixingRate;
    }

    boolean canMove(int direction, double from) {
        return direction == UP ? from < kind.max() : from > kind.min();
    }

    private static float movement(int direction, double from, double to) {
        return Maths.narrow(Math.max(0, direction == UP ? to - from : from - to));
    }

    private static int periodOf(long timeMillis) {
        return Math.floorMod(Math.floorDiv(timeMillis, PERIOD_MILLIS), PERIODS);
    }

    /** The overall rate. For two states it is never zero: until seen, a stay is taken to last about an hour. */
    float rate(int direction) {
        if (kind.family() != Family.TWO_STATE) {
            return rate[direction];
        }
        return (rate[direction] * exposure[direction] + 0.5f) / (exposure[direction] + 3);
    }

    /** The logarithm of the rate at a time of day over the overall rate, blending the two nearest periods. */
    float logRatioAt(int direction, long timeMillis) {
        int sinceMidnight = (int) Math.floorMod(timeMillis - PERIOD_MILLIS / 2, DAY_MILLIS);
        int period = sinceMidnight / PERIOD_MILLIS;
        float share = (float) (sinceMidnight - period * PERIOD_MILLIS) / PERIOD_MILLIS;
        int earlier = byPeriod[direction * PERIODS + period];
        int later = byPeriod[direction * PERIODS + (period + 1) % PERIODS];
        return (earlier + share * (later - earlier)) / LEVELS_PER_LOG;
    }

    public float rateAt(int direction, long timeMillis) {
        return rate(direction) * Maths.exp(logRatioAt(direction, timeMillis));
    }

    /** About how often two readings this far apart differ, if the first is {@code value}. It errs on the low side. */
    float chanceOfChange(double value, long gapMillis) {
        float perStep = 0;
        for (int direction = UP; direction <= DOWN; direction++) {
            if (canMove(direction, value)) {
                perStep += switch (kind.family()) {
                    case TWO_STATE -> rate[direction];
                    case COUNT -> rate[direction] / (2 + 2 * rate[direction]);
                    case CONTINUOUS -> spikiness.leastShareMoving(speed());
                };
            }
        }
        float mixingRate = kind.family() == Family.TWO_STATE ? rate[UP] + rate[DOWN] : perStep;
        float steps = (float) gapMillis / STEP_MILLIS;
        return perStep == 0 ? 0 : perStep / mixingRate * (1 - Maths.exp(-mixingRate * steps));
    }

    /** How many steps of evidence lie behind a rate. */
    float evidence(int direction) {
        return exposure[direction];
    }

    /** The highest value seen, which stands in for a capacity. */
    public float highest() {
        return highest;
    }

    void clear() {
        Arrays.fill(rate, 0);
        Arrays.fill(exposure, 0);
        Arrays.fill(byPeriod, (byte) 0);
        highest = 0;
        spikiness.clear();
    }

    void write(ByteBuffer out, Packing layout) {
        out.putFloat(rate[UP]).putFloat(rate[DOWN]).putFloat(exposure[UP]).putFloat(exposure[DOWN]);
        if (layout != Packing.STATES) {
            out.putFloat(highest);
        }
        out.put(byPeriod);
        if (layout == Packing.TEXTURED) {
            spikiness.write(out);
        }
    }

    void read(ByteBuffer in, Packing layout) {
        rate[UP] = in.getFloat();
        rate[DOWN] = in.getFloat();
        exposure[UP] = in.getFloat();
        exposure[DOWN] = in.getFloat();
        highest = layout == Packing.STATES ? 1 : in.getFloat();
        in.get(byPeriod);
        if (layout == Packing.TEXTURED) {
            spikiness.read(in);
        }
    }

    boolean isSound() {
        return Track.areSizes(rate) && Track.areSizes(exposure) && Float.isFinite(highest) && spikiness.isSound();
    }
}
