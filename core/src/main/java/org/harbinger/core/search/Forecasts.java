package org.harbinger.core.search;

import org.harbinger.api.Range;
import org.harbinger.core.table.SensorTable;

/**
 * The stage of a search that gives each sensor of a scope its chance of a match, at the time that the scope asks about. Any thread.
 */
record Forecasts(SensorTable table, ShardSearch.Odds odds) {
    /** Forecasts some entries of a scope. */
    void make(Range range, Scope scope, int from, int to) {
        if (from == to) {
            return;
        }
        odds.probabilities(scope.slots, from, to, range, scope.time, scope.probabilities);
    }
}
