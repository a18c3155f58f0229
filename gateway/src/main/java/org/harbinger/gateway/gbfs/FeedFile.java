package org.harbinger.gateway.gbfs;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.harbinger.gateway.JsonValues;
import tools.jackson.databind.JsonNode;

/** One file of a GBFS feed, of version 1, 2 or 3. */
record FeedFile(URI url, JsonNode root) {
    static final String STATUS = "station_status";
    static final String INFORMATION = "station_information";

    /** For a ttl of 0, which asks for a fetch each time that the data is used. */
    private static final Duration WITHOUT_TTL = Duration.ofSeconds(10);

    private static final Duration LONGEST_TTL = Duration.ofDays(1);

    Duration ttl() {
        double seconds = JsonValues.number(root.path("ttl"));
        return seconds >= 1
                ? Duration.ofSeconds((long) Math.min(seconds, (double) LONGEST_TTL.toSeconds()))
                : WITHOUT_TTL;
    }

    OptionalLong lastUpdatedMillis() {
        return JsonValues.unixMillis(root.path("last_updated"));
    }

    boolean hasStations() {
        return root.at("/data/stations").isArray();
    }

    /** The stations by id. {@code problems} is told the name and flaw of each that is left out. */
    Map<String, JsonNode> stations(BiConsumer<String, String> problems) throws FeedException {
        if (!hasStations()) {
            throw new FeedException(url, "has no list at data.stations");
        }
        Map<String, JsonNode> stations = new LinkedHashMap<>();
        Set<String> ambiguous = new HashSet<>();
        int number = 0;
        for (JsonNode station : root.at("/data/stations")) {
            number++;
            String id = JsonValues.id(station.path("station_id"));
            if (id.isEmpty()) {
                problems.accept("Entry " + number + " of " + FeedException.shown(url), "has no station_id");
            } else if (!stations.computeIfAbsent(id, _ -> station).equals(station) && ambiguous.add(id)) {
                problems.accept("Station " + id, "has several entries that differ in " + FeedException.shown(url));
            }
        }
        stations.keySet().removeAll(ambiguous);
        return stations;
    }

    /** Where a {@code gbfs.json} has the file of that name. Before version 3 it has a list for each language, and the first is taken. */
    Optional<URI> link(String name) throws FeedException {
        JsonNode data = root.path("data");
        Optional<String> link = Stream.concat(Stream.of(data), data.valueStream())
                .flatMap(holder -> holder.path("feeds").valueStream())
                .filter(feed ->
                        JsonValues.id(feed.path("name")).replace(".json", "").equals(name))
                .map(feed -> JsonValues.id(feed.path("url")).strip())
                .findFirst();
        try {
            return link.map(url::resolve);
        } catch (IllegalArgumentException _) {
            throw new FeedException(url, "gives no valid URL for " + name);
        }
    }
}
