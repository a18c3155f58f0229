package org.harbinger.lab.evidence;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/** The sensors in one query's scope, by brute force. */
public final class Members {
    private final IntArrayList certain = new IntArrayList();
    private final DoubleArrayList metersOutside = new DoubleArrayList();
    private final IntArrayList doubtful = new IntArrayList();

    Members() {}

    void addCertain(int sensor, double outside) {
        certain.add(sensor);
        metersOutside.add(outside);
    }

    void addDoubtful(int sensor) {
        doubtful.add(sensor);
    }

    /** The sensors that a whole answer must list. */
    public int[] certain() {
        return certain.toIntArray();
    }

    /** The same sensors, nearest to a circle's centre first. */
    public int[] certainByDistance() {
        int[] order = IntStream.range(0, certain.size()).toArray();
        DoubleArrays.quickSortIndirect(order, metersOutside.elements(), 0, order.length);
        for (int at = 0; at < order.length; at++) {
            order[at] = certain.getInt(order[at]);
        }
        return order;
    }

    /** The sensors that an answer may list or not: those on the edge, or with a write concurrent with the query. */
    public int[] doubtful() {
        return doubtful.toIntArray();
    }
}
