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
 * A cluster keeps all kinds of a region on the same servers, so a new place goes to the holders of the nearest known one.
 * Not thread-safe.
 */
final class Holders {
    private static final int MOST_PLACES = 50_000;
    private static final int FEW_SERVERS = 16;
    /** Squares of under a kilometre, well inside most shards. */
    private static final int SQUARES_PER_DEGREE = 128;

    /** Each size of region is four times as wide as the last. */
    private static final String[] REGION_NAMES = {"3 km", "14 km", "55 km"};

    /** A kind, and a square on the ground or the whole of it. */
    record Place(String kind, int row, int column) {
        static @Nullable Place of(Query query) {
            Area.Point anchor = query.area().anchor();
            if (anchor == null) {
                return new Place(query.kind(), Integer.MIN_VALUE, 0);
            }
            return query.area().hasDistances()
                    ? new Place(query.kind(), square(anchor.lat()), square(anchor.lon()))
                    : null;
        }

        boolean isEverywhere() {
            return row == Integer.MIN_VALUE;
        }

        /** The region of this size, from 1 up, that has the square. It stands for every kind, under a name that no kind has. */
        Place region(int size) {
            return new Place(REGION_NAMES[size - 1], row >> (2 * size), column >> (2 * size));
        }

        private static int square(double degrees) {
            return (int) Math.floor(degrees * SQUARES_PER_DEGREE);
        }

        /** A position in a list of {@code servers}, on which all clients agree. */
        int position(int servers) {
            return Math.floorMod(31 * (1021 * kind.hashCode() + row) + 7919 * column, servers);
        }
    }

    private final Map<String, Integer> byOrigin = new LinkedHashMap<>();
    private final LinkedHashMap<Place, int[]> byPlace = new LinkedHashMap<>(16, 0.75f, true);

    private final int servers;

    Holders(List<URI> servers) {
        this.servers = servers.size();
        for (int i = 0; i < servers.size(); i++) {
            byOrigin.put(servers.get(i).getScheme() + "://" + servers.get(i).getRawAuthority(), i);
        }
    }

    /**
     * Positions in the client's list of servers; empty if any will do. In a large cluster, every client asks the same
     * server about a place that is new to it. Otherwise all servers would soon be connected to the place's holders.
     */
    int[] of(@Nullable Place place) {
        int[] known = place == null ? null : byPlace.get(place);
        for (int size = 1; known == null && place != null && size <= regionSizes(place); size++) {
            known = byPlace.get(place.region(size));
        }
        if (known != null && known.length > 0) {
            return known;
        }
        return place == null || servers <= FEW_SERVERS ? new int[0] : new int[] {place.position(servers)};
    }

    /** Takes a reply's list of URLs. Only servers that the client was given are ever used. */
    void learn(Place place, String urls) {
        int[] holders = Arrays.stream(urls.split(" ", -1))
                .map(byOrigin::get)
                .filter(Objects::nonNull)
                .mapToInt(Integer::intValue)
                .toArray();
        byPlace.put(place, holders);
        for (int size = 1; size <= regionSizes(place); size++) {
            byPlace.put(place.region(size), holders);
        }
        while (byPlace.size() > MOST_PLACES) {
            byPlace.remove(byPlace.keySet().iterator().next());
        }
    }

    private static int regionSizes(Place place) {
        return place.isEverywhere() ? 0 : REGION_NAMES.length;
    }
}
