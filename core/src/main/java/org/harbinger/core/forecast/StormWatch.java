package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Profile.DOWN;
import static org.harbinger.core.forecast.Profile.UP;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Shift.Pull;
import org.jspecify.annotations.Nullable;

/**
 * Watches a shard's readings for errors that whole districts share. It runs on the writer thread, on nothing but
 * committed readings and their times, so every replica knows of a storm and a new leader carries on with it.
 *
 * <p>Each reading votes in its district's {@link Evidence}. In a confirmed storm it also teaches the {@link ShiftStudy},
 * and is kept out of the sensor's habits.
 */
final class StormWatch {
    /** A calm forecast is never trusted to rule a state out more firmly than this. */
    private static final float LEAST_CHANCE = 0.01f;
    /**
     * How far into the calm forecast's tail a shifted reading lies, on average. So most of a district must surprise
     * for a storm, and a few wild sensors or a slow drift do not make one. Counts move less clearly than other values.
     */
    private static final float CONTINUOUS_TAIL = 0.06f;

    private static final float COUNT_TAIL = 0.1f;

    /** A reading that is this many times less far into the tail was missed by the storm, and says nothing of its size. */
    private static final float MISSED_TAILS = 2.5f;

    private final Kind kind;
    private final float tail;
    private final Districts districts;
    private final ShiftStudy[] studies = new ShiftStudy[2];

    StormWatch(Kind kind) {
        this.kind = kind;
        tail = kind.family() == Family.COUNT ? COUNT_TAIL : CONTINUOUS_TAIL;
        Arrays.setAll(studies, direction -> new ShiftStudy(kind, direction));
        districts = new Districts(studies);
    }

    Districts districts() {
        return districts;
    }

    /** Any thread. */
    Shift shiftOf(Storm storm) {
        return studies[storm.direction()].shift();
    }

    boolean needsSamples(Storm storm) {
        return studies[storm.direction()].needsSamples();
    }

    /**
     * Weighs a reading against the calm forecast from the one before, which {@code model} and {@code curve} hold.
     * Returns the storm that the two may have met, if any.
     */
    @Nullable
    Storm note(int slot, SensorModel model, Curve curve, double value, long timeMillis) {
        District district = districts.of(slot);
        long lastMillis = model.track.lastMillis;
        long ageMillis = timeMillis - lastMillis;
        // The chances, in calm, of a reading above this one and of one below it.
        double next = kind.family() == Family.CONTINUOUS ? Math.nextUp(value) : value + 1;
        float above = curve.atLeast(model.track.value, next, ageMillis);
        float below = 1 - curve.atLeast(model.track.value, value, ageMillis);
        float same = Math.max(0, 1 - above - below);
        float[] ratios = new float[2];
        for (int direction = UP; direction <= DOWN; direction++) {
            ratios[direction] = kind.family() == Family.TWO_STATE
                    ? stateRatio(value == model.wall(direction), same)
                    : tailRatio(direction == UP ? above : below, same);
        }
        Storm confirmed = district.confirmed();
        if (confirmed != null && !couldBeLeaving(confirmed, model, value)) {
            int back = Profile.opposite(confirmed.direction());
            ratios[back] = Math.min(ratios[back], shiftOf(confirmed).riseMillis() == 0 ? 0 : 1);
        }
        District.Past past = district.past;
        if (past == null || lastMillis >= past.endMillis()) {
            vote(district, model, curve, timeMillis, ratios);
        }
        districts.assess(district, timeMillis);
        Storm storm = district.stormSince(lastMillis);
        if (storm == null || storm.arrival().chance() < 0.5f || !Outlook.matters(storm, shiftOf(storm), lastMillis)) {
            return null;
        }
        if (district.storm != null) {
            boolean spanning = storm.arrivedBetween(lastMillis, timeMillis)
                    && kind.family() != Family.TWO_STATE
                    && studies[storm.direction()].hasRoom(model);
            boolean missed = spanning && (storm.direction() == UP ? above : below) + same / 2 > MISSED_TAILS * tail;
            if (spanning) {
                district.noteCover(!missed);
            }
            if (!missed) {
                study(storm, model, curve, value, timeMillis, same);
            }
        }
        return storm;
    }

    /** {@code ratios} hold, by direction, how much likelier the reading is if a front moved this sensor. */
    private void vote(District district, SensorModel model, Curve curve, long timeMillis, float[] ratios) {
        long lastMillis = model.track.lastMillis;
        Storm storm = district.confirmed();
        for (int direction = UP; direction <= DOWN; direction++) {
            boolean returning = storm != null && direction != storm.direction();
            ratios[direction] = 1
                    + (hasVoted(model, curve, storm, direction) ? 0 : reach(model, curve, direction, returning))
                            * (ratios[direction] - 1);
        }
        if (storm == null) {
            district.evidence.add(lastMillis, timeMillis, ratios[UP], ratios[DOWN]);
            districts.vote(lastMillis, timeMillis, ratios[UP], ratios[DOWN]);
            return;
        }
        district.evidence.of(storm.direction()).add(lastMillis, timeMillis, ratios[storm.direction()]);
        if (lastMillis > storm.arrival().latestMillis()) {
            int back = Profile.opposite(storm.direction());
            district.evidence.of(back).add(lastMillis, timeMillis, ratios[back]);
        }
    }

    /** Whether a reading gives back as much of the sensor's displacement as the first seconds of a departure would. */
    private boolean couldBeLeaving(Storm storm, SensorModel model, double value) {
        float share = 0.4f * Shift.risen(20_000, (float) shiftOf(storm).riseMillis());
        double displacement = model.track.value - model.track.calmValue;
        return kind.family() == Family.TWO_STATE
                || Profile.sign(storm.direction()) * (model.track.value - value - share * displacement) > 0;
    }

    /** A level that goes on moving after a front would vote again and again, and make the front look later. */
    private boolean hasVoted(SensorModel model, Curve curve, @Nullable Storm storm, int direction) {
        if (kind.family() != Family.CONTINUOUS) {
            return false;
        }
        if (storm == null || direction == storm.direction()) {
            return model.isDisplaced(direction, curve.unit);
        }
        Front departure = storm.departure();
        return Profile.sign(direction) * model.track.steps[0] > 2 * curve.unit
                || (departure.chance() > 0.5f && model.track.lastMillis > departure.middleMillis());
    }

    /** Whether a sensor has moved freely since its last reading: no front passed, and the storm did not pin it. */
    boolean spared(Storm storm, SensorModel model, long timeMillis) {
        float riseMillis = (float) shiftOf(storm).riseMillis();
        float then = Shift.strength(storm, model.track.lastMillis, riseMillis);
        return then == Shift.strength(storm, timeMillis, riseMillis)
                && model.track.value != model.wall(storm.direction());
    }

    /** How much likelier a reading is if the sensor was pulled to one state. */
    private static float stateRatio(boolean inThatState, float calmChance) {
        return inThatState ? 1 / Math.max(calmChance, LEAST_CHANCE) : 0;
    }

    /** How much likelier a reading is after a shift of unknown size, from the calm chances beyond it and of it. */
    private float tailRatio(float beyond, float same) {
        float width = Math.max(same, 1e-3f);
        return Maths.exp(-beyond / tail) * (1 - Maths.exp(-width / tail)) / width;
    }

    /** The chance that a front moves this sensor at all. */
    private float reach(SensorModel model, Curve curve, int direction, boolean returning) {
        int stormDirection = returning ? Profile.opposite(direction) : direction;
        boolean displaced = model.isDisplaced(stormDirection, curve.unit);
        if (kind.family() != Family.TWO_STATE) {
            return !returning || displaced ? 0.9f : 0.2f;
        }
        if (!returning) {
            return Math.clamp(studies[direction].shift().share(Pull.ARRIVAL), 0.25f, 0.7f);
        }
        return model.track.value == model.wall(stormDirection) ? Pull.giveBack(displaced).firstGuess : 0;
    }

    private void study(Storm storm, SensorModel model, Curve curve, double value, long timeMillis, float calmChance) {
        ShiftStudy study = studies[storm.direction()];
        study.noteChange(storm, model, value, timeMillis);
        long lastMillis = model.track.lastMillis;
        double wall = model.wall(storm.direction());
        boolean displaced = model.isDisplaced(storm.direction(), curve.unit);
        boolean twoStates = kind.family() == Family.TWO_STATE;
        float wallChance = value == wall ? calmChance : 1 - calmChance;
        if (twoStates && storm.arrivedBetween(lastMillis, timeMillis)) {
            study.notePull(Pull.ARRIVAL, value == wall, wallChance);
        } else if (model.track.value == wall && storm.isOn(lastMillis)) {
            if (storm.isOn(timeMillis)) {
                study.notePull(Pull.hold(displaced), value == wall, chanceOfStaying(model, curve, storm, timeMillis));
            } else if (twoStates
                    && storm.departure().chance() > 0.9f
                    && timeMillis > storm.departure().latestMillis()) {
                study.notePull(Pull.giveBack(displaced), value != wall, 1 - wallChance);
            }
        }
    }

    /** For a sensor at the end of its range. */
    private float chanceOfStaying(SensorModel model, Curve curve, Storm storm, long timeMillis) {
        long ageMillis = timeMillis - model.track.lastMillis;
        double inward = kind.family() == Family.CONTINUOUS ? Math.nextUp(kind.min()) : kind.min() + 1;
        return storm.direction() == UP
                ? curve.atLeast(kind.max(), kind.max(), ageMillis)
                : 1 - curve.atLeast(kind.min(), inward, ageMillis);
    }

    /** An upper bound. */
    int bytes() {
        return 2 * ShiftStudy.BYTES + districts.bytes();
    }

    void write(ByteBuffer out) {
        studies[UP].write(out);
        studies[DOWN].write(out);
        districts.write(out);
    }

    void read(ByteBuffer in) {
        studies[UP].read(in);
        studies[DOWN].read(in);
        districts.read(in);
    }
}
