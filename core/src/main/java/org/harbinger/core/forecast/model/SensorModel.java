package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Precision;

/** A working copy of all that is known about one sensor. It does not depend on the kind's network. */
public final class SensorModel {
    public final Kind kind;
    public final Track track;
    public final Profile profile;

    public final Packing layout;

    public SensorModel(Kind kind) {
        this.kind = kind;
        this.track = new Track(kind.family());
        this.profile = new Profile(kind);
        this.layout = Packing.of(kind.family());
    }

    /** The length of a packed model. */
    public static int bytes(Kind kind) {
        Packing layout = Packing.of(kind.family());
        return layout.bytes(kind.family()) + Profile.bytes(layout);
    }

    /** For bytes from outside: as {@link #read(byte[])}, and refuses numbers that no readings could have led to. */
    public static SensorModel decode(Kind kind, byte[] bytes) {
        SensorModel model = new SensorModel(kind);
        model.read(bytes);
        Track track = model.track;
        Envelope.SENSOR_MODEL.require(track.isSound() && model.profile.isSound(), "holds an impossible number");
        if (!track.isEmpty() && !kind.accepts(track.value)) {
            track.clear(); // The kind's range has been narrowed since.
        }
        return model;
    }

    public static byte[] wrap(Kind kind, byte[] packed, int offset) {
        return Envelope.seal(
                Envelope.SENSOR_MODEL.begin(kind.family(), bytes(kind)).put(packed, offset, bytes(kind)));
    }

    byte[] encode() {
        byte[] packed = new byte[bytes(kind)];
        write(ByteBuffer.wrap(packed));
        return wrap(kind, packed, 0);
    }

    /** Takes in a reading, and leaves the habits alone. */
    public void observe(double value, long timeMillis) {
        track.observe(value, timeMillis, profile);
    }

    /** Takes in a reading, and learns habits from it. */
    public void learn(double value, long timeMillis, Rhythm rhythm) {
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

    /** Takes in a reading that its neighbours moved with, and keeps that out of its habits and its swing. */
    public void follow(double value, long timeMillis, boolean multiplied) {
        if (kind.family() == Family.TWO_STATE) {
            observe(value, timeMillis);
        } else {
            boolean scaled = multiplied && track.value > 0 && value > 0;
            track.jumpTo(value, timeMillis, scaled ? (float) Math.clamp(value / track.value, 0.1, 10) : 1);
        }
    }

    /** Whether its readings have kept to one value far longer than its habits allow. */
    public boolean isStuck() {
        // A street can be closed for a long weekend.
        boolean longEnough = kind.family() != Family.TWO_STATE || 1000 * track.heldSeconds > 4 * Profile.DAY_MILLIS;
        return longEnough && skippedChanges() > mostSkipped();
    }

    /** Whether it is stuck, and a reading of this value would show nothing else. */
    public boolean isStuckAt(double value) {
        return isStuck() && track.mayRepeat(value);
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

    public void clear() {
        track.clear();
        profile.clear();
    }

    public void write(ByteBuffer out) {
        layout.write(track, out);
        profile.write(out, layout);
    }

    public void read(ByteBuffer in) {
        layout.read(in, track);
        profile.read(in, layout);
    }

    /** Reads a stored model. Refuses one that is damaged, or is for another family. */
    public void read(byte[] bytes) {
        ByteBuffer in = Envelope.SENSOR_MODEL.open(kind.family(), bytes);
        boolean second = Envelope.versionOf(bytes) == 2;
        int length = bytes(kind) - (second ? Character.BYTES : 0);
        Envelope.SENSOR_MODEL.require(in.remaining() == length, "has the wrong length");
        clear();
        if (second) {
            layout.readVersion2(in, track);
            track.anchorSeconds = track.gapSeconds[0];
            track.value = Precision.asWritten(track.value);
            profile.read(in, layout);
        } else {
            read(in);
        }
    }
}
