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
    private final Kind kind;
    private final Districts districts;
    private final ShiftStudy[] studies = new ShiftStudy[2];

    StormWatch(Kind kind) {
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

    boolean needsSamples(Storm storm) {
        return studies[storm.direction()].needsSamples();
    }

    /** Weighs a reading. Returns the storm that it or the one before may have met, if any. */
    @Nullable
    Storm note(int slot, Testimony reading) {
        District district = districts.of(slot);
        long lastMillis = reading.model.track.lastMillis;
        vote(district, reading, lastMillis);
        districts.assess(district, reading.timeMillis);
        Storm storm = district.stormSince(lastMillis);
        if (storm == null || storm.arrival().chance() < 0.5f || !Outlook.matters(storm, shiftOf(storm), lastMillis)) {
            return null;
        }
        if (district.storm != null) {
            studySize(district, storm, reading, lastMillis);
            studyPulls(storm, reading, lastMillis);
        }
        return storm;
    }

    private void vote(District district, Testimony reading, long lastMillis) {
        long timeMillis = reading.timeMillis;
        District.Past past = district.past;
        if (past != null && !shiftOf(past.storm()).isSteady(past.storm(), lastMillis, timeMillis)) {
            return;
        }
        Storm storm = district.confirmed();
        if (storm == null) {
            float up = reading.arrivalRatio(UP, studies[UP].shift());
            float down = reading.arrivalRatio(DOWN, studies[DOWN].shift());
            district.evidence.add(lastMillis, timeMillis, up, down);
            districts.vote(lastMillis, timeMillis, up, down);
            return;
        }
        int direction = storm.direction();
        district.evidence.of(direction).add(lastMillis, timeMillis, reading.arrivalRatio(direction, shiftOf(storm)));
        if (lastMillis > storm.arrival().latestMillis()) {
            Onset back = district.evidence.of(Profile.opposite(direction));
            back.add(lastMillis, timeMillis, reading.departureRatio(storm, shiftOf(storm)));
        }
    }

    /** A sensor that the storm passed by tells how much of the district is covered, and nothing of the size. */
    private void studySize(District district, Storm storm, Testimony reading, long lastMillis) {
        ShiftStudy study = studies[storm.direction()];
        boolean witness = kind.family() != Family.TWO_STATE
                && storm.arrivedBetween(lastMillis, reading.timeMillis)
                && study.hasRoom(reading.model);
        boolean passedBy = witness && reading.isUnmoved(storm.direction());
        if (witness) {
            district.noteCover(!passedBy);
        }
        if (!passedBy) {
            study.noteChange(storm, reading.model, reading.value, reading.timeMillis);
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

    void read(ByteBuffer in) {
        studies[UP].read(in);
        studies[DOWN].read(in);
        districts.read(in);
    }
}
