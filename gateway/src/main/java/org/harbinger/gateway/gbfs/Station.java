package org.harbinger.gateway.gbfs;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.StationCounts;
import tools.jackson.databind.JsonNode;

/** An entry of either file of stations. It keeps only the members that are used, so entries that differ in others are equal. */
record Station(List<String> names, List<JsonNode> members) {
    private static final List<String> COMMON_NAMES =
            List.of("name", "lat", "lon", "capacity", "is_valet_station", "is_installed", "last_reported");

    /** The members that are used for these counts. */
    static List<String> namesFor(StationCounts counts) {
        return Stream.concat(
                        COMMON_NAMES.stream(), counts.chosen().stream().flatMap(count -> Counter.names(count).stream()))
                .distinct()
                .toList();
    }

    static Station of(JsonNode entry, List<String> names) {
        // Version 3 has a name for each language.
        return new Station(
                names,
                names.stream()
                        .map(name -> name.equals("name") && entry.path(name).isArray()
                                ? entry.at("/name/0/text")
                                : entry.path(name))
                        .toList());
    }

    /** As {@link JsonNode#path}. */
    JsonNode path(String name) {
        return members.get(names.indexOf(name));
    }
}
