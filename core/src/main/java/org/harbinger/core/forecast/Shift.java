package org.harbinger.core.forecast;

import java.nio.ByteBuffer;

/**
 * What a storm does to a sensor, as far as a shard has learnt it. Immutable.
 *
 * @param sizes quantiles of the shift, in the storm's direction. Empty until some have been seen.
 * @param riseMillis how long a front takes to have its full effect
 * @param shares by {@link Pull}, the share of sensors that it takes
 */
@SuppressWarnings({"ArrayRecordComponent", "EnumOrdinal"}) // Nothing compares shifts, or changes the arrays.
record Shift(float[] sizes, Basis basis, long riseMillis, float[] shares) {
    static final int QUANTILES = 32;
    static final int BYTES = 2 + Long.BYTES + (QUANTILES + Pull.values().length) * Float.BYTES;

    /** What sizes are measured in. */
    enum Basis {
        /** The kind's own unit. */
        UNIT,
        /** Shares of the most that a count holds. */
        SIZE,
        /** Logarithms of a factor on the value. */
        LEVEL
    }

    /**
     * The ways in which a storm takes some sensors outright to an end of their range. One is displaced if the storm
     * was seen to move it.
     */
    enum Pull {
        ARRIVAL(0.4f),
        HOLD(0.3f),
        HOLD_DISPLACED(0.6f),
        RETURN(0.1f),
        RETURN_DISPLACED(0.6f);

        final float firstGuess;

        Pull(float firstGuess) {
            this.firstGuess = firstGuess;
        }

        static Pull hold(boolean displaced) {
            return displaced ? HOLD_DISPLACED : HOLD;
        }

        static Pull giveBack(boolean displaced) {
            return displaced ? RETURN_DISPLACED : RETURN;
        }
    }

    boolean multiplies() {
        return basis == Basis.LEVEL;
    }

    /** Whether its fronts are known to take time, and by how much they move a value. */
    boolean isGradual() {
        return riseMillis > 0 && sizes.length > 0;
    }

    /** The change from one value to another: a difference, or if it multiplies the logarithm of a bounded factor. */
    float between(double from, double to) {
        if (!multiplies()) {
            return Maths.narrow(to - from);
        }
        return from > 0 ? Maths.log((float) Math.clamp(to / from, 0.01, 100)) : 0;
    }

    /** What to multiply sizes by for a sensor. */
    float scaleFor(SensorModel model) {
        return basis == Basis.SIZE ? model.size() : 1;
    }

    float share(Pull pull) {
        return shares[pull.ordinal()];
    }

    void write(ByteBuffer out) {
        out.put((byte) sizes.length).put((byte) basis.ordinal()).putLong(riseMillis);
        Floats.write(out, sizes, shares);
    }

    static Shift read(ByteBuffer in) {
        Shift shift =
                new Shift(new float[in.get()], Basis.values()[in.get()], in.getLong(), new float[Pull.values().length]);
        Floats.read(in, shift.sizes, shift.shares);
        return shift;
    }

    /** Whether a storm's effect is the same at two moments. */
    boolean isSteady(Storm storm, long earlierMillis, long laterMillis) {
        return strength(storm, earlierMillis, (float) riseMillis) == strength(storm, laterMillis, (float) riseMillis);
    }

    /** How much of a front's effect is there some time after it. */
    static float risen(float sinceMillis, float riseMillis) {
        return sinceMillis <= 0 ? 0 : sinceMillis >= riseMillis ? 1 : sinceMillis / riseMillis;
    }

    /** How much of a storm's effect is there at a moment, taking its fronts at their likeliest times. */
    static float strength(Storm storm, long timeMillis, float riseMillis) {
        Front departure = storm.departure();
        float gone = departure.chance() > 0.5f ? risen((float) (timeMillis - departure.middleMillis()), riseMillis) : 0;
        return risen((float) (timeMillis - storm.arrival().middleMillis()), riseMillis) - gone;
    }
}
