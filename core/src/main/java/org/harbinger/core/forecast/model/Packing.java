package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import org.harbinger.api.Family;

/**
 * How a sensor's {@link Track} is packed, in memory and in stored models alike. Each starts with the last reading, which
 * is all that a finished curve needs. A number that must follow many small changes keeps more digits than the rest.
 */
public enum Packing {
    /** For counts. */
    PLAIN,
    /** The same, and then the texture. Its profile also holds the spikiness. */
    TEXTURED,
    /** Values and changes are bits, which share a long with the time, and the means are fractions. */
    STATES;

    private static final int TIME_BITS = 51;
    private static final long VALUE_BIT = 1L << TIME_BITS;
    private static final long ANCHOR_BIT = VALUE_BIT << 1;
    /** One for each of the last steps, set if it was a change. */
    private static final long FIRST_STEP_BIT = ANCHOR_BIT << 1;

    public static Packing of(Family family) {
        return switch (family) {
            case TWO_STATE -> STATES;
            case COUNT -> PLAIN;
            case CONTINUOUS -> TEXTURED;
        };
    }

    public int bytes(Family family) {
        int shorts = 1 + Track.LAGS + Track.EARLIER + 3 * Track.SWINGS;
        if (this == STATES) {
            return Long.BYTES + Float.BYTES + (shorts + Track.MEANS) * Short.BYTES;
        }
        int floats = 2 + Track.MEANS + 2 * Track.extremes(family);
        shorts += Track.LAGS + (this == TEXTURED ? Texture.NUMBERS : 0);
        return Long.BYTES + Double.BYTES + floats * Float.BYTES + shorts * Short.BYTES;
    }

    void write(Track track, ByteBuffer out) {
        if (this == STATES) {
            out.putLong(bitsOf(track)).putFloat(track.heldSeconds);
            for (float above : track.aboveMean) {
                out.putShort((short) Math.round(Maths.limit(above, 1) * Short.MAX_VALUE));
            }
            Floats.writeRoughly(out, track.gapSeconds);
        } else {
            out.putLong(track.lastMillis).putDouble(track.value);
            out.putFloat(track.anchorValue).putFloat(track.heldSeconds);
            Floats.write(out, track.aboveMean, track.aboveLow, track.belowHigh);
            Floats.writeRoughly(out, track.gapSeconds, track.steps);
        }
        Floats.writeRoughly(out, track.earlierSeconds, track.moved, track.exposed, track.expected);
        if (this == TEXTURED) {
            Floats.writeRoughly(out, track.texture.numbers);
        }
        out.putChar((char) Math.min(Math.ceil(track.anchorSeconds), Character.MAX_VALUE));
    }

    private static long bitsOf(Track track) {
        long bits = track.isEmpty() ? 0 : (track.lastMillis + 1) & (VALUE_BIT - 1);
        bits |= (track.value > 0 ? VALUE_BIT : 0) | (track.anchorValue > 0 ? ANCHOR_BIT : 0);
        for (int lag = 0; lag < Track.LAGS; lag++) {
            bits |= track.steps[lag] == 0 ? 0 : FIRST_STEP_BIT << lag;
        }
        return bits;
    }

    /** Reads only the last reading and its time. */
    public void readLast(ByteBuffer in, Track track) {
        if (this == STATES) {
            readLast(in.getLong(), track);
        } else {
            track.lastMillis = in.getLong();
            track.value = in.getDouble();
        }
    }

    private static void readLast(long bits, Track track) {
        long time = bits & (VALUE_BIT - 1);
        track.lastMillis = time == 0 ? Track.NEVER : time - 1;
        track.value = (bits & VALUE_BIT) == 0 ? 0 : 1;
    }

    public void read(ByteBuffer in, Track track) {
        readVersion2(in, track);
        track.anchorSeconds = in.getChar();
    }

    /** Version 2 ended before the anchor's time. */
    void readVersion2(ByteBuffer in, Track track) {
        if (this == STATES) {
            readBits(in.getLong(), track);
            track.heldSeconds = in.getFloat();
            for (int i = 0; i < Track.MEANS; i++) {
                track.aboveMean[i] = (float) in.getShort() / Short.MAX_VALUE;
            }
            Floats.readRoughly(in, track.gapSeconds);
        } else {
            readLast(in, track);
            track.anchorValue = in.getFloat();
            track.heldSeconds = in.getFloat();
            Floats.read(in, track.aboveMean, track.aboveLow, track.belowHigh);
            Floats.readRoughly(in, track.gapSeconds, track.steps);
        }
        Floats.readRoughly(in, track.earlierSeconds, track.moved, track.exposed, track.expected);
        if (this == TEXTURED) {
            Floats.readRoughly(in, track.texture.numbers);
        }
    }

    private static void readBits(long bits, Track track) {
        readLast(bits, track);
        track.anchorValue = (bits & ANCHOR_BIT) == 0 ? 0 : 1;
        float state = (float) track.value;
        for (int lag = 0; lag < Track.LAGS; lag++) {
            track.steps[lag] = (bits & (FIRST_STEP_BIT << lag)) == 0 ? 0 : 2 * state - 1;
            state -= track.steps[lag];
        }
    }
}
