package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A packed {@link Sketch} for each slot, from which any thread may look up a chance with no lock.
 *
 * <p>A row is a header, each point's levels, and whatever says where the points are. The header holds the {@link Timing}, and is a
 * sequence lock: a look-up counts only if the header is the same after it as before. All else needs the slot's lock.
 */
abstract sealed class SketchTable permits FewEdgesTable, AnyEdgeTable {
    // The header's fields, from the lowest bit up.
    private static final int CLOCK_MASK = (1 << 26) - 1;
    private static final int LIFE_AT = 26;
    private static final int STEP_AT = 34;
    private static final int UNIT_AT = 42;
    static final long TRACED = 1L << 49;
    private static final long VERSION = 1L << 50;

    /** Two levels take half a word. Seven fill one, and give up their lowest bits for that. */
    private static final int SHORT_LEVEL_BITS = Long.SIZE / Sketch.MOST_TIMES;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    final int slots;
    /** Two, or {@link Sketch#MOST_TIMES}. */
    final int times;

    final int rowWords;
    final long[] words;

    /** A row has so many words besides its header and its levels. */
    SketchTable(int slots, int times, int points, int otherWords) {
        this.slots = slots;
        this.times = times;
        rowWords = 1 + otherWords + (times > 2 ? points : Math.ceilDiv(points, 2));
        words = new long[slots * rowWords];
    }

    /**
     * Sets {@code out[i]} to the chance that {@code slots[i]} is between some edges, until it comes to a slot whose row cannot say.
     *
     * @return the index of that slot, or {@code to}
     */
    abstract int lookUp(int[] slots, int from, int to, Edges edges, long nowMillis, int leadSeconds, float[] out);

    /** Whether its rows have room for some edges. */
    abstract boolean holds(Edges edges);

    /** An empty table of that many slots, which holds some edges as well as all that this one holds. */
    abstract SketchTable emptyFor(int slots, Edges edges);

    /** How many different edges it has room for. */
    abstract int edgeCapacity();

    abstract void readPoints(int row, Sketch into);

    abstract void writePoints(int row, Sketch sketch);

    /** Whether a slot's row was written since it was last forgotten. */
    final boolean has(int slot) {
        return slot < slots && lifeOf(words[slot * rowWords]) > 0;
    }

    /** The timing of a row that it {@link #has}. Only the second of its start is kept, and the rest is taken from the present. */
    final Timing timing(int slot, long nowMillis) {
        long header = words[slot * rowWords];
        return new Timing(nowMillis - 1000L * elapsed(header, secondOf(nowMillis)), stepOf(header), lifeOf(header));
    }

    /** Unpacks a row that it {@link #has} into a sketch that was cleared for the same sensor. */
    final void read(int slot, Sketch into) {
        int row = slot * rowWords;
        into.traced = (words[row] & TRACED) != 0;
        into.unitExponent = unitExponentOf(words[row]);
        readPoints(row, into);
    }

    final void write(int slot, Sketch sketch, Timing timing) {
        int row = slot * rowWords;
        forget(slot);
        VarHandle.storeStoreFence();
        Arrays.fill(words, row + 1, row + rowWords, 0);
        writePoints(row, sketch);
        long header = secondOf(timing.startMillis())
                | (long) timing.lifeSeconds() << LIFE_AT
                | (long) timing.stepSeconds() << STEP_AT
                | (long) (sketch.unitExponent + Sketch.LARGEST_UNIT_EXPONENT) << UNIT_AT
                | (sketch.traced ? TRACED : 0);
        WORD.setRelease(words, row, header + words[row] + VERSION);
    }

    /** Empties a row, and keeps its version. */
    final void forget(int slot) {
        if (slot < slots) {
            WORD.setOpaque(words, slot * rowWords, words[slot * rowWords] & -VERSION);
        }
    }

    /** Stores a sketch's point at an index among the levels that begin at a word. */
    final void putLevels(int first, int index, Sketch sketch, int point) {
        int bits = times > 2 ? SHORT_LEVEL_BITS : LogOdds.BITS;
        int dropped = LogOdds.BITS - bits;
        long packed = 0;
        for (int time = 0; time < times; time++) {
            packed |= (long) ((sketch.levels[time][point] + ((1 << dropped) >> 1)) >> dropped) << (bits * time);
        }
        if (times > 2) {
            words[first + index] = packed | Long.MIN_VALUE;
        } else {
            words[first + (index >> 1)] |= (packed | 1L << 31) << (index << 5);
        }
    }

    /** The reverse of {@link #putLevels}. */
    final void getLevels(int first, int index, Sketch sketch, int point) {
        for (int time = 0; time + 1 < times; time++) {
            int pair = levelPair(words, first, index, time, times > 2);
            sketch.levels[time][point] = earlier(pair);
            sketch.levels[time + 1][point] = later(pair);
        }
    }

    // The rest is static, since a look-up's fences would have each field loaded again for every row.

    static long header(long[] words, int row) {
        return row < words.length ? (long) WORD.getAcquire(words, row) : 0;
    }

    static boolean hasChanged(long[] words, int row, long header) {
        VarHandle.loadLoadFence();
        return words[row] != header;
    }

    /** The levels that were put at an index, for a time and the next. The result is negative unless none were. */
    static int levelPair(long[] words, int first, int index, int time, boolean manyTimes) {
        if (!manyTimes) {
            return (int) (words[first + (index >> 1)] >>> (index << 5));
        }
        long packed = words[first + index];
        int mask = (1 << SHORT_LEVEL_BITS) - 1;
        int both = (int) (packed >>> (SHORT_LEVEL_BITS * time));
        int spread = (both & mask) | ((both >> SHORT_LEVEL_BITS) & mask) << LogOdds.BITS;
        return spread << (LogOdds.BITS - SHORT_LEVEL_BITS) | (int) (packed >>> 63) << 31;
    }

    static int earlier(int pair) {
        return pair & ((1 << LogOdds.BITS) - 1);
    }

    static int later(int pair) {
        return earlier(pair >> LogOdds.BITS);
    }

    /** The time that begins the span which holds a moment, so many steps after the start. */
    static int timeBefore(float steps, boolean manyTimes) {
        return manyTimes
                ? Math.min(Sketch.MOST_TIMES - 2, Integer.SIZE - Integer.numberOfLeadingZeros((int) steps))
                : 0;
    }

    /** The chance at a moment, from the levels of the times around it. */
    static float chance(int pair, int time, float steps) {
        float before = LogOdds.chance(earlier(pair));
        float along = time == 0 ? steps : steps * Sketch.powerOfTwo(1 - time) - 1;
        return before + along * (LogOdds.chance(later(pair)) - before);
    }

    /** As {@link Chances#doubted}, but not for NaN. It has no branch, since one here is mispredicted at the end of a long chain. */
    static float doubted(float chance) {
        int least = Float.floatToRawIntBits(Forecaster.LEAST_DOUBT);
        int most = Float.floatToRawIntBits(1 - Forecaster.LEAST_DOUBT);
        return Float.intBitsToFloat(Math.min(Math.max(Float.floatToRawIntBits(chance), least), most));
    }

    static int secondOf(long timeMillis) {
        return (int) Math.floorDiv(timeMillis, 1000) & CLOCK_MASK;
    }

    static int elapsed(long header, int second) {
        return (second - (int) header) & CLOCK_MASK;
    }

    static int lifeOf(long header) {
        return (int) (header >>> LIFE_AT) & 0xFF;
    }

    static int stepOf(long header) {
        return (int) (header >>> STEP_AT) & 0xFF;
    }

    static int unitExponentOf(long header) {
        return ((int) (header >>> UNIT_AT) & 0x7F) - Sketch.LARGEST_UNIT_EXPONENT;
    }
}
