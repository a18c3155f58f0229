package org.harbinger.core.search;

import java.util.List;
import org.harbinger.core.table.SensorTable;

/** Finds a scope by its sensors' ids, where {@link ShardSearch} goes by an area. */
public final class NamedScope {
    private NamedScope() {}

    /** Fills {@code scope} with those that the table still has, in order, with neither forecasts nor distances. */
    public static void find(List<String> ids, SensorTable table, Scope scope) {
        scope.clear(table);
        for (String id : ids) {
            int slot = table.slotOf(id);
            if (slot != SensorTable.NO_SLOT) {
                scope.add(slot, Double.NaN);
            }
        }
    }
}
