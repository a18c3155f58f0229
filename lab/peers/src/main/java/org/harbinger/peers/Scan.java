package org.harbinger.peers;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/** Checks a peer's answers against a plain scan of every sensor. It shares no search code with the peers. */
record Scan(Map<String, List<Entry>> byKind) {
    /** JSON rounds a distance down to the centimetre. */
    private static final double DISTANCE_SLACK_METERS = 0.011;

    /** Throws unless the pages have exactly the right sensors, labels, places, readings and counts. */
    void check(Query query, List<Answer> pages) {
        List<Entry> scope = Objects.requireNonNull(byKind.get(query.kind())).stream()
                .filter(entry ->
                        !(query.area() instanceof Area.Circle circle) || meters(circle, entry) <= circle.radiusMeters())
                .toList();
        if (query.mode() == Mode.TOP && query.area() instanceof Area.Circle circle) {
            scope = scope.stream()
                    .filter(entry -> query.range().contains(entry.value()))
                    .sorted(Comparator.comparingDouble(entry -> meters(circle, entry)))
                    .limit(query.limit())
                    .toList();
            Rows ranked = pages.getFirst().rows();
            List<String> ids =
                    IntStream.range(0, ranked.size()).mapToObj(ranked::id).toList();
            require(ids.equals(scope.stream().map(Entry::id).toList()), query, "its nearest matches");
        }
        int matches = (int) scope.stream()
                .filter(entry -> query.range().contains(entry.value()))
                .count();
        require(
                pages.getFirst().counts().equals(new Counts(0, matches, 0, scope.size() - matches)),
                query,
                "its counts");
        if (query.mode() != Mode.COUNT) {
            Map<String, Entry> unlisted = new HashMap<>();
            scope.forEach(entry -> unlisted.put(entry.id(), entry));
            for (Answer page : pages) {
                for (int row = 0; row < page.rows().size(); row++) {
                    Entry entry = unlisted.remove(page.rows().id(row));
                    require(
                            entry != null && isRight(query, page.rows(), row, entry),
                            query,
                            page.rows().id(row));
                }
            }
            require(unlisted.isEmpty(), query, unlisted.size() + " sensors that it left out");
        }
    }

    private static boolean isRight(Query query, Rows rows, int row, Entry entry) {
        if (!query.range().contains(entry.value())) {
            return rows.label(row) == Label.REJECTED;
        }
        return rows.label(row) == Label.PREDICTED_MATCH
                && rows.lat(row) == entry.lat()
                && rows.lon(row) == entry.lon()
                && rows.value(row) == entry.value()
                && rows.seq(row) == entry.seq()
                && rows.takenAtMillis(row) == entry.takenAtMillis()
                && (!(query.area() instanceof Area.Circle circle)
                        || Math.abs(rows.distanceMeters(row) - meters(circle, entry)) <= DISTANCE_SLACK_METERS);
    }

    /** The haversine formula, or infinity for a sensor whose latitude alone puts it far outside. */
    private static double meters(Area.Circle circle, Entry entry) {
        double northing = Math.toRadians(entry.lat() - circle.lat());
        if (Math.abs(northing) * Area.EARTH_RADIUS_METERS > 2 * circle.radiusMeters()) {
            return Double.POSITIVE_INFINITY;
        }
        double north = Math.sin(northing / 2);
        double east = Math.sin(Math.toRadians(entry.lon() - circle.lon()) / 2);
        double shrink = Math.cos(Math.toRadians(entry.lat())) * Math.cos(Math.toRadians(circle.lat()));
        return 2 * Area.EARTH_RADIUS_METERS * Math.asin(Math.sqrt(north * north + shrink * east * east));
    }

    private static void require(boolean right, Query query, String what) {
        if (!right) {
            throw new IllegalStateException("the answer to " + query + " is wrong about " + what);
        }
    }
}
