package org.harbinger.core.table;

import it.unimi.dsi.fastutil.ints.AbstractIntList;
import java.util.Objects;

/** A list of numbers that are not negative, such as slots, each in as few bytes as the largest needs. For one thread. */
public final class NarrowList extends AbstractIntList {
    private final NarrowColumn values = new NarrowColumn(0);
    private int size;

    @Override
    public int size() {
        return size;
    }

    @Override
    public int getInt(int index) {
        return (int) values.get(Objects.checkIndex(index, size));
    }

    @Override
    public boolean add(int value) {
        values.set(size++, value);
        return true;
    }

    @Override
    public int removeInt(int index) {
        int removed = getInt(index);
        size--;
        for (int later = index; later < size; later++) {
            values.set(later, values.get(later + 1));
        }
        return removed;
    }
}
