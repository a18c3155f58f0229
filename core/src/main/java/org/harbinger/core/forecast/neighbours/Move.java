package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.model.Profile;

/**
 * A change that neighbours make together: a step at one moment, or a slope from one moment to another. Its size is a
 * normal belief. For two states it is the share of sensors taken to one of them, and otherwise a distance on the
 * {@link Scale}, which for a slope is made each second.
 *
 * @param endMillis the start again for a step, and {@link #OPEN} for a slope that goes on
 */
record Move(long startMillis, long endMillis, float size, float variance) {
    static final long OPEN = Long.MAX_VALUE;
    static final int BYTES = 2 * Long.BYTES + 2 * Float.BYTES;

    /** Nothing keeps its pace for long, so a slope is not believed further than this. */
    private static final long LONGEST_MILLIS = Profile.HOUR_MILLIS;

    static Move step(long atMillis, float size, float doubt) {
        return new Move(atMillis, atMillis, size, doubt * doubt);
    }

    static Move slope(long fromMillis, float perSecond, float doubt) {
        return new Move(fromMillis, OPEN, perSecond, doubt * doubt);
    }

    boolean isStep() {
        return endMillis == startMillis;
    }

    /** When it ends at the latest. */
    long lastMillis() {
        return Math.min(endMillis, startMillis + LONGEST_MILLIS);
    }

    /** How many times its size it moves a sensor between two moments. */
    float within(long fromMillis, long toMillis) {
        if (isStep()) {
            return fromMillis < startMillis && startMillis <= toMillis ? 1 : 0;
        }
        return Math.max(0, Math.min(toMillis, lastMillis()) - Math.max(fromMillis, startMillis)) / 1000f;
    }

    /** How far it has gone by a moment, either way. */
    float reach(long millis) {
        return Math.abs(size) * within(Long.MIN_VALUE, millis);
    }

    float whole() {
        return within(Long.MIN_VALUE, OPEN);
    }

    Move startingAt(long millis) {
        return new Move(millis, isStep() ? millis : OPEN, size, variance);
    }

    Move endingAt(long millis) {
        return new Move(startMillis, Math.max(startMillis + 1, millis), size, variance);
    }

    Move believed(float newSize, float newVariance) {
        return new Move(startMillis, endMillis, newSize, newVariance);
    }

    void write(ByteBuffer out) {
        out.putLong(startMillis).putLong(endMillis).putFloat(size).putFloat(variance);
    }

    static Move read(ByteBuffer in) {
        return new Move(in.getLong(), in.getLong(), in.getFloat(), in.getFloat());
    }
}
