package org.harbinger.core.search;

import java.util.List;
import org.harbinger.core.table.SensorTable;

/** Finds a scope by its sensors' ids, where {@link ShardSearch} goes by an area. */
public final class NamedScope {
    private NamedScope() {}

    /** Fills {@code scope} with those that the table still has, in order, without forecasts. {@code meters} may be empty. */
    public static void find(List<String> ids, List<Float> meters, SensorTable table, Scope scope) {
        scope.clear(table);
        for (int i = 0; i < ids.size(); i++) {
            int slot = table.slotOf(ids.get(i));
            if (slot != SensorTable.NO_SLOT) {
                scope.add(slot, meters.isEmpty() ? Double.NaN : meters.get(i));
            }
        }
    }
}
