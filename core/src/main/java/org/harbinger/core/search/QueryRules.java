package org.harbinger.core.search;

import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/** What a query asks of one sensor. Searches and the planner go by the same rules. */
public final class QueryRules {
    private QueryRules() {}

    /** The range that a query asks about for one sensor. Null if it takes an end from an attribute, and the sensor has no number there. */
    public static @Nullable Range rangeOf(Query query, SensorTable table, int slot) {
        return query.ownBounds().isEmpty()
                ? query.range()
                : query.ownBounds().of(table.attributes(slot), query.range());
    }

    /** Whether a value of one sensor would match a query. */
    static boolean matches(Query query, SensorTable table, int slot, double value) {
        Range range = QueryRules.rangeOf(query, table, slot);
        return range != null && range.contains(value);
    }

    /** Whether a query trusts no forecast, because it asks for verified matches and can wait for them. */
    public static boolean takesOnlyReadings(Query query) {
        return query.confidence() == 1 && query.waitMillis() > 0;
    }

    /** Whether {@code top} takes a sensor as a match on this forecast. Any other that it lists comes last. */
    public static boolean isLikely(Query query, float probability) {
        return (probability > 0.5f || probability >= query.leastPredicted())
                && query.labelFor(probability) != Label.REJECTED;
    }
}
