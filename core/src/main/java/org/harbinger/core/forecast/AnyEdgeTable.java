package org.harbinger.core.forecast;

/** The table of a shard that is asked about many edges. Each row has its own points, and answers for any edge once it is traced. */
final class AnyEdgeTable extends SketchTable {
    static final int POINTS = 16;

    // The words of a row, after its header. Positions lie four to a word.
    private static final int LAST_VALUE_AT = 1;
    private static final int POSITIONS_AT = 2;
    private static final int LEVELS_AT = POSITIONS_AT + POINTS / 4;

    private static final long LANES = 0x0001_0001_0001_0001L;
    private static final long LANE_TOPS = LANES << 15;
    /** The pair of levels for an edge that no value reaches. */
    private static final int UNREACHED = Integer.MIN_VALUE;

    AnyEdgeTable(int slots, int times) {
        super(slots, times, POINTS, LEVELS_AT - 1);
    }

    @Override
    int lookUp(int[] slots, int from, int to, Edges asked, long nowMillis, int leadSeconds, float[] out) {
        long[] words = this.words;
        int rowWords = this.rowWords;
        boolean manyTimes = times > 2;
        boolean hasLow = asked.hasLow();
        double first = asked.first();
        double last = asked.last();
        int second = secondOf(nowMillis);
        for (int i = from; i < to; i++) {
            int row = slots[i] * rowWords;
            long header = header(words, row);
            int elapsed = elapsed(header, second);
            if (elapsed >= lifeOf(header)) {
                return i;
            }
            float steps = (float) (elapsed + leadSeconds) / stepOf(header);
            int time = timeBefore(steps, manyTimes);
            int pair = levelsAt(words, row, header, first, time, manyTimes);
            float chance = chance(pair, time, steps);
            if (last != first) {
                int other = levelsAt(words, row, header, last, time, manyTimes);
                chance -= chance(other, time, steps);
                pair &= other;
            }
            if (pair >= 0 || hasChanged(words, row, header)) {
                return i;
            }
            out[i] = doubted(hasLow ? chance : 1 - chance);
        }
        return to;
    }

    /** As {@link #levelPair}, for an edge. */
    private static int levelsAt(long[] words, int row, long header, double edge, int time, boolean manyTimes) {
        double change = edge - Double.longBitsToDouble(words[row + LAST_VALUE_AT]);
        int position = Axis.position(change, Sketch.powerOfTwo(-unitExponentOf(header)));
        // Compares four positions at once. A lane keeps its top bit unless its position is the greater.
        long lanes = position * LANES | LANE_TOPS;
        int reached = 0;
        for (int word = POSITIONS_AT; word < LEVELS_AT; word++) {
            reached += Long.bitCount((lanes - words[row + word]) & LANE_TOPS);
        }
        int point = Math.max(0, reached - 1);
        int pair = levelPair(words, row + LEVELS_AT, point, time, manyTimes);
        int start = positionOf(words, row, point);
        if ((header & TRACED) == 0) {
            return position == start ? pair : 0;
        }
        int next = Math.min(point + 1, POINTS - 1);
        int end = positionOf(words, row, next);
        if (end == Axis.NOWHERE || end <= start) {
            return position == start ? pair : UNREACHED;
        }
        return between(
                pair,
                levelPair(words, row + LEVELS_AT, next, time, manyTimes),
                (float) (position - start) / (end - start));
    }

    private static int between(int pair, int nextPair, float share) {
        int along = (int) (65_536 * share);
        int earlierFall = ((earlier(pair) - earlier(nextPair)) * along + 32_768) >> 16;
        int laterFall = ((later(pair) - later(nextPair)) * along + 32_768) >> 16;
        return pair - earlierFall - (laterFall << LogOdds.BITS);
    }

    private static int positionOf(long[] words, int row, int point) {
        return (int) (words[row + POSITIONS_AT + (point >> 2)] >>> (point << 4)) & 0xFFFF;
    }

    @Override
    boolean holds(Edges asked) {
        return true;
    }

    @Override
    SketchTable emptyFor(int slots, Edges asked) {
        return new AnyEdgeTable(slots, times);
    }

    @Override
    int edgeCapacity() {
        return Integer.MAX_VALUE;
    }

    @Override
    void readPoints(int row, Sketch into) {
        for (; into.size < POINTS && positionOf(words, row, into.size) != Axis.NOWHERE; into.size++) {
            into.positions[into.size] = positionOf(words, row, into.size);
            getLevels(row + LEVELS_AT, into.size, into, into.size);
        }
    }

    @Override
    void writePoints(int row, Sketch sketch) {
        words[row + LAST_VALUE_AT] = Double.doubleToRawLongBits(sketch.lastValue);
        for (int point = 0; point < POINTS; point++) {
            long position = point < sketch.size ? sketch.positions[point] : Axis.NOWHERE;
            words[row + POSITIONS_AT + (point >> 2)] |= position << (point << 4);
        }
        for (int point = 0; point < sketch.size; point++) {
            putLevels(row + LEVELS_AT, point, sketch, point);
        }
    }
}
