package org.harbinger.core.search;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Purpose;

/** The sensors that one query would like read before it answers, the most pressing first. */
public final class Wants {
    /** A query may ask one shard for this many reads at a time. */
    public static final int MOST = 256;

    private final IntArrayList slots = new IntArrayList();
    private final FloatArrayList values = new FloatArrayList();
    private final List<Purpose> purposes = new ArrayList<>();
    private final IntArrayList gateways = new IntArrayList();
    private final Int2IntOpenHashMap countByGateway = new Int2IntOpenHashMap();
    /** Once it is full, the index of the last want of the gateway that has the most. */
    private int spare;

    /** Gateways share a full list equally, or the sensors of a slow one would keep those of the others out of it. */
    public boolean hasRoomFor(int gateway) {
        return slots.size() < MOST || countByGateway.get(gateway) + 1 < countByGateway.get(gateways.getInt(spare));
    }

    /** {@code value} is in the planner's own units, and is handed to the leader's planner unchanged. With no room, it is dropped. */
    public void add(int slot, int gateway, float value, Purpose purpose) {
        if (!hasRoomFor(gateway)) {
            return;
        }
        if (slots.size() == MOST) {
            slots.removeInt(spare);
            values.removeFloat(spare);
            purposes.remove(spare);
            countByGateway.addTo(gateways.removeInt(spare), -1);
        }
        slots.add(slot);
        values.add(value);
        purposes.add(purpose);
        gateways.add(gateway);
        countByGateway.addTo(gateway, 1);
        if (slots.size() == MOST) {
            findSpare();
        }
    }

    private void findSpare() {
        int most = 0;
        for (int i = 0; i < MOST; i++) {
            int count = countByGateway.get(gateways.getInt(i));
            if (count >= most) {
                most = count;
                spare = i;
            }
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
        gateways.clear();
        countByGateway.clear();
    }
}
