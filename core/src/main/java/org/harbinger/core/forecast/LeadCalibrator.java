package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2FloatFunction;
import java.nio.ByteBuffer;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;

/**
 * Corrects the chances of a continuous value at a later time. The network and the {@link Calibrator} learn only from the step between
 * one reading and the next, which is short for a sensor near an edge. A slow drift and a rare surge hardly show in that.
 *
 * <p>So a shard keeps a few <em>trials</em>: forecasts for up to an hour ahead. Each is tested by its sensor's first reading after it
 * is due, whatever was read in between. They teach three shifts of the log odds, which grow with the lead: one upward, one toward
 * an even chance, and one that raises small risks (Platt scaling, with a term for the tails).
 *
 * <p>Its open trials are not stored. It never reverses the order of two chances. Any thread may correct; the rest is the writer's. See
 * journal/later-times.md.
 */
final class LeadCalibrator {
    private static final long TRIAL_EVERY_MILLIS = 2_000;
    private static final int MOST_TRIALS = 2_048;
    private static final long LEAST_LEAD_MILLIS = Profile.HOUR_MILLIS / 6;
    /** A trial has its chance at each multiple of this, since the reading that tests it may come well after it is due. */
    private static final long STEP_MILLIS = Profile.HOUR_MILLIS / 3;

    private static final int STEPS = 6;

    private static final int TERMS = 3;
    static final int BYTES = LogOddsFilter.bytes(TERMS) + TERMS * Float.BYTES;
    private static final float[][] PRIOR = {{0.1f, 0, 0}, {0, 0.1f, 0}, {0, 0, 0.1f}};
    /** With a memory of half a day it chased the weather, which had turned by the time that a trial showed it. */
    private static final long MEMORY_MILLIS = 8 * Profile.DAY_MILLIS;
    /** Small risks come true in bursts, so a lull says little. An hour ahead their log odds are always raised by this much. */
    private static final float LEAST_TAIL_SHIFT = 0.6f;
    /** Up to this, the corrected log odds still rise with the stated ones. */
    private static final float LARGEST_SHIFT = 1.5f;

    private record Trial(long madeMillis, long dueMillis, double edge, float[] chances) {}

    private final Int2ObjectLinkedOpenHashMap<Trial> trials = new Int2ObjectLinkedOpenHashMap<>();
    private final LogOddsFilter filter = new LogOddsFilter(PRIOR, MEMORY_MILLIS);
    private long triedMillis;
    private volatile float[] shifts = {0, 0, LEAST_TAIL_SHIFT};

    float correct(float chance, long leadMillis) {
        if (leadMillis == 0 || !(chance > 0 && chance < 1)) {
            return chance;
        }
        float[] learnt = shifts;
        float logOdds = logOddsOf(chance);
        float shift = 0;
        for (int term = 0; term < TERMS; term++) {
            shift += learnt[term] * share(term, logOdds, leadMillis);
        }
        return Maths.sigmoid(logOdds + shift);
    }

    void write(ByteBuffer out) {
        Floats.write(out, shifts);
        filter.write(out);
    }

    /** Only before any other thread has it. */
    void read(ByteBuffer in) {
        Floats.read(in, shifts);
        filter.read(in);
    }

    private static float logOddsOf(float chance) {
        return Maths.log(chance) - Maths.log(1 - chance);
    }

    private static float share(int term, float logOdds, long leadMillis) {
        float ofLead = Math.min(1, (float) leadMillis / Profile.HOUR_MILLIS);
        float middle = Maths.limit(logOdds, 2);
        return ofLead
                * switch (term) {
                    case 0 -> 1;
                    case 1 -> -middle / 2;
                    default -> -Maths.limit(logOdds - middle, 2) / 2;
                };
    }

    /** Says whether it is time for another trial, and if so takes that as made. */
    boolean wantsTrial(long nowMillis) {
        long millis = Math.abs(nowMillis - triedMillis);
        if (millis < TRIAL_EVERY_MILLIS) {
            return false;
        }
        triedMillis = nowMillis;
        filter.fade(Math.min(millis, LEAST_LEAD_MILLIS));
        return true;
    }

    /** Begins a trial, given the uncorrected chance of being at least at an edge after each lead. A sensor has one at a time. */
    void begin(int slot, double edge, long nowMillis, Long2FloatFunction chanceAfter) {
        Trial open = trials.get(slot);
        if (open != null && Math.abs(nowMillis - open.madeMillis) < STEPS * STEP_MILLIS) {
            return;
        }
        float[] chances = new float[STEPS + 1];
        for (int step = 0; step <= STEPS; step++) {
            chances[step] = chanceAfter.get(step * STEP_MILLIS);
        }
        long leadMillis = LEAST_LEAD_MILLIS
                + Math.floorMod(HashCommon.murmurHash3(nowMillis), Profile.HOUR_MILLIS - LEAST_LEAD_MILLIS);
        trials.putAndMoveToLast(slot, new Trial(nowMillis, nowMillis + leadMillis, edge, chances));
        if (trials.size() > MOST_TRIALS) {
            trials.removeFirst();
        }
    }

    /** Takes each reading. */
    void test(int slot, double value, long timeMillis) {
        Trial trial = trials.get(slot);
        if (trial == null || timeMillis < trial.dueMillis) {
            return;
        }
        trials.remove(slot);
        long leadMillis = timeMillis - trial.madeMillis;
        if (leadMillis < STEPS * STEP_MILLIS) {
            int step = (int) (leadMillis / STEP_MILLIS);
            float along = (float) (leadMillis % STEP_MILLIS) / STEP_MILLIS;
            learn((1 - along) * trial.chances[step] + along * trial.chances[step + 1], leadMillis, value >= trial.edge);
        }
    }

    private void learn(float chance, long leadMillis, boolean reached) {
        if (!(chance > 0 && chance < 1)) {
            return;
        }
        float logOdds = logOddsOf(Doubt.doubted(chance));
        float[] shares = new float[TERMS];
        for (int term = 0; term < TERMS; term++) {
            shares[term] = share(term, logOdds, leadMillis);
        }
        filter.learn(shares, logOdds + LEAST_TAIL_SHIFT * shares[2], reached, 1);
        float toEven = Maths.limit(filter.shifts[1], LARGEST_SHIFT);
        float tails = LEAST_TAIL_SHIFT + Math.max(-toEven, filter.shifts[2]);
        float[] next = {Maths.limit(filter.shifts[0], LARGEST_SHIFT), toEven, Maths.limit(tails, LARGEST_SHIFT)};
        if (Float.isFinite(next[0] + next[1] + next[2])) {
            shifts = next;
        }
    }
}
