package org.harbinger.gateway.gbfs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.client.Operator;
import org.harbinger.gateway.JsonValues;
import org.harbinger.wire.BulkReport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a feed's stations registered. It changes only the sensors of its own gateway, and only their name, place and capacity. Two
 * systems often both number their stations from 1, so an id that belongs to some other sensor gets no readings.
 */
public final class StationRegistrar {
    private static final Logger LOG = LoggerFactory.getLogger(StationRegistrar.class);

    /** Another gateway's sensor with a station's id is that station if it is this close, as after an import of the same feed. */
    private static final double SAME_PLACE_METERS = 50;

    private static final int BATCH_STATIONS = 5_000;

    private final Operator operator;
    private final String gateway;
    private final String kind;

    public StationRegistrar(Operator operator, String gateway, String kind) {
        this.operator = operator;
        this.gateway = gateway;
        this.kind = kind;
    }

    /** Checks the kind, and adds the gateway if it is new. */
    void prepare() {
        Refusal.require(
                operator.kinds().join().stream().anyMatch(known -> known.name().equals(kind)),
                "--kind",
                kind + " is not known; add it with 'harbinger kinds put'");
        if (operator.gateways().join().stream().noneMatch(known -> known.id().equals(gateway))) {
            operator.putGateways(List.of(Gateway.pushOnly(gateway))).join();
        }
    }

    /**
     * Registers what is new or has changed, and gives the ids of the stations whose sensors may be pushed to.
     *
     * @throws CompletionException if the cluster does not answer
     */
    Set<String> register(Map<String, JsonNode> stations, String idPrefix, BiConsumer<String, String> problems) {
        List<SensorDraft> drafts = new ArrayList<>();
        stations.forEach((id, station) -> {
            try {
                drafts.add(draftOf(idPrefix + id, station));
            } catch (Refusal why) {
                problems.accept("Station " + id, "cannot be registered: " + why.getMessage());
            }
        });
        Set<String> usable = new HashSet<>();
        drafts.forEach(draft -> usable.add(draft.id().substring(idPrefix.length())));
        for (int from = 0; from < drafts.size(); from += BATCH_STATIONS) {
            register(drafts.subList(from, Math.min(drafts.size(), from + BATCH_STATIONS)), (sensor, why) -> {
                String id = sensor.substring(idPrefix.length());
                usable.remove(id);
                problems.accept("Station " + id, "cannot be registered: " + why);
            });
        }
        return usable;
    }

    private void register(List<SensorDraft> drafts, BiConsumer<String, String> refusals) {
        Map<String, Sensor> registered = new HashMap<>();
        operator.sensors(drafts.stream().map(SensorDraft::id).toList(), false)
                .join()
                .forEach(state -> registered.put(state.sensor().id(), state.sensor()));
        List<SensorDraft> writes = new ArrayList<>();
        for (SensorDraft draft : drafts) {
            Sensor old = registered.get(draft.id());
            if (old == null) {
                writes.add(neverContacted(draft));
            } else if (!draft.couldBe(old)
                    || (!old.gateway().equals(gateway) && draft.metersFrom(old) > SAME_PLACE_METERS)) {
                refusals.accept(
                        draft.id(),
                        "its id is that of a %s %.0f m away; give this feed an --id-prefix, or remove that sensor if the station has moved"
                                .formatted(old.kind(), draft.metersFrom(old)));
            } else if (old.gateway().equals(gateway) && !draft.over(old).equals(old)) {
                writes.add(draft);
            }
        }
        if (!writes.isEmpty()) {
            BulkReport report = operator.putSensors(writes, false).join();
            report.refused()
                    .forEach(line -> refusals.accept(writes.get(line.line() - 1).id(), line.detail()));
            LOG.info("Registered {} new stations, and changed {}", report.created(), report.updated());
        }
    }

    private SensorDraft draftOf(String id, JsonNode station) {
        double lat = JsonValues.number(station.path("lat"));
        double lon = JsonValues.number(station.path("lon"));
        Refusal.require(lat != 0 || lon != 0, "it", "is at 0,0, which stands for an unknown place");
        // Version 3 has a name for each language.
        JsonNode name = station.path("name").isArray() ? station.at("/name/0/text") : station.path("name");
        double capacity = JsonValues.number(station.path("capacity"));
        return draft(
                        id,
                        lat,
                        lon,
                        JsonValues.id(name).strip(),
                        capacity >= 0 ? Integer.valueOf((int) capacity) : null,
                        null)
                .checked();
    }

    private SensorDraft neverContacted(SensorDraft draft) {
        return draft(draft.id(), draft.lat(), draft.lon(), draft.name(), draft.capacity(), 0);
    }

    private SensorDraft draft(
            String id,
            double lat,
            double lon,
            @Nullable String name,
            @Nullable Integer capacity,
            @Nullable Integer readsPerHour) {
        return new SensorDraft(
                id, kind, gateway, lat, lon, name, capacity, readsPerHour, null, null, null, null, null, true);
    }
}
