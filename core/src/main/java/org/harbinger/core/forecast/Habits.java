package org.harbinger.core.forecast;

import org.harbinger.api.Kind;

/** The part of a sensor's model that outlasts its readings. */
public final class Habits {
    private Habits() {}

    /** The same model, as of a sensor that has yet to be read. */
    public static byte[] alone(Kind kind, byte[] model) {
        SensorModel habits = new SensorModel(kind);
        habits.read(model);
        habits.track.clear();
        return habits.encode();
    }
}
