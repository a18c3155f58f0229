package org.harbinger.transfer;

import java.util.List;
import java.util.Map;
import org.harbinger.api.Sensor;
import org.harbinger.api.WireNames;
import org.harbinger.wire.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The rules of a GBFS {@code station_information} feed, for import and export. */
final class Gbfs {
    /** In an export, the id of a sensor whose {@code station_id} had to be escaped. */
    private static final String OWN_ID = "_harbinger_id";

    /** A publisher may add fields of any name, so the standard ones come first. */
    static final Map<Column, List<String>> FIELDS = Map.of(
            Column.ID, List.of(OWN_ID, "station_id"),
            Column.NAME, List.of("name"),
            Column.LAT, List.of("lat"),
            Column.LON, List.of("lon"),
            Column.CAPACITY, List.of("capacity"));

    private Gbfs() {}

    static boolean hasId(JsonNode station) {
        return station.hasNonNull("station_id") || station.hasNonNull(OWN_ID);
    }

    /** An id may hold no space, an extension's name starts with an underscore, and a capacity of 0 means no docks. */
    static ObjectNode station(Sensor sensor) {
        String stationId = sensor.id().replace("%", "%25").replace(" ", "%20");
        ObjectNode station = Json.MAPPER
                .createObjectNode()
                .put("station_id", stationId)
                .put("name", sensor.name())
                .put("lat", sensor.lat())
                .put("lon", sensor.lon())
                .put("_kind", sensor.kind())
                .put("_gateway", sensor.gateway())
                .put("_reads_per_hour", sensor.readsPerHour())
                .put("_paused", sensor.paused())
                .put("_out_of_service", sensor.outOfService())
                .put("_reports", sensor.reports())
                .put("_heartbeat_s", sensor.heartbeatSeconds())
                .put("_reach", WireNames.of(sensor.reach()))
                .put("_reads_per_day", sensor.readsPerDay());
        station.putPOJO("_attributes", sensor.attributes());
        if (!sensor.device().isEmpty()) {
            station.put("_device", sensor.device());
        }
        if (!stationId.equals(sensor.id())) {
            station.put(OWN_ID, sensor.id());
        }
        return sensor.capacity() == 0 ? station : station.put("capacity", sensor.capacity());
    }
}
