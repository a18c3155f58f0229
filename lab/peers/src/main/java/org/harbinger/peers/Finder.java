package org.harbinger.peers;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.jspecify.annotations.Nullable;

/** Answers one kind's queries from a store's last-known values. Thread-safe; calls block on the store. */
final class Finder {
    /** A search for the nearest matches starts at this share of its radius, and doubles until it has enough. */
    private static final double FIRST_RING = 1.0 / 4;

    private static final int SCAN_STEP = 1000;

    private final Store store;
    private final int sensors;
    /** Counts over the whole city, kept until the next refresh. A scenario has only a few ranges. */
    private final Map<Range, Counts> cityCounts = new ConcurrentHashMap<>();

    Finder(Store store, int sensors) {
        this.store = store;
        this.sensors = sensors;
    }

    Store store() {
        return store;
    }

    void refresh() throws Exception {
        store.refresh();
        cityCounts.clear();
    }

    /** Answers what a scenario can ask. Only a listing of the whole city comes in pages. */
    Answer search(Query query) throws Exception {
        if (query.area() instanceof Area.Circle circle) {
            Rows rows = query.mode() == Mode.TOP ? nearest(circle, query) : near(circle, query.range(), false);
            return answer(rows.counts(), query.mode() == Mode.COUNT ? new Rows(0) : rows, null);
        }
        Refusal.require(query.area() instanceof Area.Everywhere, "bbox", "is in no scenario, so peers do not take it");
        if (query.mode() == Mode.TOP) {
            Rows rows = anyMatches(query);
            return answer(rows.counts(), rows, null);
        }
        Counts counts = cityCounts(query.range());
        if (query.mode() == Mode.COUNT) {
            return answer(counts, new Rows(0), null);
        }
        int from = query.cursor() == null ? 0 : Integer.parseInt(query.cursor());
        int to = Math.min(sensors, from + query.limit());
        Hits hits = new Hits(Area.EVERYWHERE, query.range(), false);
        store.slice(from, to, hits);
        return answer(counts, hits.rows(), to < sensors ? Integer.toString(to) : null);
    }

    private Counts cityCounts(Range range) throws Exception {
        Counts counts = cityCounts.get(range);
        if (counts == null) {
            int matches = store.count(range);
            counts = new Counts(0, matches, 0, sensors - matches);
            cityCounts.put(range, counts);
        }
        return counts;
    }

    private Rows nearest(Area.Circle circle, Query query) throws Exception {
        Rows found = new Rows(0);
        for (double share = FIRST_RING; share <= 1 && found.size() < query.limit(); share *= 2) {
            found = near(
                    new Area.Circle(circle.lat(), circle.lon(), circle.radiusMeters() * share), query.range(), true);
        }
        Rows matches = found;
        int[] order = new int[matches.size()];
        Arrays.setAll(order, row -> row);
        IntArrays.unstableSort(order, (a, b) -> Double.compare(matches.distanceMeters(a), matches.distanceMeters(b)));
        Rows nearest = new Rows(query.limit());
        for (int rank = 0; rank < Math.min(order.length, query.limit()); rank++) {
            nearest.add(matches, order[rank]);
        }
        return nearest;
    }

    /** With no centre, every match ranks the same. */
    private Rows anyMatches(Query query) throws Exception {
        Hits hits = new Hits(Area.EVERYWHERE, query.range(), true);
        for (int from = 0; from < sensors && hits.rows().size() < query.limit(); from += SCAN_STEP) {
            store.slice(from, Math.min(sensors, from + SCAN_STEP), hits);
        }
        Rows first = new Rows(query.limit());
        for (int row = 0; row < Math.min(hits.rows().size(), query.limit()); row++) {
            first.add(hits.rows(), row);
        }
        return first;
    }

    private Rows near(Area.Circle circle, Range range, boolean matchesOnly) throws Exception {
        Hits hits = new Hits(circle, range, matchesOnly);
        store.near(circle, hits);
        return hits.rows();
    }

    private static Answer answer(Counts counts, Rows rows, @Nullable String nextCursor) {
        return new Answer(counts, counts.predictedMatch(), rows, true, List.of(), nextCursor, 0);
    }
}
