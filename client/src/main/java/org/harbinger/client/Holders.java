package org.harbinger.client;

import java.net.URI;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which servers hold the sensors around each place lately asked about. Any server can answer, but one that
 * holds them need not fetch them from another. A wrong memory costs only that fetch, and is corrected by its reply.
 * Not thread-safe.
 */
final class Holders {
    private static final int MOST_PLACES = 50_000;
    /** Squares of under a kilometre, well inside most shards. */
    private static final int SQUARES_PER_DEGREE = 128;

    /** A kind, and a square on the ground. */
    record Place(String kind, int row, int column) {
        static @Nullable Place of(Query query) {
            return query.area() instanceof Area.Circle circle
                    ? new Place(query.kind(), (int) Math.floor(circle.lat() * SQUARES_PER_DEGREE), (int)
                            Math.floor(circle.lon() * SQUARES_PER_DEGREE))
                    : null;
        }
    }

    private final Map<String, Integer> byOrigin = new LinkedHashMap<>();
    private final LinkedHashMap<Place, int[]> byPlace = new LinkedHashMap<>(16, 0.75f, true);

    Holders(List<URI> servers) {
        for (int i = 0; i < servers.size(); i++) {
            byOrigin.put(servers.get(i).getScheme() + "://" + servers.get(i).getRawAuthority(), i);
        }
    }

    /** Positions in the client's list of servers; empty if none is known. */
    int[] of(@Nullable Place place) {
        return place == null ? new int[0] : byPlace.getOrDefault(place, new int[0]);
    }

    /** Takes a reply's list of URLs. Only servers that the client was given are ever used. */
    void learn(Place place, String urls) {
        byPlace.put(
                place,
                Arrays.stream(urls.split(" ", -1))
                        .map(byOrigin::get)
                        .filter(Objects::nonNull)
                        .mapToInt(Integer::intValue)
                        .toArray());
        if (byPlace.size() > MOST_PLACES) {
            byPlace.pollFirstEntry();
        }
    }
}
