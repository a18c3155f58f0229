package org.harbinger.gateway.gbfs;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import org.harbinger.api.StationCounts;
import org.harbinger.gateway.JsonValues;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One file of a GBFS feed, of version 1, 2 or 3.
 *
 * @param root the few other members that are used, with each list of links under {@code feeds}
 */
record FeedFile(URI url, JsonNode root, List<Entry> entries) {
    static final String STATUS = "station_status";
    static final String INFORMATION = "station_information";

    /** For a ttl of 0, which asks for a fetch each time that the data is used. */
    private static final Duration WITHOUT_TTL = Duration.ofSeconds(10);

    private static final Duration LONGEST_TTL = Duration.ofDays(1);

    /** This many fit the heap that the manual gives a gateway. Several counts share them. */
    static final int MOST_STATIONS = 150_000;

    /** {@code id} is empty if it has none. */
    record Entry(String id, Station station) {}

    /** Reads one station at a time, since a tree of the whole file takes several times its bytes. */
    static FeedFile parse(URI url, byte[] body, StationCounts counts) throws FeedException {
        ObjectNode root = JsonMapper.shared().createObjectNode();
        List<Entry> entries = new ArrayList<>();
        try (JsonParser json = JsonMapper.shared().createParser(body)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token != JsonToken.PROPERTY_NAME) {
                    continue;
                }
                String path = json.streamReadContext().pathAsPointer().toString();
                JsonToken first = json.nextToken();
                if (path.equals("/data/stations") && first == JsonToken.START_ARRAY) {
                    root.withObjectProperty("data").putArray("stations");
                    readEntries(url, json, counts, entries);
                } else if (path.equals("/data/vehicle_types") && first == JsonToken.START_ARRAY) {
                    readTypes(url, json, root.putArray(VehicleTypes.FILE));
                } else if (path.equals("/ttl") || path.equals("/last_updated")) {
                    root.set(path.substring(1), json.<JsonNode>readValueAsTree());
                } else if (path.matches("/data(/[^/]*)?/feeds")) {
                    root.withArrayProperty("feeds").add(json.<JsonNode>readValueAsTree());
                } else if (first != JsonToken.START_OBJECT || !path.matches("/data(/[^/]*)?")) {
                    json.skipChildren();
                }
            }
        } catch (JacksonException e) {
            throw new FeedException(url, "is not whole JSON: " + e.getOriginalMessage());
        }
        return new FeedFile(url, root, entries);
    }

    private static void readEntries(URI url, JsonParser json, StationCounts counts, List<Entry> entries)
            throws FeedException {
        List<String> names = Station.namesFor(counts);
        int most = MOST_STATIONS / counts.chosen().size();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            if (entries.size() == most) {
                throw new FeedException(
                        url,
                        "has over " + most + " stations"
                                + (most < MOST_STATIONS ? "; run a gateway for each of the --counts" : ""));
            }
            JsonNode entry = json.readValueAsTree();
            entries.add(new Entry(JsonValues.id(entry.path("station_id")), Station.of(entry, names)));
        }
    }

    private static void readTypes(URI url, JsonParser json, ArrayNode types) throws FeedException {
        while (json.nextToken() != JsonToken.END_ARRAY) {
            if (types.size() == VehicleTypes.MOST_TYPES) {
                throw new FeedException(url, "has over " + VehicleTypes.MOST_TYPES + " types of vehicle");
            }
            if (json.<JsonNode>readValueAsTree() instanceof ObjectNode type) {
                types.add(type.retain("vehicle_type_id", "form_factor", "propulsion_type"));
            }
        }
    }

    JsonNode vehicleTypes() throws FeedException {
        if (!root.has(VehicleTypes.FILE)) {
            throw new FeedException(url, "has no list at data.vehicle_types");
        }
        return root.path(VehicleTypes.FILE);
    }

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
    Map<String, Station> stations(BiConsumer<String, String> problems) throws FeedException {
        if (!hasStations()) {
            throw new FeedException(url, "has no list at data.stations");
        }
        Map<String, Station> stations = new LinkedHashMap<>();
        Set<String> ambiguous = new HashSet<>();
        int number = 0;
        for (Entry entry : entries) {
            number++;
            String id = entry.id;
            Station station = entry.station;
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
        Optional<String> link = root.path("feeds")
                .valueStream()
                .flatMap(JsonNode::valueStream)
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
