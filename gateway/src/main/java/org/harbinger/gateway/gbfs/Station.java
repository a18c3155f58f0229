package org.harbinger.gateway.gbfs;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** An entry of either file of stations. It keeps only the members that are used, so entries that differ in others are equal. */
record Station(List<JsonNode> members) {
    private static final List<String> NAMES = List.of(
            "name",
            "lat",
            "lon",
            "capacity",
            "is_valet_station",
            "is_installed",
            "is_renting",
            "num_vehicles_available",
            "num_bikes_available",
            "last_reported");

    static Station of(JsonNode entry) {
        // Version 3 has a name for each language.
        return new Station(NAMES.stream()
                .map(name ->
                        name.equals("name") && entry.path(name).isArray() ? entry.at("/name/0/text") : entry.path(name))
                .toList());
    }

    /** As {@link JsonNode#path}. */
    JsonNode path(String name) {
        return members.get(NAMES.indexOf(name));
    }
}
