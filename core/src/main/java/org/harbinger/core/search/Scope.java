package org.harbinger.core.search;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.harbinger.core.table.SensorTable;

/**
 * The sensors of one shard that a query concerns, with the chance that each matches. The arrays are valid below
 * {@link #size}, and are reused for the thread's next query, so keep none of them.
 *
 * <p>For {@code top} they are in rank order, and stop somewhat past the last match wanted.
 */
public final class Scope implements SensorTable.Finds {
    int[] slots = new int[256];
    double[] distancesMeters = new double[256];
    float[] probabilities = new float[256];
    int size;
    /** The time that the forecasts are for. */
    long nowMillis;

    public int size() {
        return size;
    }

    public int[] slots() {
        return slots;
    }

    /** NaN where the area has no centre. */
    public double[] distancesMeters() {
        return distancesMeters;
    }

    /** NaN for a sensor with no evidence. */
    public float[] probabilities() {
        return probabilities;
    }

    @Override
    public void add(int slot, double distanceMeters) {
        put(slot, distanceMeters);
        size++;
    }

    /** Has no branch on the sign, which near an edge is as good as random. */
    @Override
    public void addIfInside(int slot, double measure) {
        put(slot, measure);
        size += (int) (~Double.doubleToLongBits(measure) >>> 63);
    }

    private void put(int slot, double distanceMeters) {
        if (size == slots.length) {
            slots = Arrays.copyOf(slots, size * 2);
            distancesMeters = Arrays.copyOf(distancesMeters, size * 2);
            probabilities = Arrays.copyOf(probabilities, size * 2);
        }
        slots[size] = slot;
        distancesMeters[size] = distanceMeters;
    }

    /** Keeps, in order, the entries whose index passes. */
    public void retain(IntPredicate keeps) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (keeps.test(i)) {
                slots[kept] = slots[i];
                distancesMeters[kept] = distancesMeters[i];
                probabilities[kept++] = probabilities[i];
            }
        }
        size = kept;
    }

    /** Drops the entries from an index on that are no farther than a distance. */
    void dropWithin(int from, double meters) {
        int kept = from;
        for (int i = from; i < size; i++) {
            slots[kept] = slots[i];
            distancesMeters[kept] = distancesMeters[i];
            kept += distancesMeters[i] > meters ? 1 : 0;
        }
        size = kept;
    }

    void swap(int a, int b) {
        int slot = slots[a];
        slots[a] = slots[b];
        slots[b] = slot;
        double distance = distancesMeters[a];
        distancesMeters[a] = distancesMeters[b];
        distancesMeters[b] = distance;
        float probability = probabilities[a];
        probabilities[a] = probabilities[b];
        probabilities[b] = probability;
    }
}
