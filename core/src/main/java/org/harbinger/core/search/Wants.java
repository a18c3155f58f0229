package org.harbinger.core.search;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Purpose;

/** The sensors that one query would like read before it answers, the most pressing first. */
public final class Wants {
    /** A query may ask one shard for this many reads at a time. Later ones are dropped. */
    public static final int MOST = 256;

    private final IntArrayList slots = new IntArrayList();
    private final FloatArrayList values = new FloatArrayList();
    private final List<Purpose> purposes = new ArrayList<>();

    /** {@code value} is in the planner's own units, and is handed to the leader's planner unchanged. */
    public void add(int slot, float value, Purpose purpose) {
        if (slots.size() < MOST) {
            slots.add(slot);
            values.add(value);
            purposes.add(purpose);
        }
    }

    public int size() {
        return slots.size();
    }

    public int slot(int index) {
        return slots.getInt(index);
    }

    public float value(int index) {
        return values.getFloat(index);
    }

    public Purpose purpose(int index) {
        return purposes.get(index);
    }

    public void clear() {
        slots.clear();
        values.clear();
        purposes.clear();
    }
}
