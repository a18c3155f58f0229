package org.harbinger.core.arm;

import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.search.ShardSearch;

/**
 * Forecasts that take an armed sensor's silence as evidence. Any thread may ask; the table's writer tests.
 *
 * <p>Had the sensor crossed an edge, it would be silent only with some chance w: its report may be on its way or lost,
 * its arm lost or its battery dead. By Bayes' rule silence multiplies the forecast's odds of a crossing by w. Each read
 * of an armed sensor shows whether its silence was true, which is how a shard learns w for its fleet. A range that the
 * arm's edges do not decide gets the plain forecast.
 */
public final class ArmedOdds implements ShardSearch.Odds, EvidenceAge.Stretch {
    /** While an arm decides a range, the last word lasts this many times the kind's limit, up to the longest. */
    private static final int LIFE_FACTOR = 4;

    static final long LONGEST_LIFE_MILLIS = 6 * 3_600_000;

    /** The mean time from a crossing to its commit, with the odd repeat. */
    private static final float DELAY_MILLIS = 3_000;
    /** Before any test: the part of w that is there at once, and the time in which an arm is lost. */
    private static final float LOST_AT_ONCE = 0.003f;

    private static final float LOST_IN_MILLIS = 200 * 3_600_000f;
    /** The part of reports that a crowded gateway is taken to miss. */
    private static final float LOST_IN_A_CROWD = 0.25f;

    private static final float PRIOR_FAILURES = 3;
    private static final float REMEMBERED_FAILURES = 100;
    /** A forecast that has been contradicted by hours of silence is not believed beyond this. */
    private static final float MOST_ODDS = 10;

    private static final float LEAST_RISK = 1e-4f;

    private final Kind kind;
    private final Arms arms;
    private final ShardSearch.Odds plain;
    private float failures = PRIOR_FAILURES;
    private float expectedFailures = PRIOR_FAILURES;
    /** How much oftener than at first expected silence has proved false. */
    private volatile float unreliability = 1;

    public ArmedOdds(Kind kind, Arms arms, ShardSearch.Odds plain) {
        this.kind = kind;
        this.arms = arms;
        this.plain = plain;
    }

    /** How long a sensor's last word can last, for a kind with this limit. */
    public static long lifeMillis(long maxAgeMillis) {
        return Math.min(LIFE_FACTOR * maxAgeMillis, LONGEST_LIFE_MILLIS);
    }

    @Override
    public void probabilities(int[] slots, int from, int to, Range range, long nowMillis, float[] out) {
        plain.probabilities(slots, from, to, range, nowMillis, out);
        if (arms.isEmpty()) {
            return;
        }
        Band asked = Band.of(range, kind);
        for (int i = from; i < to; i++) {
            HeldArm arm = arms.get(slots[i]);
            if (arm != null && arm.isInside(asked)) {
                out[i] = 1 - risk(1 - out[i], silenceDespiteCrossing(arm, nowMillis, unreliability));
            } else if (arm != null && arm.isOutside(asked)) {
                out[i] = risk(out[i], silenceDespiteCrossing(arm, nowMillis, unreliability));
            }
        }
    }

    private static float risk(float plainRisk, float silence) {
        if (silence == 1) {
            return plainRisk;
        }
        float odds = silence * Math.min(MOST_ODDS, plainRisk / (1 - plainRisk));
        return Math.max(Math.min(LEAST_RISK, plainRisk), odds / (1 + odds));
    }

    private static float silenceDespiteCrossing(HeldArm arm, long nowMillis, float unreliability) {
        float ageMillis = (float) (nowMillis - arm.wordMillis());
        if (ageMillis <= DELAY_MILLIS || nowMillis < arm.mutedUntilMillis() + (long) DELAY_MILLIS) {
            return 1;
        }
        float unheard = (DELAY_MILLIS + (float) arm.blindMillisAt(nowMillis)) / ageMillis;
        float lost = unreliability * (LOST_AT_ONCE + ageMillis / LOST_IN_MILLIS);
        return Math.min(1, unheard + lost + (arm.state() == HeldArm.State.CROWDED ? LOST_IN_A_CROWD : 0));
    }

    /** Tests a sensor's silence against a reading that the forecasts have not yet learnt. */
    public void test(int slot, double value, long atMillis) {
        HeldArm arm = arms.get(slot);
        if (arm == null || arm.state() != HeldArm.State.LIVE || atMillis < arm.mutedUntilMillis()) {
            return;
        }
        Band band = new Band(arm.low(), arm.high());
        float[] stayed = new float[1];
        plain.probabilities(new int[] {slot}, 0, 1, band.range(), atMillis, stayed);
        if (Float.isNaN(stayed[0])) {
            return;
        }
        float kept = Math.min(1, REMEMBERED_FAILURES / Math.max(failures, expectedFailures));
        failures = kept * failures + (band.contains(value) ? 0 : 1);
        expectedFailures = kept * expectedFailures + risk(1 - stayed[0], silenceDespiteCrossing(arm, atMillis, 1));
        unreliability = Math.max(0.25f, failures / expectedFailures);
    }

    public float unreliability() {
        return unreliability;
    }

    /** Starts from what another replica had learnt. */
    public void setUnreliability(float learnt) {
        failures = expectedFailures * learnt;
        unreliability = learnt;
    }

    @Override
    public long limitMillis(int slot, Range range, long maxAgeMillis) {
        HeldArm arm = arms.get(slot);
        if (arm == null) {
            return maxAgeMillis;
        }
        Band asked = Band.of(range, kind);
        if (!arm.isInside(asked) && !arm.isOutside(asked)) {
            return maxAgeMillis;
        }
        // Time in which a report would have gone unheard counts against the kind's own limit.
        long watchedMillis =
                Math.min(arm.blindSinceMillis(), arm.wordMillis() + LONGEST_LIFE_MILLIS) - arm.wordMillis();
        long limitMillis = arm.blindMillis() > maxAgeMillis ? 0 : watchedMillis + maxAgeMillis - arm.blindMillis();
        return Math.max(maxAgeMillis, Math.min(limitMillis, lifeMillis(maxAgeMillis)));
    }

    @Override
    public long lastReadMillis(int slot) {
        return plain.lastReadMillis(slot);
    }

    @Override
    public boolean isStuck(int slot) {
        return plain.isStuck(slot);
    }
}
