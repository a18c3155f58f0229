package org.harbinger.core.arm;

import java.util.stream.Stream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.search.ShardSearch;

/**
 * Forecasts that take an armed sensor's silence as evidence. Any thread may ask; the table's writer tests.
 *
 * <p>A sensor that has crossed an edge is silent only if its report is on its way or lost, or its arm or its battery is
 * gone. So the chance of a crossing is the plain forecast's, times the chance of that. Each read of an armed sensor shows
 * whether its silence was true, which is how a shard learns how reliable its fleet is. A range that the arm's edges do not
 * decide gets the plain forecast.
 *
 * <p>A sensor that has spent its savings is muted, and its silence says nothing. It is also one that flutters, which the
 * plain forecast does not know. Whether it reports as soon as it may shows by how much that forecast is off.
 */
public final class ArmedOdds implements ShardSearch.Odds, EvidenceAge.Stretch {
    /** No last word lasts longer, unless the kind's own limit does. */
    static final long LONGEST_LIFE_MILLIS = 6 * 3_600_000;

    /** The mean time from a crossing to its commit, with the odd repeat. */
    private static final float DELAY_MILLIS = 3_000;
    /** Before any test: the part of w that is there at once, and the time in which an arm is lost. */
    private static final float LOST_AT_ONCE = 0.003f;

    private static final float LOST_IN_MILLIS = 200 * 3_600_000f;
    /** The part of reports that a crowded gateway misses: at the time, until each sensor has earned a repeat, and for good. */
    private static final float LOST_IN_A_CROWD = 0.6f;

    private static final float LOST_AFTER_A_CROWD = 0.08f;
    private static final float LOST_TO_A_CROWD = 0.01f;
    /** A crowd means that many sensors are crossing, which their forecasts may not know yet. */
    private static final float LEAST_RISK_IN_A_CROWD = 0.05f;
    /** A sensor's last saved transmission may be lost, or may have gone on a repeat that nobody heard. */
    private static final float LOST_WITH_NO_SPARE = 0.08f;
    /** Whatever cost a sensor its arm or its gateway may have moved it too, however sure its forecast is. */
    private static final float LEAST_RISK_IF_LOST = 0.02f;
    /** When silence contradicts a forecast, it is mostly the forecast that is wrong. */
    private static final float MOST_RISK_IF_LOST = 0.3f;
    /** Muted forecasts are tested as the gap ends. Earlier they overstate, since a sensor samples only now and then. */
    private static final float HOLDS_AT_FIRST = 0.1f;

    private static final float LEAST_RISK = 1e-4f;
    /** A report this soon after a sensor could make one was waiting to be made. */
    private static final long PROMPT_MILLIS = 10_000;

    private static final int MUTED_BINS = 10;

    private final Kind kind;
    private final Arms arms;
    private final ShardSearch.Odds plain;
    private final Correction losses = new Correction();
    /** By the square root of the plain forecast's risk. */
    private final Correction[] whileMuted =
            Stream.generate(Correction::new).limit(MUTED_BINS).toArray(Correction[]::new);

    public ArmedOdds(Kind kind, Arms arms, ShardSearch.Odds plain) {
        this.kind = kind;
        this.arms = arms;
        this.plain = plain;
    }

    /** How long a sensor's last word can last, for a kind with this limit. */
    public static long lifeMillis(long maxAgeMillis) {
        return Math.min(EvidenceAge.ARMED_AGES * maxAgeMillis, LONGEST_LIFE_MILLIS);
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
                out[i] = 1 - risk(arm, 1 - out[i], nowMillis);
            } else if (arm != null && arm.isOutside(asked)) {
                out[i] = risk(arm, out[i], nowMillis);
            }
        }
    }

    private float risk(HeldArm arm, float plainRisk, long nowMillis) {
        boolean usedUp = arm.state() == HeldArm.State.USED_UP;
        if (!(arm.wasWatched() || usedUp) || Float.isNaN(plainRisk)) {
            return plainRisk;
        }
        float ageMillis = Math.max(1, (float) (nowMillis - arm.wordMillis()));
        float risk = usedUp || nowMillis < arm.mutedUntilMillis()
                ? mutedRisk(arm, plainRisk, ageMillis)
                : watchedRisk(arm, plainRisk, ageMillis, nowMillis);
        return Math.max(Math.min(LEAST_RISK, plainRisk), risk);
    }

    private float mutedRisk(HeldArm arm, float plainRisk, float ageMillis) {
        float early = Math.max(0, 1 - ageMillis / (float) arm.terms().gapMillis());
        float factor = mutedBin(plainRisk).factor() * (1 - HOLDS_AT_FIRST * early);
        return Math.min(factor * plainRisk, Math.max(0.5f, plainRisk));
    }

    private float watchedRisk(HeldArm arm, float plainRisk, float ageMillis, long nowMillis) {
        float crowd = lostToCrowds(arm, nowMillis);
        float leastRisk = nowMillis < arm.crowdedUntilMillis() ? LEAST_RISK_IN_A_CROWD : LEAST_RISK_IF_LOST;
        float unheard = Math.min(1, (float) arm.blindMillisAt(nowMillis) / ageMillis + crowd);
        float late = Math.min(1, DELAY_MILLIS / ageMillis + (arm.hasNoSpare(nowMillis) ? LOST_WITH_NO_SPARE : 0));
        float lost = Math.min(1, unreliability() * usuallyLost(ageMillis));
        float ifHeard = lost * riskIfLost(plainRisk) + (1 - lost) * late * plainRisk;
        return unheard * Math.max(plainRisk, leastRisk) + (1 - unheard) * ifHeard;
    }

    private static float lostToCrowds(HeldArm arm, long nowMillis) {
        if (arm.crowdedUntilMillis() == 0) {
            return 0;
        }
        long sinceMillis = nowMillis - arm.crowdedUntilMillis();
        return sinceMillis < 0
                ? LOST_IN_A_CROWD
                : sinceMillis <= arm.terms().gapMillis() ? LOST_AFTER_A_CROWD : LOST_TO_A_CROWD;
    }

    private static float riskIfLost(float plainRisk) {
        return Math.clamp(plainRisk, LEAST_RISK_IF_LOST, MOST_RISK_IF_LOST);
    }

    private static float usuallyLost(float ageMillis) {
        return LOST_AT_ONCE + ageMillis / LOST_IN_MILLIS;
    }

    private Correction mutedBin(float plainRisk) {
        return whileMuted[Math.min(MUTED_BINS - 1, (int) (MUTED_BINS * Math.sqrt(plainRisk)))];
    }

    /** Tests what a sensor's silence was taken to mean against its next word, before the forecasts learn that. */
    public void test(int slot, double value, long atMillis, boolean reported) {
        HeldArm arm = arms.get(slot);
        if (arm == null || arm.state() != HeldArm.State.LIVE) {
            return;
        }
        Band band = new Band(arm.low(), arm.high());
        boolean crossed = !band.contains(value);
        long unmutedMillis = arm.mutedUntilMillis();
        if (unmutedMillis > arm.wordMillis() + PROMPT_MILLIS) {
            float plainRisk = chanceOfLeaving(slot, band, Math.min(atMillis, unmutedMillis));
            mutedBin(plainRisk).note(plainRisk, crossed && atMillis < unmutedMillis + PROMPT_MILLIS);
        }
        if (!reported
                && !arm.hasNoSpare(atMillis)
                && arm.blindMillisAt(atMillis) == 0
                && arm.crowdedUntilMillis() == 0) {
            float riskIfLost = riskIfLost(chanceOfLeaving(slot, band, atMillis));
            losses.note(usuallyLost((float) (atMillis - arm.wordMillis())) * riskIfLost, crossed);
        }
    }

    private float chanceOfLeaving(int slot, Band band, long atMillis) {
        float[] stays = new float[1];
        plain.probabilities(new int[] {slot}, 0, 1, band.range(), atMillis, stays);
        return Float.isNaN(stays[0]) ? 0 : 1 - stays[0];
    }

    /** How much oftener than at first expected silence has proved false. Losses come in lumps, so luck earns no trust. */
    public float unreliability() {
        return Math.max(1, losses.factor());
    }

    /** Starts from what another replica had learnt. */
    public void setUnreliability(float learnt) {
        losses.start(learnt);
    }

    @Override
    public long limitMillis(int slot, Range range, long maxAgeMillis) {
        HeldArm arm = arms.get(slot);
        if (arm == null) {
            return maxAgeMillis;
        }
        if (arm.state() == HeldArm.State.USED_UP) {
            // It flutters, and what is known of such forecasts reaches no further than a gap. So it is soon armed anew.
            return Math.min(maxAgeMillis, arm.terms().gapMillis());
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
    public void lastReads(int[] slots, int from, int to, long[] readMillis, boolean[] stuck) {
        plain.lastReads(slots, from, to, readMillis, stuck);
    }

    @Override
    public boolean isStuck(int slot) {
        return plain.isStuck(slot);
    }
}
