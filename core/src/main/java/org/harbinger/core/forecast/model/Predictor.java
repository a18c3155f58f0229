package org.harbinger.core.forecast.model;

import static org.harbinger.core.forecast.model.Profile.DOWN;
import static org.harbinger.core.forecast.model.Profile.HOUR_MILLIS;
import static org.harbinger.core.forecast.model.Profile.STEP_MILLIS;
import static org.harbinger.core.forecast.model.Profile.UP;

import java.util.SplittableRandom;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * Turns a sensor's model into a {@link Curve}, for one thread at a time.
 *
 * <p>It starts from a plain forecast that needs no training: a Markov chain on the profile's hazards for two states,
 * and otherwise a random walk with the recent swing. The kind's network then corrects each parameter. So an untrained
 * network does no harm, and the spread goes on growing at ages that no training has shown. The inputs are bounded and
 * mostly relative to its own swing, so a sensor in strange weather looks like the most extreme one seen before.
 */
public final class Predictor {
    private static final float LARGEST_INPUT = 4;
    /** A sensor's first changes may be small by chance, so its kind's swing is a floor that fades over this many steps. */
    private static final float NEW_STEPS = 4;

    private static final float[] PLAIN_LOG_WEIGHTS = {0, 0, -2};
    private static final float[] PLAIN_LOG_SCALES = {-1.2f, -0.3f, 1.2f};
    private static final long[] PROFILE_OFFSETS_MILLIS = {-HOUR_MILLIS, 0, HOUR_MILLIS / 2, 3 * HOUR_MILLIS / 2};
    private static final float[] SINE_BY_MINUTE = new float[1440];

    static {
        for (int minute = 0; minute < SINE_BY_MINUTE.length; minute++) {
            SINE_BY_MINUTE[minute] = (float) StrictMath.sin(2 * Math.PI * minute / SINE_BY_MINUTE.length);
        }
    }

    final SensorModel model;
    public final Curve curve;
    final float[][] units;

    private final Kind kind;
    private final Track track;
    private final Profile profile;
    private final KindSwing kindSwing;
    private int inputs;

    /** For a model of whose kind nothing is known. */
    public Predictor(SensorModel model) {
        this(model, new KindSwing());
    }

    public Predictor(SensorModel model, KindSwing kindSwing) {
        this.kindSwing = kindSwing;
        this.model = model;
        kind = model.kind;
        track = model.track;
        profile = model.profile;
        curve = new Curve(kind);
        units = NeuralNet.newUnits(widths(kind));
    }

    static int[] widths(Kind kind) {
        int inputs = switch (kind.family()) {
            case TWO_STATE -> 45;
            case COUNT -> 59;
            case CONTINUOUS -> 52 + Texture.INPUTS + Spikiness.INPUTS;
        };
        return new int[] {inputs, 64, 32, new Curve(kind).parameters.length};
    }

    static NeuralNet untrained(Kind kind, long seed) {
        NeuralNet network = new NeuralNet(widths(kind));
        network.randomize(new SplittableRandom(seed));
        return network;
    }

    /** Fills {@link #curve} for a model that has a reading. */
    public void predict(KindModel kindModel, int stride) {
        curve.stride = stride;
        long ageMillis = curve.ageMillisAt(0);
        long startMillis = track.lastMillis + ageMillis;
        inputs = 0;
        addTimes(ageMillis, startMillis);
        if (kind.family() == Family.TWO_STATE) {
            describeStates(kindModel.rhythm(), startMillis);
        } else {
            describeLevels(startMillis);
        }
        if (kind.family() == Family.CONTINUOUS) {
            track.texture.describe(curve.unit, this::add);
            profile.spikiness.describe(profile.speed(), curve.unit, this::add);
        } else {
            add(kindModel.rhythm().isDayOff(startMillis) ? 1 : 0);
        }
        if (inputs != units[0].length) {
            throw new IllegalStateException(kind.family() + " has " + inputs + " inputs");
        }
        kindModel.network().run(units);
        curve.correct(units[units.length - 1]);
        if (kind.family() == Family.CONTINUOUS && profile.speed() == 0 && track.heldSeconds > 0) {
            expectToStay();
        }
    }

    /** A value that has never moved is like nothing in training. It is as likely as not to last as long again. */
    private void expectToStay() {
        for (int knot = 0; knot < Curve.KNOTS; knot++) {
            float logOdds = Maths.log(1000 * track.heldSeconds / (curve.ageMillisAt(knot) + 1));
            curve.parameters[knot * curve.width] = Maths.limit(logOdds, Curve.LARGEST);
        }
    }

    private void add(float input) {
        units[0][inputs++] = Float.isNaN(input) ? 0 : Maths.limit(input, LARGEST_INPUT);
    }

    private void addSeconds(float seconds) {
        add(0.6f * Maths.log((Math.min(seconds, 86_400) + 60) / 900));
    }

    private void addTimes(long ageMillis, long startMillis) {
        add(ageMillis == 0 ? 0 : 1);
        add(0.7f * Maths.log(1 + (float) Math.min(ageMillis, Profile.DAY_MILLIS) / Curve.STRIDE_MILLIS));
        for (float gap : track.gapSeconds) {
            addSeconds(gap);
        }
        addSeconds(track.heldSeconds);
        addSeconds(track.heldSeconds + track.earlierSeconds[0]);
        int minute = Math.floorMod(startMillis / 60_000, SINE_BY_MINUTE.length);
        int harmonics = kind.family() == Family.CONTINUOUS ? 1 : 3;
        for (int harmonic = 1; harmonic <= harmonics; harmonic++) {
            add(SINE_BY_MINUTE[minute * harmonic % SINE_BY_MINUTE.length]);
            add(SINE_BY_MINUTE[(minute * harmonic + 360) % SINE_BY_MINUTE.length]);
        }
    }

    private void addHabit(int direction, long startMillis) {
        add(0.5f * Maths.log((profile.evidence(direction) + 1) / 200));
        for (long offsetMillis : PROFILE_OFFSETS_MILLIS) {
            add(1.5f * profile.logRatioAt(direction, startMillis + offsetMillis));
        }
    }

    private void describeStates(Rhythm rhythm, long startMillis) {
        int away = track.value > 0 ? DOWN : UP;
        int back = Profile.opposite(away);
        float stays = 1;
        long pieces = Math.min(12, curve.stride);
        long fromMillis = Math.max(track.lastMillis, startMillis - Profile.DAY_MILLIS);
        for (long piece = 0; piece < pieces; piece++) {
            long lengthMillis = (startMillis - fromMillis) / pieces;
            stays = staysAfter(rhythm, stays, away, fromMillis + piece * lengthMillis, lengthMillis);
        }
        curve.unit = 1;
        curve.parameters[0] = Maths.logit(stays);
        for (int knot = 1; knot < Curve.KNOTS; knot++) {
            long lengthMillis = curve.ageMillisAt(knot) - curve.ageMillisAt(knot - 1);
            stays = staysAfter(rhythm, stays, away, track.lastMillis + curve.ageMillisAt(knot - 1), lengthMillis);
            curve.parameters[knot] = Maths.logit(stays);
        }
        add(away == DOWN ? 1 : -1);
        add(0.5f * curve.parameters[1] - 1);
        add(0.7f * curve.parameters[Curve.KNOTS - 1]);
        add(Maths.log(profile.rate(away) * 10));
        add(Maths.log(profile.rate(back) * 10));
        addHabit(away, startMillis);
        addHabit(back, startMillis);
        addSeconds(track.earlierSeconds[0]);
        addSeconds(track.earlierSeconds[1]);
        addSeconds(track.earlierSeconds[2]);
        add(Math.min(3, (track.heldSeconds + track.earlierSeconds[0] / 2) / 3600) - 1);
        for (float step : track.steps) {
            add(Math.abs(step));
        }
        for (int i = 0; i < Track.MEANS; i++) {
            add(2 * Math.abs(track.aboveMean[i]) - 0.5f);
        }
        for (int i = 0; i < Track.SWINGS; i++) {
            add(Maths.log((track.moved[i] + 0.3f) / (track.expected[i] + 0.3f)));
            add(Maths.log((track.moved[i] + 0.1f) / (track.exposed[i] + 1) * 10));
            add(Maths.log(track.exposed[i] + 0.5f) - 1 - i);
        }
    }

    /** Moves on the chance of being in the state last seen, at the hazards of the middle of the time. */
    private float staysAfter(Rhythm rhythm, float stays, int away, long fromMillis, long lengthMillis) {
        long middleMillis = fromMillis + lengthMillis / 2;
        int back = Profile.opposite(away);
        float returning = profile.rateAt(back, middleMillis) * rhythm.pulse(back, fromMillis, lengthMillis);
        float mixing = profile.rateAt(away, middleMillis) * rhythm.pulse(away, fromMillis, lengthMillis) + returning;
        float settled = returning / mixing;
        return settled + (stays - settled) * Maths.exp(-mixing * lengthMillis / STEP_MILLIS);
    }

    private void describeLevels(long startMillis) {
        boolean counts = kind.family() == Family.COUNT;
        float level = Maths.narrow(track.value);
        // A range may be declared far wider than anything that is read, and then says nothing of a sensor's precision.
        float size = Math.max(Math.abs(level), Math.max(profile.highest(), profile.speed()));
        float range = Math.clamp(Maths.narrow(kind.max() - kind.min()), 1e-12f, 1e4f * (size > 1e-12f ? size : 1));
        float least = counts ? 0.2f : 1e-4f * Math.abs(level) + 1e-7f * range;
        float evidence = profile.evidence(UP);
        float newness = 1 - Math.max(evidence, track.exposed[1]) / NEW_STEPS;
        float ofKind = kindSwing.at(level);
        float guess = counts ? Math.max(1, ofKind) : ofKind > 0 ? ofKind : 0.05f * Math.abs(level) + 1e-5f * range;
        float usual = ((profile.rate(UP) + profile.rate(DOWN)) * evidence + 0.2f * guess) / (evidence + 0.2f) + least;
        float slow = (track.moved[1] + 0.3f * usual) / (track.exposed[1] + 0.3f) + least;
        float unit = (track.moved[0] + 0.5f * slow) / (track.exposed[0] + 0.5f) + least;
        unit = Math.max(unit, newness * ofKind);
        curve.unit = unit;
        plainWalk(counts ? -Maths.log(unit) - 0.5f : -3);
        add(Maths.log(slow / unit) * 2);
        add(Maths.log(usual / unit));
        for (int i = 0; i < Track.SWINGS; i++) {
            add(Maths.log((track.moved[i] + least) / (track.expected[i] + least)));
            add(Maths.log(track.exposed[i] + 0.5f) - 1 - i);
        }
        addTrend(unit);
        for (int i = 0; i < track.aboveLow.length; i++) {
            add(Maths.squash(track.aboveLow[i] / (counts ? 1 : unit)) - 1);
            add(Maths.squash(track.belowHigh[i] / (counts ? 1 : unit)) - 1);
            add(track.aboveLow[i] < 0.3f * unit ? 1 : 0);
        }
        add(0.6f * Maths.squash(level / unit) - 1);
        add(0.6f * Maths.squash(level / usual) - 1);
        add(Maths.squash(level) - 1.5f);
        add(0.5f * Maths.log(unit));
        if (counts) {
            add(level == 0 ? 1 : 0);
            add(Maths.log(1 + Math.max(0, profile.highest() - level)) - 2);
        }
        addHabit(UP, startMillis);
        addHabit(DOWN, startMillis);
        add(Maths.squash(drift(startMillis, Curve.STRIDE_MILLIS) / unit));
        long waitedMillis = Math.min(startMillis - track.lastMillis, Profile.DAY_MILLIS);
        add(Maths.squash(drift(startMillis - waitedMillis, waitedMillis) / unit));
    }

    private void addTrend(float unit) {
        float sum = 0;
        for (int i = 0; i < Track.LAGS; i++) {
            float step = Maths.squash(track.steps[i] / unit / Maths.sqrt((track.gapSeconds[i] + 1) / 600));
            sum += track.steps[i];
            add(step);
            add(Math.abs(step) - 0.5f);
            add(Maths.squash(sum / unit));
        }
        for (float above : track.aboveMean) {
            add(0.7f * Maths.squash(above / unit));
            add(0.3f * above / unit);
        }
    }

    private void plainWalk(float logOddsOfStayingAStep) {
        for (int knot = 0; knot < Curve.KNOTS; knot++) {
            int at = knot * curve.width;
            float logSteps = Maths.log((curve.ageMillisAt(knot) + 1f) / STEP_MILLIS);
            curve.parameters[at] = logOddsOfStayingAStep - logSteps;
            for (int part = 0; part < Curve.PARTS; part++) {
                curve.parameters[at + Curve.WEIGHT + part] = PLAIN_LOG_WEIGHTS[part];
                curve.parameters[at + Curve.SCALE + part] = PLAIN_LOG_SCALES[part] + Math.max(logSteps / 2, -0.3f);
                curve.parameters[at + Curve.CENTRE + part] = 0;
            }
        }
    }

    /** The net movement that the profile expects over a time. */
    private float drift(long fromMillis, long lengthMillis) {
        long pieces = Math.min(12, lengthMillis / Curve.STRIDE_MILLIS);
        float sum = 0;
        for (long piece = 0; piece < pieces; piece++) {
            long middleMillis = fromMillis + lengthMillis * (2 * piece + 1) / (2 * pieces);
            sum += profile.rateAt(UP, middleMillis) - profile.rateAt(DOWN, middleMillis);
        }
        return pieces == 0 ? 0 : sum * lengthMillis / pieces / STEP_MILLIS;
    }
}
