package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;

/** A working copy of all that is known about one sensor. It does not depend on the kind's network. */
final class SensorModel {
    final Kind kind;
    final Track track;
    final Profile profile;

    final Packing layout;

    SensorModel(Kind kind) {
        this.kind = kind;
        this.track = new Track(kind.family());
        this.profile = new Profile(kind);
        this.layout = layoutOf(kind);
    }

    private static Packing layoutOf(Kind kind) {
        return Packing.of(kind.family(), Envelope.SENSOR_MODEL.version);
    }

    /** The length of a packed model. */
    static int bytes(Kind kind) {
        return bytes(kind, layoutOf(kind));
    }

    private static int bytes(Kind kind, Packing layout) {
        return layout.bytes(kind.family()) + Profile.bytes(layout);
    }

    /** For bytes from outside: as {@link #read(byte[])}, and refuses numbers that no readings could have led to. */
    static SensorModel decode(Kind kind, byte[] bytes) {
        SensorModel model = new SensorModel(kind);
        model.read(bytes);
        Track track = model.track;
        Envelope.SENSOR_MODEL.require(track.isSound() && model.profile.isSound(), "holds an impossible number");
        Envelope.SENSOR_MODEL.require(
                track.isEmpty() || kind.accepts(track.value), "holds a reading that the kind cannot have");
        return model;
    }

    static byte[] wrap(Kind kind, byte[] packed, int offset) {
        return Envelope.seal(
                Envelope.SENSOR_MODEL.begin(kind.family(), bytes(kind)).put(packed, offset, bytes(kind)));
    }

    byte[] encode() {
        byte[] packed = new byte[bytes(kind)];
        write(ByteBuffer.wrap(packed));
        return wrap(kind, packed, 0);
    }

    /** Takes in a reading, and leaves the habits alone. */
    void observe(double value, long timeMillis) {
        track.observe(value, timeMillis, profile);
    }

    /** Takes in a reading, and learns habits from it. */
    void learn(double value, long timeMillis, Rhythm rhythm) {
        boolean paired = !track.isEmpty() && timeMillis - track.lastMillis >= 1000;
        double before = track.value;
        long gapMillis = track.ageMillis(timeMillis);
        // A sensor that may be stuck must not teach that it is a still one, or it would never seem stuck.
        boolean suspect = value == before && skippedChanges() > mostSkipped() / 4;
        observe(value, timeMillis);
        if (paired && !suspect) {
            profile.learn(before, value, gapMillis, timeMillis, rhythm);
        }
    }

    /** Takes in a reading that may have met a storm, and follows what the sensor would read without it. */
    void observe(double value, long timeMillis, Storm storm, Shift shift) {
        float riseMillis = (float) shift.riseMillis();
        float then = Shift.strength(storm, track.lastMillis, riseMillis);
        float now = Shift.strength(storm, timeMillis, riseMillis);
        float before = Maths.narrow(track.value);
        float after = Maths.narrow(value);
        float scale = shift.multiplies() && before > 0 && after > 0 ? Math.clamp(after / before, 0.1f, 10) : 1;
        float calmValue = then == 0 ? before : track.calmValue;
        // The end of a gradual rise and the start of its fall are seen late, so any change may be the storm's doing.
        boolean moving = then != now || (riseMillis > 0 && now > 0);
        if (then == now || kind.family() == Family.TWO_STATE) {
            track.observe(value, timeMillis, profile);
        } else {
            track.jumpTo(value, timeMillis, scale);
        }
        if (!moving && after != before) {
            float moved = shift.multiplies() ? calmValue * scale : calmValue + after - before;
            calmValue = kind.family() == Family.TWO_STATE ? after : Maths.narrow(moved);
        }
        track.calmValue = calmValue;
    }

    /** Whether its readings have kept to one value far longer than its habits allow. */
    boolean isStuck() {
        return skippedChanges() > mostSkipped();
    }

    /** Chance alone would allow far fewer, but streets and docks do fall quiet for a night or a weekend. */
    private float mostSkipped() {
        return kind.family() == Family.CONTINUOUS ? 20 : 50;
    }

    /** How many of the readings that had its present value would usually have had another. */
    private float skippedChanges() {
        float meanGapSeconds = (track.gapSeconds[0] + track.gapSeconds[1] + track.gapSeconds[2]) / Track.LAGS;
        long gapMillis = Math.clamp((long) (1000 * meanGapSeconds), Profile.STEP_MILLIS, Profile.LONGEST_PAIR_MILLIS);
        float readings = 1000 * track.heldSeconds / gapMillis;
        return readings == 0 ? 0 : readings * profile.chanceOfChange(track.value, gapMillis);
    }

    /** The end of the kind's range in a direction. */
    double wall(int direction) {
        return direction == Profile.UP ? kind.max() : kind.min();
    }

    /** The most that a count was seen to hold. */
    float size() {
        return Math.max(1, Math.max(profile.highest(), Maths.narrow(track.value)));
    }

    /** Whether a storm has moved it, by clearly more than its usual movement of {@code unit}. */
    boolean isDisplaced(int direction, float unit) {
        double displacement = Profile.sign(direction) * (track.value - track.calmValue);
        return displacement > (kind.family() == Family.TWO_STATE ? 0 : 2 * unit);
    }

    void clear() {
        track.clear();
        profile.clear();
    }

    void write(ByteBuffer out) {
        layout.write(track, out);
        profile.write(out, layout);
    }

    void read(ByteBuffer in) {
        read(in, layout);
    }

    /** Reads a stored model of any version. Refuses one that is damaged, or is for another family. */
    void read(byte[] bytes) {
        ByteBuffer in = Envelope.SENSOR_MODEL.open(kind.family(), bytes);
        Packing stored = Packing.of(kind.family(), Envelope.versionOf(bytes));
        Envelope.SENSOR_MODEL.require(in.remaining() == bytes(kind, stored), "has the wrong length");
        clear();
        read(in, stored);
        if (Envelope.versionOf(bytes) < 3) {
            track.value = Precision.asWritten(track.value);
        }
    }

    private void read(ByteBuffer in, Packing stored) {
        stored.read(in, track);
        profile.read(in, stored);
    }
}
