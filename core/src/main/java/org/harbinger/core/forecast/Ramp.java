package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Displacement.hypot;
import static org.harbinger.core.forecast.Displacement.student;

/**
 * What a pair of readings says about a front whose effect builds up, or dies down, in a straight line over minutes.
 *
 * <p>Such a front surprises nobody until it is well under way, so a vote on whether it has passed places it too late.
 * Here each moment at which it may have begun predicts a change between the two readings, and is judged by how close
 * that came. Amounts are as in {@link Displacement}, which gives the sensor's own size.
 */
final class Ramp {
    /** A moment stands for this long on either side. */
    private static final long SLACK_MILLIS = Onset.BIN_MILLIS / 2;
    /** The share of readings that no explanation fits, which bounds what one wild sensor can do. */
    private static final float WILD_SHARE = 0.05f;
    /** How far a real ramp strays from a straight line, as a share of the change. */
    private static final float BEND = 0.04f;

    private static final float USUAL_GAP_MILLIS = 120_000;

    private final Storm storm;
    private final float riseMillis;
    private final long earlierMillis;
    private final long laterMillis;
    private final Displacement before;
    private final float change;
    /** The usual movement between these two readings in calm. */
    private final float noise;

    private final float reach;

    /** {@code cover} is the chance that the storm reaches this sensor. The shift must be {@link Shift#isGradual}. */
    Ramp(Storm storm, Shift shift, float cover, Testimony reading) {
        Track track = reading.model.track;
        this.storm = storm;
        riseMillis = (float) shift.riseMillis();
        earlierMillis = track.lastMillis;
        laterMillis = reading.timeMillis;
        before = new Displacement(storm.direction(), shift, reading.model, reading.unit());
        change = Profile.sign(storm.direction()) * shift.between(track.value, reading.value);
        noise = before.unit * Maths.sqrt(0.25f + (float) (laterMillis - earlierMillis) / USUAL_GAP_MILLIS);
        reach = reading.wasDisplaced(storm.direction()) ? 1 : Math.min(cover, 0.9f);
    }

    /** How much likelier the second reading is if the storm began to arrive at a moment, than in calm. */
    float arrivalRatio(long startMillis) {
        float then = risen(earlierMillis, startMillis);
        float gain = risen(laterMillis, startMillis) - then;
        return density(then, gain, slack(startMillis)) / density(0, 0, 0);
    }

    /** How much likelier it is if the storm began to leave at a moment, than if it is still on. */
    float departureRatio(long startMillis) {
        long arrivalMillis = storm.arrival().middleMillis();
        if (startMillis < soonestFallMillis(storm.arrival(), (long) riseMillis)) {
            return 1;
        }
        float then = risen(earlierMillis, arrivalMillis);
        float gain = risen(laterMillis, arrivalMillis) - then;
        float goneThen = risen(earlierMillis, startMillis);
        float loss = risen(laterMillis, startMillis) - goneThen;
        return density(then - goneThen, gain - loss, slack(startMillis)) / density(then, gain, 0);
    }

    /** A fall before this would look just like the end of the rise, which is the simpler explanation. */
    static long soonestFallMillis(Front arrival, long riseMillis) {
        return arrival.middleMillis() + riseMillis + 4 * SLACK_MILLIS;
    }

    /** Whether both readings came before the end of a rise that takes this long. */
    boolean isWithin(float candidateMillis) {
        return (float) (laterMillis - storm.arrival().middleMillis()) <= candidateMillis;
    }

    /** Whether the sensor has risen much less than it would have at its earlier pace. */
    boolean hasSlowed() {
        float pace = before.shown / (float) (earlierMillis - storm.arrival().middleMillis());
        return change + 2 * noise < 0.6f * pace * (float) (laterMillis - earlierMillis);
    }

    /** Whether the first reading showed the sensor's own size, so that the pair can tell when the rise ended. */
    boolean knowsOwnSize() {
        return earlierMillis - storm.arrival().latestMillis() > 4 * SLACK_MILLIS && before.isClear();
    }

    /** The logarithm of the second reading's likelihood if a front took this long to have its full effect. */
    float fitOfRise(float candidateMillis) {
        long arrivalMillis = storm.arrival().middleMillis();
        float then = Shift.risen((float) (earlierMillis - arrivalMillis), candidateMillis);
        float now = Shift.risen((float) (laterMillis - arrivalMillis), candidateMillis);
        float expected = before.shown * (now - then) / then;
        float spread = noise + 0.1f * Math.abs(expected) + 0.02f * before.shown;
        return Maths.log(WILD_SHARE * student(change, before.shown) + student(change - expected, spread));
    }

    private float risen(long timeMillis, long startMillis) {
        return Shift.risen((float) (timeMillis - startMillis), riseMillis);
    }

    /** How much the change in strength depends on just when the front began. */
    private float slack(long startMillis) {
        long early = startMillis - SLACK_MILLIS;
        long late = startMillis + SLACK_MILLIS;
        float ifEarly = risen(laterMillis, early) - risen(earlierMillis, early);
        return Math.abs(ifEarly - risen(laterMillis, late) + risen(earlierMillis, late)) / 2;
    }

    /** Of the change, if the storm's strength was {@code then} and has grown by {@code gain}, give or take some slack. */
    private float density(float then, float gain, float slack) {
        float trust = before.trust(then, then < 1 ? SLACK_MILLIS / riseMillis : 0);
        float size = before.size(then, trust);
        float spread = hypot(hypot(noise, size * slack), (before.spread(trust) + BEND * Math.abs(size)) * gain);
        float sound = reach * student(change - size * gain, spread) + (1 - reach) * student(change, noise);
        float widest = Math.abs(before.usualSize) * Math.min(1, (float) Onset.WINDOW_MILLIS / riseMillis) + noise;
        return (1 - WILD_SHARE) * sound + WILD_SHARE * student(change, widest);
    }
}
