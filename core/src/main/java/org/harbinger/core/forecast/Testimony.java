package org.harbinger.core.forecast;

import org.harbinger.api.Family;
import org.harbinger.core.forecast.Shift.Pull;

/**
 * What a reading says about a front, judged by where it fell in the calm forecast from the reading before. Each ratio
 * is how much likelier the reading is if a front passed between the two, so 1 is no evidence.
 */
final class Testimony {
    /** A calm forecast is never trusted to rule a state out more firmly than this. */
    private static final float LEAST_CHANCE = 0.01f;
    /**
     * How far into the calm forecast's tail a shifted reading lies, on average. So most of a district must surprise
     * for a storm, and a few wild sensors or a slow drift do not make one. Counts move less clearly than other values.
     */
    private static final float CONTINUOUS_TAIL = 0.06f;

    private static final float COUNT_TAIL = 0.1f;
    /** A reading with this many such tails beyond it was not shifted. */
    private static final float UNMOVED_TAILS = 2.5f;
    /** The chances that a front moves a value, and that a departure moves one which the storm seemed to have missed. */
    private static final float REACH = 0.9f;

    private static final float REACH_IF_MISSED = 0.2f;

    /** It still holds the reading before. */
    final SensorModel model;

    final double value;
    final long timeMillis;

    private final Family family;
    private final Track track;
    private final Curve curve;
    private final float tail;
    /** The calm chances of a reading above this one, below it, and equal to it. */
    private final float above;

    private final float below;
    private final float same;

    Testimony(SensorModel model, Curve curve, double value, long timeMillis) {
        this.model = model;
        this.curve = curve;
        this.value = value;
        this.timeMillis = timeMillis;
        family = model.kind.family();
        track = model.track;
        tail = family == Family.COUNT ? COUNT_TAIL : CONTINUOUS_TAIL;
        above = chanceAbove(value);
        below = chanceBelow(value);
        same = Math.max(0, 1 - above - below);
    }

    private float chanceAbove(double level) {
        double next = family == Family.CONTINUOUS ? Math.nextUp(level) : level + 1;
        return curve.atLeast(track.value, next, timeMillis - track.lastMillis);
    }

    private float chanceBelow(double level) {
        return 1 - curve.atLeast(track.value, level, timeMillis - track.lastMillis);
    }

    /** The calm chance of being at the end of the range in a direction. */
    float wallChance(int direction) {
        double wall = model.wall(direction);
        return 1 - (direction == Profile.UP ? chanceBelow(wall) : chanceAbove(wall));
    }

    /** The size of the sensor's usual movement. */
    float unit() {
        return curve.unit;
    }

    boolean wasDisplaced(int direction) {
        return model.isDisplaced(direction, curve.unit);
    }

    /** Whether the reading is much as calm would have had it. */
    boolean isUnmoved(int direction) {
        return beyond(direction) + same / 2 > UNMOVED_TAILS * tail;
    }

    /** Whether a reading from after a storm's arrival has moved, and by a good part of what the storm does. */
    boolean wasReached(Storm storm, Shift shift) {
        float[] sizes = shift.sizes();
        float small = sizes.length == 0 ? 0 : sizes[sizes.length / 8] * shift.scaleFor(model);
        float least = 0.4f * small * Shift.strength(storm, timeMillis, (float) shift.riseMillis());
        return !isUnmoved(storm.direction())
                && Profile.sign(storm.direction()) * shift.between(track.value, value) >= least;
    }

    private float beyond(int direction) {
        return direction == Profile.UP ? above : below;
    }

    /**
     * For the arrival of a storm. A level that is already on its way abstains: it would vote with each reading while it
     * rose, and make the front look later than it was.
     */
    float arrivalRatio(int direction, Shift shift, Allowance allowance) {
        if (family == Family.TWO_STATE) {
            return ratio(direction, Math.clamp(shift.share(Pull.ARRIVAL), 0.25f, 0.7f), allowance);
        }
        return family == Family.CONTINUOUS && wasDisplaced(direction) ? 1 : ratio(direction, REACH, allowance);
    }

    /** For a sudden end of a storm. Noise is no evidence of that: the sensor must give back some of its displacement. */
    float departureRatio(Storm storm) {
        int back = Profile.opposite(storm.direction());
        boolean displaced = wasDisplaced(storm.direction());
        if (family == Family.TWO_STATE) {
            return track.value == model.wall(back)
                    ? 1
                    : ratio(back, Pull.giveBack(displaced).firstGuess, Allowance.NONE);
        }
        Front departure = storm.departure();
        boolean onItsWay = Profile.sign(back) * track.steps[0] > 2 * curve.unit
                || (departure.chance() > 0.5f && track.lastMillis > departure.middleMillis());
        if (family == Family.CONTINUOUS && onItsWay) {
            return 1;
        }
        float reach = displaced ? REACH : REACH_IF_MISSED;
        double least = 0.4 * (track.calmValue - track.value);
        return Profile.sign(back) * (value - track.value - least) > 0 ? ratio(back, reach, Allowance.NONE) : 1 - reach;
    }

    /** For a front that moves the sensor with a chance of {@code reach}, by an amount that is not known. */
    private float ratio(int direction, float reach, Allowance allowance) {
        long gapMillis = timeMillis - track.lastMillis;
        float ifMoved;
        if (family == Family.TWO_STATE) {
            float odds = allowance.oddsFactor(gapMillis);
            float inCalm = odds * same / (1 + (odds - 1) * same);
            ifMoved = value == model.wall(direction) ? 1 / Math.max(inCalm, LEAST_CHANCE) : 0;
        } else {
            float further = family == Family.CONTINUOUS ? allowance.tailFactor(gapMillis) : 1;
            float width = further * Math.max(same, 1e-3f);
            ifMoved = Maths.exp(-further * beyond(direction) / tail) * (1 - Maths.exp(-width / tail)) / width;
        }
        return 1 + reach * (ifMoved - 1);
    }
}
