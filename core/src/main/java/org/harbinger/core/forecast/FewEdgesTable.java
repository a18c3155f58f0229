package org.harbinger.core.forecast;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * The table of a shard that is asked about only a few edges, as one of two states always is. All rows share one list of those, so a
 * row needs no positions and a look-up no search. That takes a fifth of the memory of an {@link AnyEdgeTable}, and a third of the time.
 */
final class FewEdgesTable extends SketchTable {
    static final int MOST_EDGES = 6;

    private final double[] edges;

    FewEdgesTable(int slots, int times, double... edges) {
        super(slots, times, edges.length, 0);
        this.edges = edges;
    }

    @Override
    int lookUp(int[] slots, int from, int to, Edges asked, long nowMillis, int leadSeconds, float[] out) {
        long[] words = this.words;
        int rowWords = this.rowWords;
        boolean manyTimes = times > 2;
        boolean hasLow = asked.hasLow();
        int first = indexOf(asked.first());
        int last = indexOf(asked.last());
        int second = secondOf(nowMillis);
        if (first < 0 || last < 0) {
            return from;
        }
        for (int i = from; i < to; i++) {
            int row = slots[i] * rowWords;
            long header = header(words, row);
            int elapsed = elapsed(header, second);
            if (elapsed >= lifeOf(header)) {
                return i;
            }
            float steps = (float) (elapsed + leadSeconds) / stepOf(header);
            int time = timeBefore(steps, manyTimes);
            int pair = levelPair(words, row + 1, first, time, manyTimes);
            float chance = chance(pair, time, steps);
            if (last != first) {
                int other = levelPair(words, row + 1, last, time, manyTimes);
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

    private int indexOf(double edge) {
        int index = edges.length - 1;
        while (index >= 0 && edges[index] != edge) {
            index--;
        }
        return index;
    }

    @Override
    boolean holds(Edges asked) {
        return indexOf(asked.first()) >= 0 && indexOf(asked.last()) >= 0;
    }

    @Override
    SketchTable emptyFor(int slots, Edges asked) {
        double[] all = DoubleStream.concat(Arrays.stream(edges), DoubleStream.of(asked.first(), asked.last()))
                .distinct()
                .toArray();
        return all.length <= MOST_EDGES ? new FewEdgesTable(slots, times, all) : new AnyEdgeTable(slots, times);
    }

    @Override
    int edgeCapacity() {
        return edges.length;
    }

    @Override
    void readPoints(int row, Sketch into) {
        for (int index = 0; index < edges.length; index++) {
            if (levelPair(words, row + 1, index, 0, times > 2) < 0) {
                getLevels(row + 1, index, into, into.add(edges[index], times));
            }
        }
    }

    @Override
    void writePoints(int row, Sketch sketch) {
        for (int index = 0; index < edges.length; index++) {
            int point = sketch.pointOf(edges[index]);
            if (point >= 0) {
                putLevels(row + 1, index, sketch, point);
            }
        }
    }
}
