package org.harbinger.core.search;

import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * The stage of a search that gives each sensor of a scope its chance of a match, at the time that the scope asks about. Any thread.
 */
record Forecasts(SensorTable table, ShardSearch.Odds odds) {
    private static final int OWN_RANGES_AT_ONCE = 256;

    /** Forecasts some entries of a scope for a query. A sensor that lacks a bound of its own has no chance. */
    void make(Query query, Scope scope, int from, int to) {
        if (query.ownBounds().isEmpty()) {
            make(query.range(), scope, from, to);
            return;
        }
        @Nullable Range[] ranges = new Range[Math.min(OWN_RANGES_AT_ONCE, to - from)];
        for (int start = from; start < to; start += ranges.length) {
            int end = Math.min(to, start + ranges.length);
            for (int i = start; i < end; i++) {
                ranges[i - start] = ShardSearch.rangeOf(query, table, scope.slots[i]);
            }
            odds.ownProbabilities(scope.slots, start, end, ranges, scope.time, scope.probabilities);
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
