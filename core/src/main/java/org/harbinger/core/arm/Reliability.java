package org.harbinger.core.arm;

import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.harbinger.core.search.ShardSearch;

/**
 * What a shard has learnt of its armed sensors: how often they lose their arms, and how often they have crossed an edge when
 * they look. One thread writes; any may read.
 *
 * <p>Each read of an armed sensor tests its silence. Each of its looks is a free test too, since it reports then if and only
 * if it has crossed. Look 0 ends its mute, and of the later ones only 1, 2, 4 and so on are tested, which bounds the work.
 */
final class Reliability {
    /** Whatever cost a sensor its arm or its gateway may have moved it too, however sure its forecast is. */
    static final float LEAST_RISK_IF_LOST = 0.02f;
    /** When silence contradicts a forecast, it is mostly the forecast that is wrong. */
    private static final float MOST_RISK_IF_LOST = 0.3f;
    /** Before any test: the chance that an arm is lost at once, and the time in which it is lost. */
    private static final float LOST_AT_ONCE = 0.003f;

    private static final float LOST_IN_MILLIS = 200 * 3_600_000f;
    /** A report this soon after a look was made by it. Looks much closer together cannot be told apart. */
    private static final long PROMPT_MILLIS = 4_000;
    /** A smaller risk is not worth the time that correcting it takes. */
    private static final float LEAST_CORRECTED = 0.002f;

    private static final float TREND_REPORTS = 12;

    /** A look that is to be tested, if the sensor has said nothing since its observation of this time. */
    private record Look(int slot, long wordMillis, long number, long atMillis) {}

    private final Arms arms;
    private final ShardSearch.Odds plain;
    private final Correction losses = new Correction();
    private final Recalibration afterAReport = new Recalibration();
    private final Recalibration inAPeriod = new Recalibration();
    private final PriorityQueue<Look> looks = new PriorityQueue<>(Comparator.comparingLong(Look::atMillis));
    /**
     * The slots that have a look in that queue. Any other, such as one whose arm came in a snapshot, would show its
     * crossings and none of its silences.
     */
    private final BitSet followed = new BitSet();

    /** Of the last few reports: the share that rose over an edge, less the share that fell under one. */
    private volatile float rising;

    Reliability(Arms arms, ShardSearch.Odds plain) {
        this.arms = arms;
        this.plain = plain;
    }

    static float riskIfLost(float plainRisk) {
        return Math.clamp(plainRisk, LEAST_RISK_IF_LOST, MOST_RISK_IF_LOST);
    }

    float chanceOfLoss(HeldArm arm, long nowMillis) {
        return Math.min(1, lossFactor() * usualChanceOfLoss(arm, nowMillis));
    }

    private static float usualChanceOfLoss(HeldArm arm, long nowMillis) {
        return LOST_AT_ONCE + arm.ageMillis(nowMillis) / LOST_IN_MILLIS;
    }

    /** Losses come in lumps, so luck earns no trust. */
    float lossFactor() {
        return Math.max(1, losses.factor());
    }

    void setLossFactor(float learnt) {
        losses.start(learnt);
    }

    /** From 0 if the last few reports all went the other way, to 2 if they all went this one. */
    float trend(Exit exit) {
        return 1 + (float) exit.way() * rising;
    }

    float mutedRisk(HeldArm arm, float plainRisk, Exit exit, long nowMillis) {
        return arm.byReport() ? afterAReport.risk(plainRisk, arm.ageMillis(nowMillis), exit) : plainRisk;
    }

    /** The chance that a sensor which has been silent so far crosses within one period. */
    float riskInAPeriod(HeldArm arm, float plainRisk, Exit exit, long nowMillis) {
        float steady = steadyPart(arm, plainRisk, nowMillis);
        return steady < LEAST_CORRECTED ? steady : inAPeriod.risk(steady, arm.ageMillis(nowMillis), exit);
    }

    /** One period's part of a risk that has grown steadily. */
    private static float steadyPart(HeldArm arm, float plainRisk, long nowMillis) {
        return plainRisk * Math.min(1, (float) arm.terms().periodMillis() / arm.ageMillis(nowMillis));
    }

    /** A crossing that a read finds may only have been waiting for a look, so a loss gets its share of the blame. */
    void testLoss(HeldArm arm, float plainRisk, float statedRisk, boolean crossed, long atMillis) {
        float blame = chanceOfLoss(arm, atMillis) * riskIfLost(plainRisk) / statedRisk;
        losses.note(usualChanceOfLoss(arm, atMillis) * riskIfLost(plainRisk), crossed ? blame : 0);
    }

    void follow(int slot) {
        HeldArm arm = arms.get(slot);
        followed.clear(slot);
        if (arm != null && isTestable(arm)) {
            followed.set(slot);
            looks.add(new Look(slot, arm.wordMillis(), 0, arm.mutedUntilMillis()));
        }
    }

    void testLooks(int slot, double value, long atMillis, boolean reported) {
        testSilentLooks(atMillis);
        HeldArm arm = arms.get(slot);
        if (arm == null) {
            return;
        }
        int went = value < arm.low() ? -1 : value < arm.high() ? 0 : 1;
        if (reported) {
            float before = rising;
            rising = before + ((float) went - before) / TREND_REPORTS;
        }
        if (!isTestable(arm) || !followed.get(slot)) {
            return;
        }
        long sinceMillis = Math.max(0, atMillis - PROMPT_MILLIS - arm.mutedUntilMillis());
        long look = Math.ceilDiv(sinceMillis, Math.max(1, arm.terms().periodMillis()));
        // A report between looks is a leap. Silence rules those out, so they must not count against it.
        boolean leapt = arm.terms().reserve() > 0 && atMillis < lookMillis(arm, look) - PROMPT_MILLIS;
        if (reported ? Long.bitCount(look) <= 1 && !leapt : look == 0) {
            learn(slot, arm, look, reported ? lookMillis(arm, look) : atMillis, went);
        }
    }

    /** Waiting for these sensors' next words would count every crossing at once, and its absence only hours later. */
    private void testSilentLooks(long nowMillis) {
        while (!looks.isEmpty() && looks.element().atMillis() + PROMPT_MILLIS < nowMillis) {
            Look look = looks.remove();
            HeldArm arm = arms.get(look.slot());
            if (arm == null || arm.wordMillis() != look.wordMillis()) {
                continue;
            }
            followed.clear(look.slot());
            if (isTestable(arm)) {
                learn(look.slot(), arm, look.number(), look.atMillis(), 0);
                long next = Math.max(1, 2 * look.number());
                if (hasLooks(arm) && lookMillis(arm, next) < arm.wordMillis() + ArmedOdds.LONGEST_LIFE_MILLIS) {
                    followed.set(look.slot());
                    looks.add(new Look(look.slot(), look.wordMillis(), next, lookMillis(arm, next)));
                }
            }
        }
    }

    /** {@code went} is 1 if the value rose over an edge, -1 if it fell under one, and otherwise 0. */
    private void learn(int slot, HeldArm arm, long look, long atMillis, int went) {
        if (arm.isAfterRush(atMillis) || !(look == 0 ? arm.byReport() : hasLooks(arm))) {
            return;
        }
        for (int way = -1; way <= 1; way += 2) {
            Band side = way > 0
                    ? new Band(Double.NEGATIVE_INFINITY, arm.high())
                    : new Band(arm.low(), Double.POSITIVE_INFINITY);
            Exit exit = Exit.from(side, arm);
            if (exit.way() == way) {
                float plainRisk = side.chanceOfLeaving(plain, slot, atMillis);
                float steady = steadyPart(arm, plainRisk, atMillis);
                if (look == 0) {
                    afterAReport.learn(plainRisk, arm.ageMillis(atMillis), exit, went == way);
                } else if (steady >= LEAST_CORRECTED) {
                    inAPeriod.learn(steady, arm.ageMillis(atMillis), exit, went == way);
                }
            }
        }
    }

    private static long lookMillis(HeldArm arm, long look) {
        return arm.mutedUntilMillis() + look * arm.terms().periodMillis();
    }

    private static boolean hasLooks(HeldArm arm) {
        return arm.terms().periodMillis() > 2 * PROMPT_MILLIS;
    }

    private static boolean isTestable(HeldArm arm) {
        return arm.isListenedTo()
                && arm.crowdedUntilMillis() == 0
                && arm.mutedUntilMillis() > arm.wordMillis() + 2 * PROMPT_MILLIS;
    }
}
