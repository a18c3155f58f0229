package org.harbinger.lab.evidence;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntIterator;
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

    /** The same sensors, nearest to a circle's centre first. They are put in order only as far as they are taken. */
    public IntIterator certainByDistance() {
        double[] meters = metersOutside.elements();
        IntHeapPriorityQueue nearest = new IntHeapPriorityQueue(
                IntStream.range(0, certain.size()).toArray(),
                (one, other) -> Double.compare(meters[one], meters[other]));
        return new IntIterator() {
            @Override
            public boolean hasNext() {
                return !nearest.isEmpty();
            }

            @Override
            public int nextInt() {
                return certain.getInt(nearest.dequeueInt());
            }
        };
    }

    /** The certain and the doubtful. */
    public IntStream all() {
        return IntStream.concat(certain.intStream(), doubtful.intStream());
    }

    /** The sensors that an answer may list or not: those on the edge, or with a write concurrent with the query. */
    public int[] doubtful() {
        return doubtful.toIntArray();
    }
}
