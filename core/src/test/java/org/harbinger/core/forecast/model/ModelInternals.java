package org.harbinger.core.forecast.model;

import org.harbinger.api.Kind;

/** What the tests of other packages need, and the product's do not. */
public final class ModelInternals {
    public static final int ONSET_BYTES = Onset.BYTES;
    public static final int TEXTURED_PROFILE_BYTES = Profile.bytes(Packing.TEXTURED);

    private ModelInternals() {}

    public static byte[] encode(SensorModel model) {
        return model.encode();
    }

    public static KindModel untrained(Kind kind) {
        return KindModel.untrained(kind);
    }

    public static byte[] encodeUntrained(Kind kind) {
        return KindModel.untrained(kind).encode(kind);
    }

    public static float[] gapSeconds(Track track) {
        return track.gapSeconds;
    }

    public static float[] aboveMean(Track track) {
        return track.aboveMean;
    }

    public static float[] moved(Track track) {
        return track.moved;
    }
}
