package org.harbinger.lab.plain;

import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.harbinger.api.Area;
import org.harbinger.api.Query;

/**
 * Picks each search's server at random. If it follows holders, it picks among the servers that a reply has named for
 * that place, as our clients do. Unlike them it does not prefer the least busy. Thread-safe.
 */
final class Routing {
    /** As in our clients. It bounds the memory too, since a city has only so many squares. */
    private static final int SQUARES_PER_DEGREE = 128;

    private record Place(String kind, int row, int column) {
        static Place of(Query query) {
            Area.Point anchor = query.area().anchor();
            return anchor == null
                    ? new Place(query.kind(), Integer.MIN_VALUE, 0)
                    : new Place(query.kind(), square(anchor.lat()), square(anchor.lon()));
        }

        private static int square(double degrees) {
            return (int) Math.floor(degrees * SQUARES_PER_DEGREE);
        }
    }

    private final List<String> origins;
    private final boolean followsHolders;
    private final Map<Place, int[]> holders = new ConcurrentHashMap<>();

    Routing(List<URI> servers, boolean followsHolders) {
        this.origins = servers.stream()
                .map(server -> server.getScheme() + "://" + server.getRawAuthority())
                .toList();
        this.followsHolders = followsHolders;
    }

    /** A position in the list of servers. */
    int pick(Query query, RandomGenerator random) {
        int[] known = followsHolders ? holders.get(Place.of(query)) : null;
        return known == null || known.length == 0
                ? random.nextInt(origins.size())
                : known[random.nextInt(known.length)];
    }

    /** Takes the URLs that a reply named. Only servers that the load was given are ever used. */
    void learn(Query query, String urls) {
        if (followsHolders) {
            holders.put(
                    Place.of(query),
                    Arrays.stream(urls.split(" ", -1))
                            .mapToInt(origins::indexOf)
                            .filter(server -> server >= 0)
                            .toArray());
        }
    }
}
