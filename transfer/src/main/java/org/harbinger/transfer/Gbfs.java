package org.harbinger.transfer;

import java.util.List;
import java.util.Map;
import org.harbinger.api.Area;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.core.geo.Shape;
import org.harbinger.wire.Json;
import tools.jackson.databind.node.ObjectNode;

/** The rules of a GBFS {@code station_information} feed, for import and export. */
final class Gbfs {
    /** A station that is relocated stays in its neighbourhood. */
    private static final double FURTHEST_MOVE_METERS = 1_000;
    /** In an export, the id of a sensor whose {@code station_id} had to be escaped. */
    private static final String OWN_ID = "_harbinger_id";

    private static final Map<Column, String> FIELDS = Map.of(
            Column.ID, "station_id",
            Column.NAME, "name",
            Column.LAT, "lat",
            Column.LON, "lon",
            Column.CAPACITY, "capacity");

    private Gbfs() {}

    /** A publisher may add fields of any name, so the standard ones come first. */
    static WantedColumns columns(WantedColumns wanted, List<String> names) {
        return wanted.preferring(Map.of(Column.ID, OWN_ID), names).preferring(FIELDS, names);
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
                .put("_paused", sensor.paused());
        if (!stationId.equals(sensor.id())) {
            station.put(OWN_ID, sensor.id());
        }
        return sensor.capacity() == 0 ? station : station.put("capacity", sensor.capacity());
    }

    /**
     * Ids are unique only within one feed, and many count from 1. Refuses a feed if most of its registered ids belong to
     * sensors elsewhere or of another kind, which it would replace.
     */
    static void requireOwnIds(List<SensorDraft> stations, Registry registry) {
        Map<String, Sensor> registered =
                registry.find(stations.stream().map(SensorDraft::id).distinct().toList());
        List<String> taken = stations.stream()
                .filter(station -> {
                    Sensor sensor = registered.get(station.id());
                    return sensor != null && !couldBe(sensor, station);
                })
                .map(SensorDraft::id)
                .distinct()
                .toList();
        if (2 * taken.size() > registered.size()) {
            throw new BadFile(taken.size() + " of the feed's ids, such as " + taken.getFirst()
                    + ", are those of sensors far away or of another kind; give --id-prefix to keep them apart,"
                    + " or --allow-replace to replace those sensors");
        }
    }

    private static boolean couldBe(Sensor sensor, SensorDraft station) {
        Shape near = new Shape(new Area.Circle(sensor.lat(), sensor.lon(), FURTHEST_MOVE_METERS));
        return sensor.kind().equals(station.kind()) && near.measure(station.lat(), station.lon()) >= 0;
    }
}
