package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntComparator;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Finds and forecasts the scope of a {@code top} query, which is in rank order and ends a little after the last match. If matches are rare
 * that is the whole shard, so it works in steps. Any thread.
 */
final class TopScope {
    /** A {@code top} scope ends once it holds this many more expected matches than were asked for. */
    static final int SPARE_MATCHES = 3;

    private static final double RING_TIMES = 1.7;
    /** About how many sensors can be found and filtered in the time of one forecast. */
    private static final int VISITS_A_FORECAST = 8;

    private final SensorTable table;
    private final Forecasts forecasts;
    /** Where {@link #nearest} starts looking: about what recent searches needed. A race here is harmless. */
    private float reachMetersPerRootMatch = 30;

    TopScope(Forecasts forecasts) {
        this.table = forecasts.table();
        this.forecasts = forecasts;
    }

    /** What one filling keeps between its steps. It belongs to its scope, and is reused with that. */
    static final class Walk {
        int limit;
        /** How often a sensor has been visited. */
        int visits;
        /** The entries before this have their forecasts, and with distances they are in order. */
        private int at;

        // With distances.
        private int ringFrom;
        private double reachMeters;
        private double expected;
        private int likely;
        private double slackEndMeters;

        // Without.
        private int sorted;
    }

    /** Starts to fill a scope that has its time. */
    void begin(Query query, int limit, Scope scope) {
        scope.clear(table);
        Walk walk = scope.walk;
        walk.limit = limit;
        walk.visits = 0;
        walk.at = 0;
        walk.sorted = 0;
        walk.expected = 0;
        walk.likely = 0;
        walk.slackEndMeters = Double.NEGATIVE_INFINITY;
        if (query.area().hasDistances()) {
            walk.reachMeters = -1;
            addRing(query, reachMetersPerRootMatch * Math.sqrt(wanted(query, limit)), scope);
        } else {
            table.find(Shape.of(query.area()), scope.begunAtChange, scope);
            walk.visits = scope.size;
            scope.keepWith(table, query, 0);
        }
    }

    /** Goes on for about so many forecasts, and says whether the scope is now filled. */
    boolean step(Query query, @Nullable LeaderTimestamp timestamp, Scope scope, int most) {
        return query.area().hasDistances()
                ? nearest(query, timestamp, scope, most)
                : likeliest(query, timestamp, scope, most);
    }

    /** If the likeliest are too few matches, any other may have a place: by a fresh reading, or for lack of evidence. */
    private boolean likeliest(Query query, @Nullable LeaderTimestamp timestamp, Scope scope, int most) {
        Walk walk = scope.walk;
        int from = walk.at;
        walk.at += Math.min(most, scope.size - from);
        forecasts.make(query, scope, from, walk.at);
        if (walk.at < scope.size) {
            return false;
        }
        float[] p = scope.probabilities;
        IntComparator likelier = (a, b) -> tieById(TopOrder.likelierFirst(p[a], p[b]), scope, a, b);
        if (walk.sorted == 0) {
            walk.sorted = sortFirst(scope, 0, walk.limit + SPARE_MATCHES, likelier);
            int matches = 0;
            for (int i = 0; i < walk.sorted; i++) {
                matches += surelyHoldsAPlace(query, scope.slots[i], p[i], timestamp) ? 1 : 0;
            }
            scope.stopsEarly = matches >= walk.limit && walk.sorted < scope.size;
            scope.size = scope.stopsEarly ? walk.sorted : scope.size;
        }
        walk.sorted = walk.sorted < scope.size ? sortFirst(scope, walk.sorted, most, likelier) : walk.sorted;
        return walk.sorted == scope.size;
    }

    /** Walks outward in growing rings, and sorts and forecasts little further than it must. */
    private boolean nearest(Query query, @Nullable LeaderTimestamp timestamp, Scope scope, int most) {
        Walk walk = scope.walk;
        int wanted = wanted(query, walk.limit);
        for (int left = most; left > 0; ) {
            int from = walk.at;
            if (from < scope.size) {
                double[] meters = scope.distancesMeters;
                IntComparator nearer = (a, b) -> tieById(Double.compare(meters[a], meters[b]), scope, a, b);
                int end = sortFirst(scope, from, Math.min(left, 2 * wanted + 4 * (from - walk.ringFrom)), nearer);
                forecasts.make(query, scope, from, end);
                if (endsBefore(end, query, wanted, timestamp, scope)) {
                    return true;
                }
                left -= end - from;
            } else if (walk.reachMeters >= query.area().reachMeters()) {
                return true;
            } else {
                left -= addRing(query, walk.reachMeters * RING_TIMES, scope) / VISITS_A_FORECAST;
            }
        }
        return false;
    }

    /** Replies may come too late, and then the next matches must stand in. */
    private static int wanted(Query query, int limit) {
        return (QueryRules.takesOnlyReadings(query) ? 2 : 1) * limit + SPARE_MATCHES;
    }

    /** Adds the sensors between the walk's reach and a longer one, and gives how many it visited. */
    private int addRing(Query query, double reachMeters, Scope scope) {
        Walk walk = scope.walk;
        double searchedMeters = walk.reachMeters;
        walk.reachMeters = Math.min(query.area().reachMeters(), reachMeters);
        walk.ringFrom = scope.size;
        table.find(Shape.of(query.area().within(walk.reachMeters)), scope.begunAtChange, scope);
        int visits = scope.size - walk.ringFrom;
        walk.visits += visits;
        scope.dropWithin(walk.ringFrom, searchedMeters);
        scope.keepWith(table, query, walk.ringFrom);
        return visits;
    }

    /** Takes in the entries up to {@code end}, and cuts the scope short if it has enough among them. */
    private boolean endsBefore(int end, Query query, int wanted, @Nullable LeaderTimestamp timestamp, Scope scope) {
        Walk walk = scope.walk;
        double[] meters = scope.distancesMeters;
        // For any, the scope goes on to the first sensor past the slack, which shows that no other is within it.
        boolean needsSlack = query.mode() == Mode.ANY && walk.limit == query.limit();
        for (int at = walk.at; at < end; at++) {
            float p = scope.probabilities[at];
            walk.expected += p > 0 ? p : 0;
            if (surelyHoldsAPlace(query, scope.slots[at], p, timestamp) && ++walk.likely == walk.limit && needsSlack) {
                walk.slackEndMeters = meters[at] + query.slackMeters();
            }
            if (walk.expected >= wanted
                    && walk.likely >= walk.limit
                    && (meters[at] > walk.slackEndMeters || walk.likely >= SurestMatches.contenders(query))) {
                scope.stopsEarly = true;
                scope.size = at + 1;
                learnReach(query.area(), meters[at] / Math.sqrt(wanted));
                return true;
            }
        }
        walk.at = end;
        return false;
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
        int end = from + Math.min(scope.size - from, count);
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
