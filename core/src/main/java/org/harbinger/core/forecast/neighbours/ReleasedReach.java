package org.harbinger.core.forecast.neighbours;

import java.util.List;
import org.harbinger.core.forecast.model.Profile;
import org.jspecify.annotations.Nullable;

/**
 * {@link Outlook#reach} by {@code LearningRules.UNCORROBORATED}. A district's {@link Hedge} is stored and rests on it, so a replica
 * must get the very number that one of release 0.4.0 does. That release gave little weight to a move which one reading alone had shown.
 */
final class ReleasedReach {
    private static final float MOST_UNCONFIRMED = 0.3f;
    private static final float WILD_REACHES = 1.5f;

    private ReleasedReach() {}

    static float of(District district, long nowMillis) {
        if (district.terms().areOfStates()) {
            return district.outlook.reach(nowMillis);
        }
        List<ChangepointHypothesis> hypotheses = district.outlook.hypotheses();
        boolean[] limited = new boolean[hypotheses.size()];
        ChangepointHypothesis without = new ChangepointHypothesis(0);
        float unconfirmed = 0;
        for (int i = 0; i < limited.length; i++) {
            ChangepointHypothesis hypothesis = hypotheses.get(i);
            ChangepointHypothesis before =
                    beforeWildTurn(hypothesis, district.terms().nowMillis());
            limited[i] = before != null || isFirstMoveUnconfirmed(hypothesis);
            unconfirmed += limited[i] ? hypothesis.weight : 0;
            without = before != null && without.isCalm() ? before : without;
        }
        if (!(unconfirmed > MOST_UNCONFIRMED)) {
            return district.outlook.reach(nowMillis);
        }
        long soonMillis = nowMillis + ChangepointHypotheses.YOUNG_MILLIS;
        float sum = 0;
        for (int i = 0; i < limited.length; i++) {
            float weight = hypotheses.get(i).weight * (limited[i] ? MOST_UNCONFIRMED / unconfirmed : 1);
            sum += weight * hypotheses.get(i).largestReach(soonMillis);
        }
        return sum + (unconfirmed - MOST_UNCONFIRMED) * without.largestReach(soonMillis);
    }

    private static boolean isFirstMoveUnconfirmed(ChangepointHypothesis hypothesis) {
        return hypothesis.extent.isEmpty()
                && hypothesis.confirmations() < 0.5f
                && hypothesis.turnsSince(Long.MIN_VALUE) == 1;
    }

    /** If one reading alone has shown the last turn, which came after a long rest and outdoes all before it: the hypothesis until then. */
    private static @Nullable ChangepointHypothesis beforeWildTurn(ChangepointHypothesis hypothesis, long nowMillis) {
        if (hypothesis.confirmations() >= 0.5f || hypothesis.turnsSince(Long.MIN_VALUE) < 2) {
            return null;
        }
        long turnMillis = hypothesis.turnMillis();
        long restMillis = turnMillis - Profile.STEP_MILLIS;
        ChangepointHypothesis before = hypothesis.steadyFrom(turnMillis, 0, 0, hypothesis.weight);
        boolean rested = hypothesis.turnsSince(restMillis) == 1 && !before.slopesAfter(restMillis);
        float gone = Math.abs(hypothesis.distance(turnMillis - 1, nowMillis));
        return rested && gone > WILD_REACHES * before.largestReach(nowMillis) ? before : null;
    }
}
