package org.harbinger.core.search;

import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * The stage of a search that gives each sensor of a scope its chance of a match, at the time that the scope asks about. Any thread.
 */
record Forecasts(SensorTable table, Odds odds) {
    private static final int OWN_RANGES_AT_ONCE = 256;

    /** About what a reading of this moment earns once it is applied. */
    private static final float UNSAVED_MATCH = 0.99f;

    /** Enough to hold a place in {@code top}, and too little for any answer to be sure. */
    private static final float BARELY_LIKELY = 0.51f;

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
                ranges[i - start] = QueryRules.rangeOf(query, table, scope.slots[i]);
            }
            odds.ownProbabilities(scope.slots, start, end, ranges, scope.time, scope.probabilities);
            for (int i = start; scope.doubted != null && i < end; i++) {
                heedUnsaved(scope.doubted, ranges[i - start], scope, i);
            }
        }
    }

    /** The same for one range. */
    private void make(Range range, Scope scope, int from, int to) {
        if (from == to) {
            return;
        }
        odds.probabilities(scope.slots, from, to, range, scope.time, scope.probabilities);
        for (int i = from; scope.doubted != null && i < to; i++) {
            heedUnsaved(scope.doubted, range, scope, i);
        }
    }

    /**
     * Another replica may show the sensor as it was or with any value that is being saved. So it is likely if one of those is a match,
     * and is sure only if all of those are.
     */
    private void heedUnsaved(Doubts doubts, @Nullable Range range, Scope scope, int entry) {
        int slot = scope.slots[entry];
        Doubts.Unsaved unsaved = doubts.unsaved(slot);
        if (unsaved == null || range == null || table.has(slot, SensorTable.MARKED_OUT)) {
            return;
        }
        boolean isOfTheMoment = !unsaved.isOld() && scope.time.leadSeconds() * 1_000L <= ServiceOdds.MOMENT_MILLIS;
        float least = isOfTheMoment ? UNSAVED_MATCH : BARELY_LIKELY;
        long matches = unsaved.values()
                .doubleStream()
                .filter(value -> !Double.isNaN(value) && range.contains(value))
                .count();
        float chance = scope.probabilities[entry];
        if (matches > 0 && !(chance > least)) {
            chance = least;
        }
        scope.probabilities[entry] = matches < unsaved.values().size() ? Math.min(chance, BARELY_LIKELY) : chance;
    }
}
