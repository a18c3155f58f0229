package org.harbinger.core.forecast.neighbours;

import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.SensorModel;

/**
 * A sensor of two states. A move takes a share of the sensors to one state and holds them there. As it grows it takes
 * more, and as it shrinks it lets the last that it took go back to their own lives.
 */
final class StateShiftResponse extends ShiftResponse {
    /** See {@link #clarity}. */
    static final float CLARITY = 0.1f;

    /** A share that nothing is known of is taken to be about this, give or take half. */
    private static final float USUAL_SHARE = 0.4f;

    private static final float MOST_SHARE = 0.97f;
    private static final float NUDGE = 0.02f;

    /** The chance of the upper state if nothing is shared. */
    private float own;

    StateShiftResponse(SensorModel model, Curve curve) {
        super(model, curve);
    }

    @Override
    void lookAt(long millis) {
        super.lookAt(millis);
        own = curve.atLeast(track.value, 1, ageMillis);
    }

    /** The chance of the upper state at a time, by the anchor and the sensor's habits alone. */
    private float fromAnchor(long millis) {
        float rising = model.profile.rateAt(Profile.UP, millis);
        float mixing = rising + model.profile.rateAt(Profile.DOWN, millis);
        float kept = Maths.exp(-mixing * Math.abs(millis - anchorMillis) / Profile.STEP_MILLIS);
        return Math.clamp(rising / mixing + (track.anchorValue - rising / mixing) * kept, 0.01f, 0.99f);
    }

    /** The chance of the upper state once a share, negative for the lower state, has been taken. */
    private static float taken(float upper, float share) {
        float limited = Maths.limit(share, MOST_SHARE);
        return upper + limited * (share > 0 ? 1 - upper : upper);
    }

    @Override
    float likelihoodOfLast(ChangepointHypothesis hypothesis, float distance) {
        return chanceOf(track.value, taken(fromAnchor(track.lastMillis), distance));
    }

    private static float chanceOf(double value, float upper) {
        return Math.max(1e-3f, value > 0 ? upper : 1 - upper);
    }

    @Override
    float shareMoved(ChangepointHypothesis hypothesis) {
        return hypothesis.isCalm() || hypothesis.confirmations() < CONFIRMATIONS
                ? 0
                : Math.min(1, Math.abs(hypothesis.last().size()) / USUAL_SHARE);
    }

    /** The size of its largest move, over that of a usual storm. A move of two states has no followers to count. */
    static float partOfUsual(ChangepointHypothesis hypothesis, long nowMillis) {
        return hypothesis.largestReach(nowMillis) / USUAL_SHARE;
    }

    @Override
    boolean isLetGo(LearningRules rules) {
        return rules.tiesEndsToMoves();
    }

    @Override
    float leastMove() {
        return USUAL_SHARE / 2;
    }

    @Override
    float noise() {
        return 0.25f;
    }

    @Override
    float clarity() {
        return CLARITY;
    }

    @Override
    boolean followed(ChangepointHypothesis hypothesis, double value) {
        return isFarFromAnchor(hypothesis.distance(fromMillis, nowMillis)); // One reading cannot tell.
    }

    @Override
    boolean hasGoneAlong(ChangepointHypothesis hypothesis, long sinceMillis, double value) {
        return (value - 0.5) * hypothesis.distance(sinceMillis, nowMillis) > 0
                && (value != track.value || isBackAgain(hypothesis, sinceMillis));
    }

    @Override
    float ownSpread() {
        return USUAL_SHARE / 4;
    }

    @Override
    boolean isFarFromAnchor(float distance) {
        return Math.abs(distance) > ownSpread();
    }

    @Override
    float atLeastFromPlace(ChangepointHypothesis hypothesis, double edge, float alone) {
        return upper(hypothesis.distance(anchorMillis, fromMillis), hypothesis.distance(fromMillis, nowMillis));
    }

    /** Given how far the district went up to the last reading, and since. */
    private float upper(float before, float since) {
        if (before == 0) {
            return taken(own, since);
        }
        float held = Math.min(Math.abs(before), MOST_SHARE);
        float sign = Math.signum(before);
        float now = held + sign * since;
        boolean looksHeld = track.value > 0 == before > 0;
        float wasHeld = looksHeld ? held / (held + (1 - held) * chanceOf(track.value, fromAnchor(fromMillis))) : 0;
        float ifFree = taken(own, sign * (now > held ? (now - held) / (1 - held) : Math.min(0, now)));
        float ifHeld = wasHeld == 0 ? 0 : taken(fromAnchor(nowMillis), sign * (now > 0 ? now / held : now));
        return ifFree + wasHeld * (ifHeld - ifFree);
    }

    @Override
    float teachFromPlace(ChangepointHypothesis hypothesis, double value, LearningRules rules) {
        float before = hypothesis.distance(anchorMillis, fromMillis);
        float since = hypothesis.distance(fromMillis, nowMillis);
        float variance = hypothesis.variance(fromMillis, nowMillis);
        if (variance == 0) {
            return chanceOf(value, upper(before, since));
        }
        // The likelihood is nearly straight in the share, and for a straight one these moments are exact.
        float nudge = Math.max(NUDGE, Maths.sqrt(variance));
        float above = chanceOf(value, upper(before, since + nudge));
        float below = chanceOf(value, upper(before, since - nudge));
        float slope = (above - below) / (nudge * (above + below));
        if ((value - track.value) * since > 0) {
            hypothesis.confirm(1);
            extend(hypothesis, rules);
        }
        hypothesis.correct(fromMillis, nowMillis, slope, slope * slope * 0.5f);
        return chanceOf(value, upper(before, since));
    }

    @Override
    void suggest(
            ChangepointHypothesis hypothesis, double value, long startMillis, LearningRules rules, Suggestions out) {
        if (value != track.value && startMillis > track.lastMillis) {
            place(hypothesis);
            float size = value > 0 ? USUAL_SHARE : -USUAL_SHARE;
            float before = hypothesis.distance(anchorMillis, track.lastMillis);
            float since = hypothesis.distance(track.lastMillis, nowMillis) + size;
            out.add(hypothesis, Move.step(startMillis, size, size / 2), chanceOf(value, upper(before, since)) / 2);
        }
    }
}
