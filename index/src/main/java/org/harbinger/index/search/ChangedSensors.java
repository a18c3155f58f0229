package org.harbinger.index.search;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.Attributes;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.search.QueryRules;
import org.harbinger.core.search.Scope;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.LocationEpochs;

/**
 * The sensors of a later page that have taken a new slot since the first, by a change of attributes or a small move. Each is labelled
 * from its new slot, where its readings go, and listed with the place and attributes that put it in scope. But if its own bound
 * has changed, its row has the new attributes, since those are what its label goes by.
 *
 * @param listedSlots the slot that the listing found, by index in the scope
 */
record ChangedSensors(Map<Integer, Integer> listedSlots) {
    static final ChangedSensors NONE = new ChangedSensors(Map.of());

    /** Points a scope that was found as of an earlier change at those new slots. */
    static ChangedSensors follow(Scope scope, SensorTable table, Query query, long pinnedChange) {
        long newestChange = table.change();
        int[] slots = scope.slots();
        Map<String, Integer> retired = new HashMap<>();
        for (int i = 0; i < scope.size(); i++) {
            if (!table.isLive(slots[i])) {
                retired.put(table.id(slots[i]), i);
            }
        }
        if (retired.isEmpty()) {
            return NONE;
        }
        // The replica is known to be current only inside the area.
        Shape area = Shape.of(query.area());
        Map<Integer, Integer> listedSlots = new HashMap<>();
        for (int slot = table.publishedSlots() - 1; slot >= 0 && !retired.isEmpty(); slot--) {
            long placed = table.placedChange(slot);
            boolean isNew = pinnedChange < placed
                    && placed <= newestChange
                    && (table.isLive(slot) || table.removedChange(slot) > newestChange);
            Integer index = isNew ? retired.remove(table.id(slot)) : null;
            if (index != null
                    && area.contains(table.lat(slot), table.lon(slot))
                    && LocationEpochs.samePlaceAs(table.lat(slots[index]), table.lon(slots[index]))
                            .contains(table.lat(slot), table.lon(slot))
                    && (hasSameRange(query, table, slots[index], slot) || passesFilters(query, table, slot))) {
                listedSlots.put(index, slots[index]);
                slots[index] = slot;
            }
        }
        return new ChangedSensors(listedSlots);
    }

    private static boolean hasSameRange(Query query, SensorTable table, int slot, int other) {
        return Objects.equals(QueryRules.rangeOf(query, table, slot), QueryRules.rangeOf(query, table, other));
    }

    private static boolean passesFilters(Query query, SensorTable table, int slot) {
        Attributes attributes = table.attributes(slot);
        return attributes.entrySet().containsAll(query.where().entrySet())
                && query.whereIn().admit(attributes);
    }

    /** For the rows of that scope, in its order. The next page's position comes from their places. */
    void showAsListed(Rows rows, Scope scope, SensorTable table, Query query) {
        listedSlots.forEach((row, slot) -> {
            rows.setPlace(row, table.lat(slot), table.lon(slot), rows.distanceMeters(row));
            if (query.projection().hasTexts() && hasSameRange(query, table, slot, scope.slots()[row])) {
                rows.setTexts(row, table.nameUtf8(slot), table.attributes(slot));
            }
        });
    }
}
