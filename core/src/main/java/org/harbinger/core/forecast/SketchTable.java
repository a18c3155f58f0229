package org.harbinger.core.forecast;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.harbinger.api.Family;

/**
 * A packed {@link Sketch} for each slot, from which any thread may look up a chance with no lock.
 *
 * <p>A row is a header, the last value, the positions (four to a word), and each point's levels. Two states have only one edge, so
 * their row is a header and the levels. The header is a sequence lock: a look-up counts only if the header is the same after it as
 * before. A row is written only under its slot's lock.
 *
 * <p>A sketch's times lie 0, 1, 2, 4 and so on of its <em>steps</em> after its start, and the chance runs straight between them.
 */
final class SketchTable {
    /** Enough for the usual few thresholds. */
    static final int FEW_POINTS = 4;
    /** Enough to trace a distribution. */
    static final int MOST_POINTS = 16;

    static final int LONGEST_SECONDS = 0x1FF;

    // The header's fields, from the lowest bit up.
    private static final int CLOCK_MASK = (1 << 26) - 1;
    private static final int LIFE_AT = 26;
    private static final int STEP_AT = 35;
    private static final int UNIT_AT = 43;
    private static final long TRACED = 1L << 50;
    private static final long VERSION = 1L << 51;

    private static final long LANES = 0x0001_0001_0001_0001L;
    private static final long LANE_TOPS = LANES << 15;
    /** What a point's chance is taken as if the row lacks it. No difference of two chances hides it. */
    private static final float MISSING = Float.NaN;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    /**
     * When a sketch applies.
     *
     * @param lifeSeconds for how long after its start it may be used
     */
    record Timing(long startMillis, int stepSeconds, int lifeSeconds) {
        long millisAt(int time) {
            return startMillis + 1000L * stepSeconds * ((1 << time) >> 1);
        }

        boolean covers(long nowMillis) {
            return nowMillis >= startMillis && nowMillis < startMillis + 1000L * lifeSeconds;
        }
    }

    final int slots;
    final int points;
    /** Two, or {@link Sketch#MOST_TIMES}. */
    final int times;

    private final boolean hasOneEdge;
    /** Seven times share a word by giving up the lowest bits of each level. */
    private final int droppedBits;

    private final int levelBits;
    /** Two to this power of points share a word of levels. */
    private final int sharing;

    private final int levelsAt;
    private final int rowWords;
    private final long[] words;

    SketchTable(Family family, int slots, int points, int times) {
        hasOneEdge = family == Family.TWO_STATE;
        this.slots = slots;
        this.points = hasOneEdge ? 1 : points;
        this.times = times;
        levelBits = Math.min(LogOdds.BITS, Long.SIZE / times);
        droppedBits = LogOdds.BITS - levelBits;
        sharing = times * levelBits <= Integer.SIZE ? 1 : 0;
        levelsAt = hasOneEdge ? 1 : 2 + points / 4;
        rowWords = levelsAt + Math.max(1, this.points >> sharing);
        words = new long[slots * rowWords];
    }

    /**
     * Sets {@code out[i]} to the chance that {@code slots[i]} is between some edges, until it comes to a slot whose row cannot say.
     *
     * @return the index of that slot, or {@code to}
     */
    int lookUp(int[] slots, int from, int to, Edges edges, long nowMillis, int leadSeconds, float[] out) {
        // The fences would have each field loaded again for every row.
        long[] words = this.words;
        int rowWords = this.rowWords;
        int levelsAt = this.levelsAt;
        boolean later = sharing == 0;
        boolean hasLow = edges.hasLow();
        boolean hasBoth = hasLow && edges.hasHigh();
        double first = hasLow ? edges.low() : edges.high();
        double high = edges.high();
        int second = secondOf(nowMillis);
        for (int i = from; i < to; i++) {
            int row = slots[i] * rowWords;
            if (row >= words.length) {
                return i;
            }
            long header = (long) WORD.getAcquire(words, row);
            int elapsed = (second - (int) header) & CLOCK_MASK;
            if (elapsed >= lifeOf(header)) {
                return i;
            }
            float steps = (float) (elapsed + leadSeconds) / stepOf(header);
            float chance = atLeast(words, row, levelsAt, header, first, steps, later);
            if (hasBoth) {
                chance -= atLeast(words, row, levelsAt, header, high, steps, later);
            }
            VarHandle.loadLoadFence();
            if (Float.isNaN(chance) || (long) WORD.getOpaque(words, row) != header) {
                return i;
            }
            out[i] = Chances.doubted(hasLow ? chance : 1 - chance);
        }
        return to;
    }

    private static float atLeast(long[] words, int row, int levelsAt, long header, double edge, float steps, boolean later) {
        int time = later ? Math.min(Sketch.MOST_TIMES - 2, Integer.SIZE - Integer.numberOfLeadingZeros((int) steps)) : 0;
        int levels;
        if (levelsAt == 1) {
            levels = levels(words, row + 1, 0, time, later);
        } else {
            double change = edge - Double.longBitsToDouble(words[row + 1]);
            int position = Axis.position(change, Sketch.powerOfTwo(-unitExponentOf(header)));
            // Compares four positions at once. A lane keeps its top bit unless its position is the greater.
            long lanes = position * LANES | LANE_TOPS;
            int reached = Long.bitCount((lanes - words[row + 2]) & LANE_TOPS);
            if (levelsAt > 3) {
                reached += Long.bitCount((lanes - words[row + 3]) & LANE_TOPS)
                        + Long.bitCount((lanes - words[row + 4]) & LANE_TOPS)
                        + Long.bitCount((lanes - words[row + 5]) & LANE_TOPS);
            }
            int point = Math.max(0, reached - 1);
            levels = levels(words, row + levelsAt, point, time, later);
            if ((header & TRACED) != 0) {
                levels = between(words, row, point, position, levels, time, later);
            } else if (position(words, row, point) != position) {
                return MISSING;
            }
        }
        float before = LogOdds.chance(levels);
        float along = time == 0 ? steps : steps * Sketch.powerOfTwo(1 - time) - 1;
        return before + along * (LogOdds.chance(levels >> LogOdds.BITS) - before);
    }

    /** The levels at a position from a point up to the next. No value lies beyond a traced sketch's last point. */
    private static int between(long[] words, int row, int point, int position, int levels, int time, boolean later) {
        int next = Math.min(point + 1, MOST_POINTS - 1);
        int start = position(words, row, point);
        int end = position(words, row, next);
        if (end == Axis.NOWHERE || end <= start) {
            return position == start ? levels : 0;
        }
        int nextLevels = levels(words, row + 2 + MOST_POINTS / 4, next, time, later);
        int along = (int) (65_536f * (position - start) / (end - start));
        int mask = (1 << LogOdds.BITS) - 1;
        int fallBefore = (((levels & mask) - (nextLevels & mask)) * along + 32_768) >> 16;
        int fallAfter = (((levels >> LogOdds.BITS) - (nextLevels >> LogOdds.BITS)) * along + 32_768) >> 16;
        return levels - fallBefore - (fallAfter << LogOdds.BITS);
    }

    private static int position(long[] words, int row, int point) {
        return (int) (words[row + 2 + (point >> 2)] >>> (point << 4)) & 0xFFFF;
    }

    /** A point's level at a time, with its level at the next time above it. */
    private static int levels(long[] words, int first, int point, int time, boolean later) {
        if (!later) {
            return (int) (words[first + (point >> 1)] >>> (point << 5));
        }
        int pair = (int) (words[first + point] >>> (9 * time));
        return (pair & 0x1FF) << 3 | (pair & 0x1FF << 9) << 6;
    }

    /** Whether a slot's row was written since it was last forgotten. Hold its lock. */
    boolean has(int slot) {
        return slot < slots && lifeOf(words[slot * rowWords]) > 0;
    }

    /** The timing of a row that it {@link #has}. Only the second of its start is kept, and the rest is taken from the present. */
    Timing timing(int slot, long nowMillis) {
        long header = words[slot * rowWords];
        int elapsed = (secondOf(nowMillis) - (int) header) & CLOCK_MASK;
        return new Timing(nowMillis - 1000L * elapsed, stepOf(header), lifeOf(header));
    }

    /** Unpacks a row that it {@link #has}. Not for two states, whose one point is never added to. */
    void read(int slot, Sketch into) {
        int row = slot * rowWords;
        into.traced = (words[row] & TRACED) != 0;
        into.unitExponent = unitExponentOf(words[row]);
        into.lastValue = Double.longBitsToDouble(words[row + 1]);
        int point = 0;
        for (; point < points && position(words, row, point) != Axis.NOWHERE; point++) {
            into.positions[point] = position(words, row, point);
            long packed = words[row + levelsAt + (point >> sharing)] >>> (Integer.SIZE * (point & sharing));
            for (int time = 0; time < times; time++) {
                into.levels[time][point] = ((int) (packed >>> (levelBits * time)) & ((1 << levelBits) - 1)) << droppedBits;
            }
        }
        into.size = point;
    }

    void write(int slot, Sketch sketch, Timing timing) {
        int row = slot * rowWords;
        forget(slot);
        VarHandle.storeStoreFence();
        Arrays.fill(words, row + 1, row + rowWords, 0);
        if (!hasOneEdge) {
            words[row + 1] = Double.doubleToRawLongBits(sketch.lastValue);
            for (int point = 0; point < points; point++) {
                long position = point < sketch.size ? sketch.positions[point] : Axis.NOWHERE;
                words[row + 2 + (point >> 2)] |= position << (point << 4);
            }
        }
        for (int point = 0; point < sketch.size; point++) {
            long packed = 0;
            for (int time = 0; time < times; time++) {
                long rounded = (sketch.levels[time][point] + ((1 << droppedBits) >> 1)) >> droppedBits;
                packed |= rounded << (levelBits * time);
            }
            words[row + levelsAt + (point >> sharing)] |= packed << (Integer.SIZE * (point & sharing));
        }
        long header = secondOf(timing.startMillis())
                | (long) timing.lifeSeconds() << LIFE_AT
                | (long) timing.stepSeconds() << STEP_AT
                | (long) (sketch.unitExponent + Sketch.LARGEST_UNIT_EXPONENT) << UNIT_AT
                | (sketch.traced ? TRACED : 0);
        WORD.setRelease(words, row, header + words[row] + VERSION);
    }

    /** Empties a row, and keeps its version. */
    void forget(int slot) {
        if (slot < slots) {
            WORD.setOpaque(words, slot * rowWords, words[slot * rowWords] & -VERSION);
        }
    }

    private static int secondOf(long timeMillis) {
        return (int) Math.floorDiv(timeMillis, 1000) & CLOCK_MASK;
    }

    private static int lifeOf(long header) {
        return (int) (header >>> LIFE_AT) & LONGEST_SECONDS;
    }

    private static int stepOf(long header) {
        return (int) (header >>> STEP_AT) & 0xFF;
    }

    private static int unitExponentOf(long header) {
        return ((int) (header >>> UNIT_AT) & 0x7F) - Sketch.LARGEST_UNIT_EXPONENT;
    }
}
