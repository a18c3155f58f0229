package org.harbinger.core.forecast.neighbours;

import java.util.function.IntSupplier;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.SensorModel;
import org.jspecify.annotations.Nullable;

/**
 * A count or a continuous value. It either stands by or follows, and then goes the district's distance times a gain of
 * its own. Readings are judged by Student's t with two degrees of freedom, so one wild sensor proves little.
 */
final class LevelShiftResponse extends ShiftResponse {
    /** A move's size is taken to be uniform in its logarithm, over three powers of ten each way. */
    private static final float SIZES_PER_LOG = 0.07f;
    /** However often a sensor has shown its gain, the next may differ by this much of it. */
    private static final float LEAST_GAIN_DOUBT = 0.04f;
    /** The logistic function of this many times a normal deviate has the slope of the normal distribution at its middle. */
    private static final float LOGISTIC_SPREAD = 1.6f;

    /**
     * A move is this many usual swings at least. Swings differ less between sensors on a logarithmic scale, and counts
     * have fewer spikes to be mistaken for a move.
     */
    private static final float LEAST_SWINGS = 10;

    private static final float LEAST_LOG_SWINGS = 6;
    private static final float LEAST_COUNT_SWINGS = 3;

    /**
     * One timing serves all of a hypothesis's moves. A sensor that has moved already changes it only by a reading that spans this
     * share of the largest. Its jitter would otherwise put that move off to the future, or back before others' last readings.
     */
    private static final float LEAST_TIMING_SHARE = 0.3f;

    /** How far a district's pace may be from that of one of its sensors, as a share of it. */
    private static final float STEADY_PACE_DOUBT = 0.2f;

    /** The deviation that {@link #varianceWithinPeriod} rests on, as a share of the district's path over two periods. */
    private static final float PATH_DOUBT = 0.2f;

    /**
     * That a gradual move ended before the sensor's last reading, where its neighbours' readings cannot show that it went on. It is enough
     * that the sensor is not rejected for the value which it last gave.
     */
    private static final float ENDED_CHANCE = 0.12f;

    /** That an {@link #isUntimed untimed} move has gone {@link #atAnyPace at another pace}. */
    private static final float OTHER_PACE_CHANCE = 0.2f;
    /** Both fade over this last share of a period. */
    private static final float SETTLING_SHARE = 1 / 8f;

    /** A sensor's own jump and its district's move may be two events, so both accounts keep enough weight to leave it unchecked. */
    private static final float MOST_AHEAD_CHANCE = 0.85f;

    /** A neighbour's change may begin this long before a sensor's last reading, and still count as having come after it. */
    private static final long MOST_OVERLAP_MILLIS = 120_000;

    /** Moves cancel out if they end this near to where they began, as a share of their path. */
    private static final float UNDONE_SHARE = ChangepointHypothesis.UNDO_DOUBT;

    private final Scale scale;

    // What the sensor does alone, on the scale: its expected change and its spread up to now, and its spread in a step.
    private float ownChange;
    private float ownSpread;
    private float stepSpread;
    /** The gain that its size suggests, before any reading has shown its own. */
    private float sizeGain;

    private float sizeGainVariance;

    // What it does under the hypothesis in hand: the chance that it follows and, if so, its gain and its further
    // change.
    private float follows;
    private float gain;
    private float change;
    private float changeVariance;
    private boolean untested;
    /** Whether the move had taken it to an end of its range at its last reading, like an empty dock. */
    private boolean heldAtLimit;

    LevelShiftResponse(SensorModel model, Curve curve, Scale scale) {
        super(model, curve);
        this.scale = scale;
    }

    @Override
    void lookAt(long millis) {
        super.lookAt(millis);
        curve.summarise(ageMillis);
        float least = model.kind.family() == Family.COUNT ? 0.5f : 0.3f * curve.unit;
        ownChange = scale.between(track.value, track.value + curve.centre);
        ownSpread = onScale(track.value, Math.max(least, curve.spread) * scale.unrest());
        // The swing may have been swollen by the very move that is being judged.
        float usual = Math.max(least / 10, Math.min(curve.unit, 6 * model.profile.speed()));
        stepSpread = onScale(scale.isLogarithmic() ? Math.max(track.value, track.anchorValue) : 0, usual);
        sizeGain = scale.isLogarithmic() ? 1 : scale.sizeEffect.gain(size());
        sizeGainVariance = scale.isLogarithmic() ? 0 : scale.sizeEffect.gainVariance(size());
    }

    /** How far it may stray from the distance expected of its size, as a squared share of that. */
    private float variety(ChangepointHypothesis hypothesis) {
        return hypothesis.uptake.variety() * smallness() + sizeGainVariance / (sizeGain * sizeGain);
    }

    /** A sensor that is expected to go less far than the usual one may still stray as far as that. */
    private float smallness() {
        return Math.max(1, 1 / (sizeGain * sizeGain));
    }

    /** The most that a count holds, or about what a continuous value reads in calm. */
    private float size() {
        if (model.kind.family() != Family.COUNT) {
            return track.anchorValue;
        }
        return capacity > 0 ? capacity : model.profile.highest();
    }

    @Override
    void teachSize(ChangepointHypothesis hypothesis, double value) {
        if (scale.isLogarithmic()) {
            return;
        }
        scale.sizeEffect.noteSize(size());
        place(hypothesis);
        follow(hypothesis);
        // Small sensors come to the end of their range first, and those that did not would pass for sluggish.
        boolean hadRoom = withinRange(track.value, 1.5f * change) == 1.5f * change;
        if (untested && hadRoom && follows > 0.8f && change * change > 4 * ownSpread * ownSpread) {
            float usual = change / sizeGain;
            float excess = (scale.between(track.value, value) - ownChange - change) / usual;
            float noise = (ownSpread * ownSpread + changeVariance) / (usual * usual);
            scale.sizeEffect.learn(size(), Maths.limit(excess, 1), noise);
        }
    }

    private float onScale(double value, float spread) {
        return Math.max(1e-9f, scale.between(value, value + spread));
    }

    private float varianceFromAnchor() {
        return stepSpread * stepSpread * (0.2f + 1000 * track.anchorSeconds / Profile.STEP_MILLIS);
    }

    private static float density(float error, float variance) {
        float widened = 2 * variance + error * error;
        return variance / widened / Maths.sqrt(widened) + Float.MIN_NORMAL;
    }

    /** As much of a distance as a value has room to go. */
    private float withinRange(double value, float distance) {
        return Math.max(
                scale.between(value, model.kind.min()), Math.min(distance, scale.between(value, topFor(value))));
    }

    /** What has gone on unseen past the top is forecast too, so this must be where {@code Chances} cuts a forecast off. */
    private double topFor(double value) {
        if (model.kind.family() != Family.COUNT) {
            return model.kind.max();
        }
        if (capacity == FULL_AT_RECORD) {
            return Math.max(value, model.profile.highest());
        }
        return capacity > 0 && value <= capacity ? Math.min(capacity, model.kind.max()) : model.kind.max();
    }

    private float followedDensity(ChangepointHypothesis hypothesis, float usual) {
        float distance = sizeGain * usual;
        float error = scale.between(track.anchorValue, track.value) - withinRange(track.anchorValue, distance);
        return hypothesis.uptake.shareAt(east, north)
                * density(
                        error,
                        varianceFromAnchor()
                                + hypothesis.stagger(anchorMillis, lastMillis)
                                + variety(hypothesis) * distance * distance);
    }

    @Override
    float likelihoodOfLast(ChangepointHypothesis hypothesis, float distance) {
        float stoodBy = density(scale.between(track.anchorValue, track.value), varianceFromAnchor());
        return followedDensity(hypothesis, distance) + (1 - hypothesis.uptake.shareAt(east, north)) * stoodBy;
    }

    @Override
    float shareMoved(ChangepointHypothesis hypothesis) {
        // Once a turn is confirmed, a quiet district may not be read again until the front is far away.
        boolean confirmed = hypothesis.confirmations() >= CONFIRMATIONS
                || (rules.expectsSwiftFronts()
                        && !hypothesis.isCalm()
                        && hypothesis.corroboration.hasEnoughAnywhere(hypothesis.turnMillis()));
        return confirmed ? hypothesis.share() : 0;
    }

    @Override
    float noise() {
        return Maths.square(leastMove());
    }

    @Override
    float clarity() {
        return 1;
    }

    @Override
    float leastMove() {
        float swings = model.kind.family() == Family.COUNT
                ? LEAST_COUNT_SWINGS
                : scale.isLogarithmic() ? LEAST_LOG_SWINGS : LEAST_SWINGS;
        return swings * scale.usualSwing() * scale.unrest() * Maths.exp(Math.max(0, curve.widening));
    }

    @Override
    boolean followed(ChangepointHypothesis hypothesis, double value) {
        // Where few sensors move together, that is part of their ordinary lives.
        float distance = hypothesis.distance(fromMillis, nowMillis);
        return hypothesis.uptake.shareAt(east, north) > 0.5f
                && distance * distance > 2 * ownSpread * ownSpread
                && scale.between(track.value, value) * distance >= 0;
    }

    @Override
    boolean hasGoneAlong(ChangepointHypothesis hypothesis, long sinceMillis, double value) {
        float since = sizeGain * hypothesis.distance(sinceMillis, nowMillis);
        float until = sizeGain * hypothesis.distance(fromMillis, sinceMillis);
        float gone = scale.between(track.value, value) - ownChange;
        return Math.abs(since) > 2 * ownSpread
                && (gone - until) / since > 0.5f
                && (gone / since > 0.5f || isBackAgain(hypothesis, sinceMillis));
    }

    /** Adds this sensor to the seen changes if a reading shows that it has itself gone as the hypothesis has since its last. */
    SeenChanges noteIn(SeenChanges seen, ChangepointHypothesis hypothesis, double value, IntSupplier idHash) {
        if (hypothesis.isCalm()) {
            return seen;
        }
        place(hypothesis);
        float gone = scale.between(track.value, value);
        return Math.abs(gone) > 2 * ownSpread && hasGoneAlong(hypothesis, fromMillis, value)
                ? seen.with(idHash.getAsInt(), where, gone > 0, track.lastMillis, atMillis)
                : seen;
    }

    /**
     * Whether the last reading was part of a move, and no sensors nearby prove that it has gone on one way since. One whose change spans
     * that reading proves nothing if this sensor had gone that way too: both may have shown the same change.
     */
    boolean mayHaveStayed(SeenChanges seen, ChangepointHypothesis hypothesis, boolean up) {
        if (!seen.recorded()) {
            return false;
        }
        place(hypothesis);
        float way = up ? 1 : -1;
        float shown = scale.between(track.anchorValue, track.value);
        boolean jumped = 2 * Math.abs(shown) > leastMove() && isFarFromAnchor(shown);
        boolean wentThatWay = (jumped && shown * way > 0)
                || isFarFromAnchor(
                        hypothesis.distanceToward(way, fromMillis) - hypothesis.distanceToward(way, anchorMillis));
        if (wentThatWay) {
            return !seen.haveGoneSince(track.lastMillis - MOST_OVERLAP_MILLIS, up, where, nearbyMeters);
        }
        long anchoredMillis = track.lastMillis - (long) (1000 * track.anchorSeconds);
        return jumped && !seen.wereSeenAfter(anchoredMillis, up, where, nearbyMeters);
    }

    @Override
    float ownSpread() {
        return ownSpread / sizeGain;
    }

    @Override
    boolean isFarFromAnchor(float distance) {
        return distance * distance > 2 * varianceFromAnchor();
    }

    private void follow(ChangepointHypothesis hypothesis) {
        float usualBefore = hypothesis.distance(anchorMillis, fromMillis);
        if (rules.dropsUndoneMoves()
                && Math.abs(usualBefore) < UNDONE_SHARE * hypothesis.path(anchorMillis, fromMillis)) {
            // What is left of moves that cancel out is error. A gain measured against it could be anything.
            usualBefore = 0;
        }
        float before = sizeGain * usualBefore;
        float since = sizeGain * hypothesis.distance(fromMillis, nowMillis);
        follows = hypothesis.uptake.shareAt(east, north);
        gain = 1;
        float gainVariance = variety(hypothesis);
        float unseen = 0;
        float unseenVariance = 0;
        untested = !isFarFromAnchor(before);
        heldAtLimit = before != 0 && withinRange(track.value, before) == 0;
        if (before != 0) {
            follows = followedDensity(hypothesis, usualBefore) / likelihoodOfLast(hypothesis, usualBefore);
            float shown = scale.between(track.anchorValue, track.value);
            float shared = variety(hypothesis) * before * before + hypothesis.variance(anchorMillis, fromMillis);
            float trust = shared / (shared + varianceFromAnchor() + hypothesis.stagger(anchorMillis, fromMillis));
            gain = Math.clamp(1 + trust * (shown / before - 1), 0, 4);
            if (heldAtLimit) {
                // An empty dock has gone on moving unseen, and the more likely so the keener a follower it is.
                gain = Math.max(gain, 1) + Maths.sqrt(hypothesis.uptake.variety()) / 2;
                unseen = before * Math.max(0, gain - shown / before);
                unseenVariance = unseen * unseen / 8 + varianceFromAnchor() / 2;
            }
            gainVariance *= 1 - trust;
        }
        change = gain * since;
        change += unseen;
        gain *= sizeGain;
        changeVariance = (gainVariance + Maths.square(LEAST_GAIN_DOUBT)) * since * since
                + unseenVariance
                + gain
                        * gain
                        * (hypothesis.variance(fromMillis, nowMillis) + hypothesis.stagger(fromMillis, nowMillis));
    }

    @Override
    float atLeastFromPlace(ChangepointHypothesis hypothesis, double edge, float alone) {
        follow(hypothesis);
        boolean untimed = isUntimed(hypothesis);
        changeVariance += untimed ? varianceWithinPeriod(hypothesis) : 0;
        if (changeVariance == 0) {
            return alone;
        }
        float needed = scale.between(track.value, track.value + curve.changeTo(track.value, edge));
        float inStep = atLeastInStep(hypothesis, edge, needed, alone, untimed);
        float lead = lead(hypothesis);
        if (lead == 0) {
            return inStep;
        }
        float left = sizeGain * hypothesis.distance(fromMillis, nowMillis) - lead;
        float spread = Maths.sqrt(ownSpread * ownSpread + variety(hypothesis) * left * left);
        float ifAhead = Maths.sigmoid((left - needed) * LOGISTIC_SPREAD / spread);
        return inStep + chanceAhead(hypothesis) * (ifAhead - inStep);
    }

    /** How far the sensor went from its anchor to its last reading, beyond what the hypothesis had by then. */
    private float excess(ChangepointHypothesis hypothesis) {
        return scale.between(track.anchorValue, track.value) - sizeGain * hypothesis.distance(anchorMillis, fromMillis);
    }

    /** The part of the hypothesis's distance since the last reading which that reading may have shown already. */
    private float lead(ChangepointHypothesis hypothesis) {
        float excess = excess(hypothesis);
        float next = sizeGain * hypothesis.distance(fromMillis, Math.min(nowMillis, fromMillis + MOST_LEAD_MILLIS));
        if (excess * next <= 0 || 2 * Math.abs(excess) < leastMove()) {
            return 0;
        }
        return Math.abs(excess) < Math.abs(next) ? excess : next;
    }

    /** That the sensor is ahead of its district. It grows as the sensor's own life and a usual gain fail to explain its {@link #excess}. */
    private float chanceAhead(ChangepointHypothesis hypothesis) {
        float before = sizeGain * hypothesis.distance(anchorMillis, fromMillis);
        // Two deviations of its own life, and three of its gain, since every keen follower of a slope has some excess.
        float explained = 4 * varianceFromAnchor() + 9 * variety(hypothesis) * before * before;
        return MOST_AHEAD_CHANCE * Math.max(0, 1 - explained / Maths.square(excess(hypothesis)));
    }

    /** After {@link #follow}, for a sensor that keeps its district's time. */
    private float atLeastInStep(
            ChangepointHypothesis hypothesis, double edge, float needed, float alone, boolean untimed) {
        // The sensor's own distribution, moved, gives way to a plain bell as the doubt about the move outgrows it.
        float ownVariance = ownSpread * ownSpread;
        float moveVariance = heldAtLimit ? varianceFromLimit(hypothesis) : changeVariance;
        float blurred = moveVariance / (moveVariance + ownVariance);
        float spread = Maths.sqrt(ownVariance + moveVariance);
        float bell = Maths.sigmoid((ownChange + change - needed) * LOGISTIC_SPREAD / spread);
        float moved = blurred > 0.9f
                ? bell
                : curve.atLeast(track.value + scale.changeOf(track.value, change), edge, ageMillis);
        float followed = moved + blurred * (bell - moved);
        // Just before its next push, the sensor has the same span behind it as its neighbours have shown.
        float withinPeriod = untimed ? Math.min(1, (1 - (float) ageMillis / periodMillis) / SETTLING_SHARE) : 0;
        float unseen =
                hypothesis.slopesAfter(fromMillis) ? Math.max(0, Math.min(1, 4 * shareUnseen(hypothesis) - 2)) : 0;
        float ended = ENDED_CHANCE * Math.max(withinPeriod, unseen) * (alone - followed);
        float otherPace =
                untimed ? OTHER_PACE_CHANCE * withinPeriod * (atAnyPace(hypothesis, needed, alone) - followed) : 0;
        return alone + follows * (followed + ended + otherPace - alone);
    }

    /**
     * Where sensors are read once a period, readings test a hypothesis over whole periods alone. They confirm how far a gradual move
     * has gone, but not how much of that came after this sensor's last reading.
     */
    private boolean isUntimed(ChangepointHypothesis hypothesis) {
        long sinceMillis = nowMillis - 2 * periodMillis;
        return ageMillis < periodMillis
                && nowMillis > fromMillis
                && (hypothesis.slopesAfter(sinceMillis) || hypothesis.turnsSince(sinceMillis) > 2);
    }

    /** The chance of having gone a distance, if all are alike from none to twice what the last period's pace would give. */
    private float atAnyPace(ChangepointHypothesis hypothesis, float needed, float alone) {
        float along = (float) ageMillis / periodMillis;
        float most = gain * hypothesis.distance(nowMillis - periodMillis, nowMillis) * Math.min(1, 2 * along);
        return Math.abs(most) < ownSpread ? alone : Math.clamp((Math.max(0, most) - needed) / Math.abs(most), 0, 1);
    }

    /** The doubt about an {@link #isUntimed untimed} move is greatest halfway to the next reading, as in a Brownian bridge. */
    private float varianceWithinPeriod(ChangepointHypothesis hypothesis) {
        long sinceMillis = nowMillis - 2 * periodMillis;
        float along = (float) ageMillis / periodMillis;
        return Maths.square(PATH_DOUBT * gain * hypothesis.path(sinceMillis, nowMillis)) * along * (1 - along);
    }

    @Override
    float partOfMovesFromPlace() {
        float shared = change * change + changeVariance;
        return follows * shared / (shared + ownSpread * ownSpread);
    }

    /**
     * The variance of the change of a sensor that is {@link #heldAtLimit}. However far it has gone unseen, it stays at the limit until
     * the district moves back. Its gain then matters only for what is left of the move, since it gives back what it took.
     */
    private float varianceFromLimit(ChangepointHypothesis hypothesis) {
        float before = sizeGain * hypothesis.distance(anchorMillis, fromMillis);
        float since = sizeGain * hypothesis.distance(fromMillis, nowMillis);
        float fromAnchor = variety(hypothesis) * Maths.square(before + since)
                + gain * gain * hypothesis.variance(anchorMillis, nowMillis)
                + varianceFromAnchor() / 2;
        return since * before < 0 ? Math.min(fromAnchor, Maths.square(since / 2)) : 0;
    }

    @Override
    float teachFromPlace(ChangepointHypothesis hypothesis, double value, LearningRules rules) {
        float surprise = scale.between(track.value, value) - ownChange;
        float alone = density(surprise, ownSpread * ownSpread);
        follow(hypothesis);
        if (changeVariance == 0) {
            return alone;
        }
        boolean stopped = withinRange(value, change) == 0;
        float error = stopped && (surprise - change) * change < 0 ? 0 : surprise - change;
        float variance = ownSpread * ownSpread + changeVariance;
        float expected = stopped && error == 0 ? ownSpread * ownSpread : variance;
        float followed = follows * density(error, expected);
        float likelihood = followed + (1 - follows) * alone;
        float credit = followed / likelihood;
        // A value that has come to the end of its range says only that the move was at least so large.
        float weight = stopped && error == 0 ? 0 : credit * Math.min(1, 3 / (2 + error * error / variance));
        float doubt =
                gain * gain * (hypothesis.variance(fromMillis, nowMillis) + hypothesis.stagger(fromMillis, nowMillis));
        if (untested && !(stopped && value == track.value) && change * change > 4 * ownSpread * ownSpread) {
            float strayed = (error * error - ownSpread * ownSpread - doubt) / (change * change * smallness());
            hypothesis.uptake.witness(
                    east,
                    north,
                    credit,
                    weight == 0 ? hypothesis.uptake.variety() : Math.clamp(strayed, -0.2f, 0.6f),
                    rules);
        }
        float staggered = gain * gain * hypothesis.stagger(fromMillis, nowMillis) / variance;
        float staggerSlope = follows * staggered * (3 * error * error / (2 * variance + error * error) - 0.7f);
        float perDelay = gain * (hypothesis.pace(fromMillis) - hypothesis.pace(nowMillis));
        float spanned = Math.max(Math.abs(change), Math.abs(surprise));
        if (!rules.keepsMoves() || untested || spanned > LEAST_TIMING_SHARE * hypothesis.largestReach(nowMillis)) {
            hypothesis.uptake.time(east, north, weight * perDelay * error / variance, staggerSlope);
        }
        hypothesis.confirm(change * change > 4 * ownSpread * ownSpread && weight > 0 ? credit : 0);
        if (change * change > 4 * ownSpread * ownSpread && surprise / change > 0.5f) {
            extend(hypothesis, rules);
        }
        hypothesis.correct(fromMillis, nowMillis, weight * gain * error / variance, weight * gain * gain / variance);
        return likelihood;
    }

    @Override
    void suggest(
            ChangepointHypothesis hypothesis, double value, long startMillis, LearningRules rules, Suggestions out) {
        place(hypothesis);
        follow(hypothesis);
        float surprise = scale.between(track.value, value) - ownChange;
        boolean trusted = follows > 0.5f;
        float left = surprise - (trusted ? change : 0);
        float variance = ownSpread * ownSpread + (trusted ? changeVariance : 0);
        scale.noteSurprise(left * scale.unrest() / Maths.sqrt(variance));
        if (startMillis <= track.lastMillis) {
            return;
        }
        if (left * left > 9 * variance
                && (hypothesis.confirmations() < 2 * CONFIRMATIONS || hypothesis.share() < 0.7f)) {
            suggestSlopeForStep(hypothesis, surprise, out);
        }
        // Where most have moved, one that stood by says nothing of what they do next. Small changes are weather.
        if (left * left < 4 * variance || Math.abs(left) < leastMove() || (!trusted && hypothesis.share() > 0.5f)) {
            return;
        }
        float size = left / Math.max(gain, 0.5f);
        float doubt = Maths.sqrt(variance + hypothesis.uptake.variety() * size * size);
        float likelihood = SIZES_PER_LOG / 2 / Math.abs(left);
        out.add(hypothesis, Move.step(startMillis, size, doubt), likelihood);
        // A slope is too small to see at first, so it began somewhat earlier.
        long slopeMillis =
                Math.max(track.lastMillis, startMillis - (long) (1000 * hypothesis.uptake.stepStaggerSeconds()));
        float seconds = (nowMillis - slopeMillis) / 1000f;
        if (rules.keepsMoves()) {
            // On the clock of a sensor that the front reaches late, next to no time may have passed, or less than none.
            seconds = Math.max(seconds, (atMillis - slopeMillis) / 1000f);
        }
        float pace = hypothesis.pace(nowMillis) + size / seconds;
        out.add(hypothesis, Move.slope(slopeMillis, pace, size / seconds / 1.5f), likelihood);
    }

    /**
     * A reading shows how far its sensor has gone since the last, and not by what path. Where all are read once a period, turns that
     * cancel out over a period therefore fit every reading. A false one is then made good by another as it leaves that span, and so on
     * for ever. The plain account needs no such turns, so it soon wins where they are false.
     */
    @Override
    @Nullable
    ChangepointHypothesis plainer(ChangepointHypothesis hypothesis, double value, float weight) {
        if (hypothesis.isCalm() || ageMillis < ChangepointHypotheses.YOUNG_MILLIS / 2) {
            return null;
        }
        place(hypothesis);
        follow(hypothesis);
        float gone = scale.between(track.value, value) - ownChange;
        boolean stayed = gone * gone < 9 * ownSpread * ownSpread;
        int turns = hypothesis.turnsSince(fromMillis);
        // For a whole period a step fits the same readings as a slope would, so steps give way only to rest.
        boolean doubtful = hypothesis.slopesAfter(fromMillis) ? turns > 0 : stayed && turns > 1;
        // A step's first readings can pass for a slope, which must not be spread back over a time of rest.
        boolean backdates = !stayed && hypothesis.pace(fromMillis) == 0;
        if (!doubtful || backdates || follows < 0.5f) {
            return null;
        }
        float pace = stayed ? 0 : 1000 * gone / Math.max(gain, 0.5f) / ageMillis;
        return hypothesis.steadyFrom(fromMillis + 1, pace, STEADY_PACE_DOUBT * pace, weight);
    }

    /** The first readings on a slope look like a step, until a sensor goes further. */
    private void suggestSlopeForStep(ChangepointHypothesis hypothesis, float surprise, Suggestions out) {
        boolean stepped = !hypothesis.isCalm() && hypothesis.lastMade().isStep();
        if (stepped
                && hypothesis.turnMillis() > nowMillis - Profile.STEP_MILLIS / 2
                && hypothesis.last().size() * surprise > 0) {
            long startMillis = hypothesis.turnMillis() - (long) (1000 * hypothesis.uptake.stepStaggerSeconds());
            ChangepointHypothesis without = hypothesis.withoutLast();
            float pace = 1000 * surprise / Math.max(1000, nowMillis - Math.max(startMillis, lastMillis));
            if (startMillis > without.turnMillis()) {
                out.revise(without, Move.slope(startMillis, pace, pace / 2), 0.5f / Math.abs(surprise));
            }
        }
    }
}
