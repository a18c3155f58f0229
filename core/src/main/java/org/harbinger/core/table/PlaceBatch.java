package org.harbinger.core.table;

import org.harbinger.core.geo.Shape;

/**
 * The slots that a search has yet to measure, with their places in arrays of their own. Loading a run of places waits
 * for memory once and not for each, and the compiler turns the loop that measures them into vector instructions.
 */
final class PlaceBatch {
    private static final int SLOTS = 128;
    private static final ThreadLocal<PlaceBatch> OWN = ThreadLocal.withInitial(PlaceBatch::new);

    private final int[] slots = new int[SLOTS];
    private final double[] lats = new double[SLOTS];
    private final double[] lons = new double[SLOTS];
    private final double[] measures = new double[SLOTS];
    private int size;
    private boolean allNear;

    /** This thread's batch, emptied. {@code allNear} tells that every slot to come is {@linkplain Shape#isNear near}. */
    static PlaceBatch take(boolean allNear) {
        PlaceBatch batch = OWN.get();
        batch.size = 0;
        batch.allNear = allNear;
        return batch;
    }

    /** Adds the slots at some of a tree's positions, and passes them on whenever it is full. */
    void add(CellIndex tree, int from, int to, Columns columns, Shape shape, SensorTable.Finds finds) {
        for (int next = from; next < to; ) {
            int count = Math.min(to - next, SLOTS - size);
            tree.copySlots(next, count, slots, size);
            size += count;
            next += count;
            if (size == SLOTS) {
                flush(columns, shape, finds);
            }
        }
    }

    void flush(Columns columns, Shape shape, SensorTable.Finds finds) {
        for (int i = 0; i < size; i++) {
            lats[i] = columns.lat(slots[i]);
            lons[i] = columns.lon(slots[i]);
        }
        if (allNear) {
            shape.measureNear(lats, lons, size, measures);
        } else {
            for (int i = 0; i < size; i++) {
                measures[i] = shape.measureNearby(lats[i], lons[i]);
            }
        }
        finds.addInside(slots, measures, size);
        size = 0;
    }
}
