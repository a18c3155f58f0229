package org.harbinger.core.plan;

import java.util.Arrays;
import java.util.List;
import org.harbinger.core.table.SensorTable;

/**
 * A shard's sensors in equal runs along the cell order, each of 2,000 to 4,000 neighbours; a smaller shard is one run.
 * They go by count, so that neither a city's density nor the size of its gateways changes what a quota means. They are
 * bounded by cells, so they mean the same on every replica and after a split. Immutable.
 */
final class Wards {
    static final Wards ONE = new Wards(new long[1]);

    private static final int SENSORS = 2000;

    private final long[] firstCells;

    private Wards(long[] firstCells) {
        this.firstCells = firstCells;
    }

    /** Draws the wards of the sensors in these slots, which are in cell order and not empty. */
    static Wards draw(SensorTable table, int[] slots) {
        long[] firstCells = new long[Math.max(1, slots.length / SENSORS)];
        Arrays.setAll(firstCells, ward -> table.cell(slots[ward * (slots.length / firstCells.length)]));
        return new Wards(firstCells);
    }

    static Wards of(List<Long> firstCells) {
        return firstCells.isEmpty()
                ? ONE
                : new Wards(firstCells.stream().mapToLong(Long::longValue).toArray());
    }

    List<Long> firstCells() {
        return Arrays.stream(firstCells).boxed().toList();
    }

    int count() {
        return firstCells.length;
    }

    /** The first ward reaches down to the lowest cell, and the last up to the highest. */
    int holding(long cell) {
        int found = Arrays.binarySearch(firstCells, cell);
        return found >= 0 ? found : Math.max(0, -found - 2);
    }
}
