package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntComparator;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/** Finds and forecasts the scope of a {@code top} query, which is in rank order and ends a little after the last match. Any thread. */
final class TopScope {
    /** A {@code top} scope ends once it holds this many more expected matches than were asked for. */
    static final int SPARE_MATCHES = 3;

    private final SensorTable table;
    private final Forecasts forecasts;
    /** Where {@link #nearest} starts looking: about what recent searches needed. A race here is harmless. */
    private float reachMetersPerRootMatch = 30;

    TopScope(Forecasts forecasts) {
        this.table = forecasts.table();
        this.forecasts = forecasts;
    }

    /** Fills a scope that has its time, and gives how often a sensor was visited on the way. */
    int fill(Query query, int limit, @Nullable LeaderTimestamp timestamp, Scope scope) {
        scope.clear(table);
        if (query.area().hasDistances()) {
            return nearest(query, limit, timestamp, scope);
        }
        table.find(Shape.of(query.area()), scope.begunAtChange, scope);
        int visits = scope.size;
        scope.keepWith(table, query, 0);
        forecasts.make(query, scope, 0, scope.size);
        rankByChance(query, limit, timestamp, scope);
        return visits;
    }

    /** If the likeliest are too few matches, any other may have a place: by a fresh reading, or for lack of evidence. */
    private void rankByChance(Query query, int limit, @Nullable LeaderTimestamp timestamp, Scope scope) {
        float[] p = scope.probabilities;
        IntComparator likelier = (a, b) -> tieById(TopOrder.likelierFirst(p[a], p[b]), scope, a, b);
        int end = sortFirst(scope, 0, limit + SPARE_MATCHES, likelier);
        int matches = 0;
        for (int i = 0; i < end; i++) {
            matches += surelyHoldsAPlace(query, scope.slots[i], p[i], timestamp) ? 1 : 0;
        }
        scope.stopsEarly = matches >= limit && end < scope.size;
        scope.size = scope.stopsEarly ? end : sortFirst(scope, end, scope.size, likelier);
    }

    /** Walks outward in growing rings, and sorts and forecasts little further than it must. */
    private int nearest(Query query, int limit, @Nullable LeaderTimestamp timestamp, Scope scope) {
        Area area = query.area();
        // Replies may come too late, and then the next matches must stand in.
        int wanted = (QueryRules.takesOnlyReadings(query) ? 2 : 1) * limit + SPARE_MATCHES;
        double reachMeters = Math.min(area.reachMeters(), reachMetersPerRootMatch * Math.sqrt(wanted));
        double searchedMeters = -1;
        double expected = 0;
        int likely = 0;
        int visits = 0;
        // For any, the scope goes on to the first sensor past the slack, which shows that no other is within it.
        boolean needsSlack = query.mode() == Mode.ANY && limit == query.limit();
        double slackEndMeters = Double.NEGATIVE_INFINITY;
        while (true) {
            int from = scope.size;
            table.find(Shape.of(area.within(reachMeters)), scope.begunAtChange, scope);
            visits += scope.size - from;
            scope.dropWithin(from, searchedMeters);
            scope.keepWith(table, query, from);
            double[] meters = scope.distancesMeters;
            IntComparator nearer = (a, b) -> tieById(Double.compare(meters[a], meters[b]), scope, a, b);
            for (int at = from; at < scope.size; ) {
                int end = sortFirst(scope, at, 2 * wanted + 4 * (at - from), nearer);
                forecasts.make(query, scope, at, end);
                for (; at < end; at++) {
                    float p = scope.probabilities[at];
                    expected += p > 0 ? p : 0;
                    if (surelyHoldsAPlace(query, scope.slots[at], p, timestamp) && ++likely == limit && needsSlack) {
                        slackEndMeters = meters[at] + query.slackMeters();
                    }
                    if (expected >= wanted
                            && likely >= limit
                            && (meters[at] > slackEndMeters || likely >= SurestMatches.contenders(query))) {
                        scope.stopsEarly = true;
                        scope.size = at + 1;
                        learnReach(area, meters[at] / Math.sqrt(wanted));
                        return visits;
                    }
                }
            }
            if (reachMeters >= area.reachMeters()) {
                return visits;
            }
            searchedMeters = reachMeters;
            reachMeters = Math.min(area.reachMeters(), reachMeters * 1.7);
        }
    }

    /** How far along a route its matches are says nothing of how far a circle must reach. */
    private void learnReach(Area area, double neededMeters) {
        if (!area.measuresAlong()) {
            reachMetersPerRootMatch += 0.1f * ((float) Math.clamp(neededMeters, 1, 10_000) - reachMetersPerRootMatch);
        }
    }

    /** Whether {@code top} will take a sensor as a match. A fresh reading outside the range outweighs any forecast. */
    private boolean surelyHoldsAPlace(Query query, int slot, float probability, @Nullable LeaderTimestamp timestamp) {
        return probability > 0.5f
                && QueryRules.isLikely(query, probability)
                && (timestamp == null
                        || query.later() != null
                        || !timestamp.covers(table.sentTickMillis(slot))
                        || QueryRules.matches(query, table, slot, table.value(slot)));
    }

    /** Puts in order, from an index on, the {@code count} entries that come first, and gives the index after them. */
    private static int sortFirst(Scope scope, int from, int count, IntComparator order) {
        int end = Math.min(scope.size, from + count);
        // Quickselect, with the middle entry as the pivot.
        int low = from;
        int high = scope.size - 1;
        while (low < high && end < scope.size) {
            scope.swap((low + high) >>> 1, high);
            int boundary = low;
            for (int i = low; i < high; i++) {
                if (order.compare(i, high) < 0) {
                    scope.swap(i, boundary++);
                }
            }
            scope.swap(boundary, high);
            if (boundary < end) {
                low = boundary + 1;
            } else {
                high = boundary - 1;
            }
        }
        it.unimi.dsi.fastutil.Arrays.quickSort(from, end, order, scope::swap);
        return end;
    }

    private int tieById(int comparison, Scope scope, int a, int b) {
        // A sort compares its pivot with itself, and loading an id costs two cache misses.
        return comparison != 0 || a == b ? comparison : table.compareIds(scope.slots[a], scope.slots[b]);
    }
}
