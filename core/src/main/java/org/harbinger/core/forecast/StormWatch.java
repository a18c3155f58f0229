package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Profile.DOWN;
import static org.harbinger.core.forecast.Profile.UP;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Shift.Pull;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Watches a shard's readings for errors that whole districts share. It runs on the writer thread, on nothing but
 * committed readings and their times, so every replica knows of a storm and a new leader carries on with it.
 *
 * <p>Each reading votes in its district's {@link Evidence}. In a confirmed storm it also teaches the {@link ShiftStudy},
 * and is kept out of the sensor's habits.
 */
final class StormWatch {
    /** A sensor at a storm's rim counts as in it above this chance. */
    private static final float LEAST_COVER = 0.2f;
    /** A gradual front has not clearly moved anything before this. */
    private static final long SHOWN_MILLIS = 30_000;

    private final Kind kind;
    private final SensorTable table;
    private final Districts districts;
    private final ShiftStudy[] studies = new ShiftStudy[2];

    StormWatch(Kind kind, SensorTable table) {
        this.table = table;
        this.kind = kind;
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

    /** The chance that a storm of the sensor's district reaches it. Any thread. */
    float cover(int slot, Storm storm) {
        return districts.of(slot).reach(cellOf(slot), storm);
    }

    /** Whether the sensor's district has a confirmed storm, or one next door may well reach it. Any thread. */
    boolean covers(int slot) {
        District district = districts.of(slot);
        Storm fringe = district.fringe;
        return district.confirmed() != null || (fringe != null && cover(slot, fringe) > LEAST_COVER);
    }

    private int cellOf(int slot) {
        return District.cellOf(table.lat(slot), table.lon(slot));
    }

    boolean needsSamples(Storm storm) {
        return studies[storm.direction()].needsSamples();
    }

    /** Weighs a reading. Returns the storm that it or the one before may have met, if any. */
    @Nullable
    Storm note(int slot, Testimony reading) {
        District district = districts.of(slot);
        long lastMillis = reading.model.track.lastMillis;
        district.readMillis = reading.timeMillis;
        vote(slot, reading, lastMillis);
        districts.assess(district, reading.timeMillis);
        Storm storm = district.stormSince(lastMillis);
        if (storm == null || storm.arrival().chance() < 0.5f || !Outlook.matters(storm, shiftOf(storm), lastMillis)) {
            return null;
        }
        boolean passedBy = studyCover(slot, storm, reading, lastMillis);
        if (storm.equals(district.storm)) {
            if (!passedBy) {
                studySize(slot, storm, reading);
            }
            studyPulls(storm, reading, lastMillis);
        }
        return storm;
    }

    private void vote(int slot, Testimony reading, long lastMillis) {
        District district = districts.of(slot);
        long timeMillis = reading.timeMillis;
        District.Past past = district.past;
        if (past != null && !shiftOf(past.storm()).isSteady(past.storm(), lastMillis, timeMillis)) {
            return;
        }
        Storm storm = district.confirmed();
        if (storm == null) {
            float up = calmRatio(district, UP, reading, Allowance.DISTRICT);
            float down = calmRatio(district, DOWN, reading, Allowance.DISTRICT);
            district.evidence.add(lastMillis, timeMillis, up, down);
            float wideUp = calmRatio(district, UP, reading, Allowance.SHARD);
            float wideDown = calmRatio(district, DOWN, reading, Allowance.SHARD);
            districts.vote(lastMillis, timeMillis, wideUp, wideDown);
            return;
        }
        int direction = storm.direction();
        Shift shift = shiftOf(storm);
        Onset back = district.evidence.of(Profile.opposite(direction));
        district.evidence
                .of(direction)
                .add(lastMillis, timeMillis, reading.arrivalRatio(direction, shift, Allowance.NONE));
        boolean seenInStorm = lastMillis > storm.arrival().latestMillis();
        if (shift.isGradual()) {
            Ramp ramp = new Ramp(storm, shift, cover(slot, storm), reading);
            district.start().add(timeMillis, ramp::arrivalRatio);
            if (seenInStorm) {
                back.add(timeMillis, ramp::departureRatio);
            }
        } else if (seenInStorm) {
            back.add(lastMillis, timeMillis, reading.departureRatio(storm));
        }
    }

    /** The end of a borrowed storm must not pass for a new one the other way. */
    private float calmRatio(District district, int direction, Testimony reading, Allowance allowance) {
        Storm fringe = district.fringe;
        boolean ebbing = fringe != null
                && fringe.direction() != direction
                && fringe.departure().chance() > 0.1f;
        float ratio = reading.arrivalRatio(direction, studies[direction].shift(), allowance);
        return ebbing ? Math.min(1, ratio) : ratio;
    }

    /** Returns whether the storm passed the sensor by, in which case it tells nothing of the size. */
    private boolean studyCover(int slot, Storm storm, Testimony reading, long lastMillis) {
        Shift shift = shiftOf(storm);
        boolean witness = kind.family() != Family.TWO_STATE
                && storm.arrivedBetween(lastMillis, reading.timeMillis)
                && studies[storm.direction()].hasRoom(reading.model);
        long shownMillis = shift.riseMillis() == 0 ? Onset.BIN_MILLIS : SHOWN_MILLIS;
        if (witness && reading.timeMillis - storm.arrival().latestMillis() > shownMillis) {
            districts.of(slot).cover.note(cellOf(slot), reading.wasReached(storm, shift));
        }
        return witness && reading.isUnmoved(storm.direction());
    }

    private void studySize(int slot, Storm storm, Testimony reading) {
        ShiftStudy study = studies[storm.direction()];
        study.noteChange(storm, reading.model, reading.value, reading.timeMillis);
        if (study.shift().isGradual()
                && storm.arrival().confirmed()
                && storm.departure().chance() < 0.1f) {
            study.noteRise(new Ramp(storm, study.shift(), cover(slot, storm), reading));
        }
    }

    private void studyPulls(Storm storm, Testimony reading, long lastMillis) {
        int direction = storm.direction();
        ShiftStudy study = studies[direction];
        double wall = reading.model.wall(direction);
        boolean atWall = reading.value == wall;
        boolean twoStates = kind.family() == Family.TWO_STATE;
        if (twoStates && storm.arrivedBetween(lastMillis, reading.timeMillis)) {
            study.notePull(Pull.ARRIVAL, atWall, reading.wallChance(direction));
        } else if (reading.model.track.value == wall && storm.isOn(lastMillis)) {
            boolean displaced = reading.wasDisplaced(direction);
            if (storm.isOn(reading.timeMillis)) {
                study.notePull(Pull.hold(displaced), atWall, reading.wallChance(direction));
            } else if (twoStates && storm.isGone(reading.timeMillis)) {
                study.notePull(Pull.giveBack(displaced), !atWall, 1 - reading.wallChance(direction));
            }
        }
    }

    /** Whether a sensor has moved freely since its last reading: no front passed, and the storm did not pin it. */
    boolean spared(Storm storm, SensorModel model, long timeMillis) {
        return shiftOf(storm).isSteady(storm, model.track.lastMillis, timeMillis)
                && model.track.value != model.wall(storm.direction());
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

    void read(ByteBuffer in, int version) {
        studies[UP].read(in, version);
        studies[DOWN].read(in, version);
        districts.read(in, version);
    }
}
