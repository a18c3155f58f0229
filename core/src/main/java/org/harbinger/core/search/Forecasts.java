package org.harbinger.core.search;

import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.table.SensorTable;

/**
 * The stage of a search that gives each sensor of a scope its chance of a match, at the time that the scope asks about. Any thread.
 */
record Forecasts(SensorTable table, ShardSearch.Odds odds) {
    /** Forecasts some entries of a scope for a query. A sensor that lacks a bound of its own has no chance. */
    void make(Query query, Scope scope, int from, int to) {
        if (query.ownBounds().isEmpty()) {
            make(query.range(), scope, from, to);
            return;
        }
        for (int i = from; i < to; i++) {
            Range own = ShardSearch.rangeOf(query, table, scope.slots[i]);
            if (own == null) {
                scope.probabilities[i] = Float.NaN;
            } else {
                make(own, scope, i, i + 1);
            }
        }
    }

    /** The same for one range. */
    void make(Range range, Scope scope, int from, int to) {
        if (from == to) {
            return;
        }
        odds.probabilities(scope.slots, from, to, range, scope.time, scope.probabilities);
    }
}
