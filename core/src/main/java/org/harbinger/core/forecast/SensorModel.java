package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/** A working copy of all that is known about one sensor. It does not depend on the kind's network. */
final class SensorModel {
    static final int BYTES = Track.BYTES + Profile.BYTES;

    final Kind kind;
    final Track track = new Track();
    final Profile profile;

    SensorModel(Kind kind) {
        this.kind = kind;
        this.profile = new Profile(kind);
    }

    /** Refuses bytes that are damaged, or are no model of a sensor of this kind. */
    static SensorModel decode(Kind kind, byte[] bytes) {
        Envelope envelope = Envelope.SENSOR_MODEL;
        ByteBuffer in = envelope.open(kind.family(), bytes);
        envelope.require(in.remaining() == BYTES, "has the wrong length");
        SensorModel model = new SensorModel(kind);
        model.read(in);
        envelope.require(model.track.isSound() && model.profile.isSound(), "holds an impossible number");
        envelope.require(Double.isFinite(model.track.value), "holds an impossible reading");
        return model;
    }

    byte[] encode() {
        ByteBuffer out = Envelope.SENSOR_MODEL.begin(kind.family(), BYTES);
        write(out);
        return Envelope.seal(out);
    }

    /** Takes in a reading. One that is not {@code usual} leaves the habits alone. */
    void observe(double value, long timeMillis, boolean usual) {
        boolean paired = !track.isEmpty() && timeMillis - track.lastMillis >= 1000;
        double before = track.value;
        long gapMillis = track.ageMillis(timeMillis);
        track.observe(value, timeMillis, profile);
        if (usual && paired) {
            profile.learn(before, value, gapMillis, timeMillis);
        }
    }

    /** Takes in a reading that may have met a storm, and follows what the sensor would read without it. */
    void observe(double value, long timeMillis, Storm storm, Shift shift) {
        float riseMillis = (float) shift.riseMillis();
        float then = Shift.strength(storm, track.lastMillis, riseMillis);
        float now = Shift.strength(storm, timeMillis, riseMillis);
        float before = (float) track.value;
        float scale = shift.multiplies() && before > 0 && value > 0 ? (float) value / before : 1;
        float calmValue = then == 0 ? before : track.calmValue;
        if (then == now || kind.family() == Family.TWO_STATE) {
            track.observe(value, timeMillis, profile);
        } else {
            track.jumpTo(value, timeMillis, Math.clamp(scale, 0.1f, 10));
        }
        if (then == now && value != before) {
            float moved = shift.multiplies() ? calmValue * scale : calmValue + (float) value - before;
            calmValue = kind.family() == Family.TWO_STATE ? (float) value : moved;
        }
        track.calmValue = calmValue;
    }

    /** The end of the kind's range in a direction. */
    double wall(int direction) {
        return direction == Profile.UP ? kind.max() : kind.min();
    }

    /** What a storm's shift is a share of: the most that a count was seen to hold, and otherwise 1. */
    float size() {
        return kind.family() == Family.COUNT ? Math.max(1, Math.max(profile.highest(), (float) track.value)) : 1;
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
        track.write(out);
        profile.write(out);
    }

    void read(ByteBuffer in) {
        track.read(in);
        profile.read(in);
    }
}
