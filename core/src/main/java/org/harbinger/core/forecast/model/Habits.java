package org.harbinger.core.forecast.model;

import java.util.Arrays;
import org.harbinger.api.Kind;
import org.jspecify.annotations.Nullable;

/** The part of a sensor's model that outlasts its readings. */
public final class Habits {
    /** How a model's readings end. */
    public record LastValue(double value, long atMillis) {}

    private Habits() {}

    /** Null for a model that has only habits. */
    public static @Nullable LastValue lastValue(Kind kind, byte[] model) {
        Track track = SensorModel.decode(kind, model).track;
        return track.isEmpty() ? null : new LastValue(track.value, track.lastMillis);
    }

    /** As {@link #alone}, but a model whose last reading is later than {@code millis} stays whole. */
    public static byte[] aloneUnlessReadAfter(Kind kind, byte[] model, long millis) {
        return SensorModel.decode(kind, model).track.lastMillis > millis ? model : alone(kind, model);
    }

    /** As {@link #alone}, but a model stays whole if a sensor of this capacity can have measured its last value. */
    public static byte[] aloneUnlessPossible(Kind kind, byte[] model, int capacity) {
        return kind.accepts(SensorModel.decode(kind, model).track.value, capacity) ? model : alone(kind, model);
    }

    /** Whether it is the model that a sensor starts with. */
    public static boolean isBlank(Kind kind, byte[] model) {
        SensorModel blank = new SensorModel(kind);
        blank.clear();
        return Arrays.equals(model, blank.encode());
    }

    /** The same model, as of a sensor that has yet to be read. */
    public static byte[] alone(Kind kind, byte[] model) {
        SensorModel habits = new SensorModel(kind);
        habits.read(model);
        habits.track.clear();
        return habits.encode();
    }
}
