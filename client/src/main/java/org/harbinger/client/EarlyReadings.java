package org.harbinger.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;

/**
 * The rows that a watch has told with a later reading than its server sent, because a search had shown that one. The server's own event
 * of it will follow, and must not raise the same alert again. Not thread-safe.
 */
final class EarlyReadings {
    private record Told(Label label, long seq, double lat, double lon, double meters) {}

    private final Map<String, Told> byId = new HashMap<>();

    /** Runs {@code delivery}, which may raise the rows' readings, and gives the rows that repeat nothing. */
    Rows news(Rows rows, List<String> left, Runnable delivery) {
        long[] sent = IntStream.range(0, rows.size()).mapToLong(rows::seq).toArray();
        delivery.run();
        left.forEach(byId::remove);
        Rows news = new Rows(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            Told told =
                    new Told(rows.label(row), rows.seq(row), rows.lat(row), rows.lon(row), rows.distanceMeters(row));
            Told before = told.seq > sent[row] ? byId.put(rows.id(row), told) : byId.remove(rows.id(row));
            if (!told.equals(before)) {
                news.add(rows, row);
            }
        }
        return news;
    }
}
