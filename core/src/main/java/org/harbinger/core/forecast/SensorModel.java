package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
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
