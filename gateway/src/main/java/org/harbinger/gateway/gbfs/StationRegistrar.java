package org.harbinger.gateway.gbfs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Names;
import org.harbinger.api.Refusal;
import org.harbinger.api.SameGateway;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.StationCounts;
import org.harbinger.api.StationCounts.Count;
import org.harbinger.client.Operator;
import org.harbinger.gateway.JsonValues;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a feed's stations registered. It changes only the sensors of its own gateway, and only their name, place, capacity and station. Two
 * systems often both number their stations from 1, so an id that belongs to some other sensor gets no readings.
 */
public final class StationRegistrar {
    private static final Logger LOG = LoggerFactory.getLogger(StationRegistrar.class);

    /** Another gateway's sensor with a station's id is that station if it is this close, as after an import of the same feed. */
    private static final double SAME_PLACE_METERS = 50;

    private static final int BATCH_SENSORS = 5_000;

    /** The sensors of each station that either file still has, by its last usable description. */
    private final Map<String, List<SensorDraft>> described = new HashMap<>();

    /** The other gateways whose sensors have been taken for stations, in the order in which they were found. */
    private final Set<String> otherGateways = new LinkedHashSet<>();

    private final Operator operator;
    private final String gateway;
    private final String kind;
    private final StationCounts counts;

    /** {@code kind} is that of the sensors that count bikes. */
    public StationRegistrar(Operator operator, String gateway, String kind, StationCounts counts) {
        this.operator = operator;
        this.gateway = gateway;
        this.kind = kind;
        this.counts = counts;
    }

    /** Checks the kind of the bikes, and adds the other kinds and the gateway if they are new. */
    void prepare() {
        List<String> kinds = operator.kinds().join().stream().map(Kind::name).toList();
        Refusal.require(kinds.contains(kind), "--kind", kind + " is not known; add it with 'harbinger kinds put'");
        counts.extraKinds().stream()
                .filter(extra -> !kinds.contains(extra.name()))
                .forEach(extra -> operator.putKind(extra).join());
        if (operator.gateways().join().stream().noneMatch(known -> known.id().equals(gateway))) {
            operator.putGateways(List.of(Gateway.pushOnly(gateway))).join();
        }
    }

    /** Takes a copy of {@code station_information}. A station that it lacks or spoils keeps its last description while it has a status. */
    void describe(
            Map<String, Station> stations,
            Set<String> withStatus,
            String idPrefix,
            BiConsumer<String, String> problems) {
        described.keySet().removeIf(id -> !stations.containsKey(id) && !withStatus.contains(id));
        stations.forEach((id, station) -> {
            try {
                described.put(
                        id,
                        counts.sensorsOf(named(
                                draftOf(idPrefix + id, station),
                                station,
                                why -> problems.accept("Station " + id, why))));
            } catch (Refusal why) {
                problems.accept("Station " + id, "cannot be registered or changed: " + why.getMessage());
            }
        });
    }

    private boolean isOwn(Sensor sensor, String idPrefix) {
        return sensor.gateway().equals(gateway) && isLikeAStation(sensor, idPrefix);
    }

    private boolean isLikeAStation(Sensor sensor, String idPrefix) {
        return counts.chosen().stream()
                .anyMatch(count ->
                        sensor.kind().equals(count.kind(kind)) && sensor.id().startsWith(count.sensorOf(idPrefix)));
    }

    Set<String> otherGateways() {
        return otherGateways;
    }

    /** Those of these sensors that have the kind and the prefix of one of the counts. */
    Set<String> likeStations(Set<String> ids, String idPrefix) {
        return operator.sensors(List.copyOf(ids), false).join().stream()
                .map(SensorState::sensor)
                .filter(sensor -> isLikeAStation(sensor, idPrefix))
                .map(Sensor::id)
                .collect(Collectors.toSet());
    }

    boolean describesAll(Set<String> ids) {
        return described.keySet().containsAll(ids);
    }

    /**
     * Registers what is new or has changed, and gives the ids of the sensors that may be pushed to. The cluster decides that, so
     * this gateway's sensor needs no description.
     *
     * @throws CompletionException if the cluster does not answer
     */
    Set<String> register(Set<String> withStatus, String idPrefix, BiConsumer<String, String> problems) {
        List<String> ids = Stream.concat(described.keySet().stream(), withStatus.stream())
                .distinct()
                .toList();
        int batchStations = BATCH_SENSORS / counts.chosen().size();
        Set<String> usable = new HashSet<>();
        for (int from = 0; from < ids.size(); from += batchStations) {
            Map<String, @Nullable SensorDraft> drafts = new HashMap<>();
            Map<String, String> stationOf = new HashMap<>();
            for (String id : ids.subList(from, Math.min(ids.size(), from + batchStations))) {
                for (Count count : counts.chosen()) {
                    String sensor = count.sensorOf(idPrefix + id);
                    if (isId(sensor, idPrefix + id)) {
                        stationOf.put(sensor, id);
                        drafts.put(sensor, null);
                    }
                }
                described.getOrDefault(id, List.of()).forEach(draft -> drafts.put(draft.id(), draft));
            }
            usable.addAll(registerSensors(
                    drafts,
                    idPrefix,
                    (sensor, why) -> problems.accept(
                            "Station " + stationOf.get(sensor), "cannot be registered or changed: " + why)));
        }
        return usable;
    }

    /** The same, for these sensors. One that has no description has a null draft. */
    private Set<String> registerSensors(
            Map<String, @Nullable SensorDraft> drafts, String idPrefix, BiConsumer<String, String> refusals) {
        Set<String> usable = new HashSet<>();
        List<SensorDraft> changes = new ArrayList<>();
        for (SensorState state :
                operator.sensors(List.copyOf(drafts.keySet()), false).join()) {
            Sensor old = state.sensor();
            SensorDraft draft = drafts.remove(old.id());
            boolean isOwn = isOwn(old, idPrefix);
            if (draft != null && (!draft.couldBe(old) || (!isOwn && draft.metersFrom(old) > SAME_PLACE_METERS))) {
                refusals.accept(
                        draft.id(),
                        "its id is that of a %s %.0f m away; give this feed an --id-prefix, or remove that sensor if the station has moved"
                                .formatted(old.kind(), draft.metersFrom(old)));
            } else if (draft != null || isOwn) {
                usable.add(old.id());
                if (!old.gateway().equals(gateway) && !old.gateway().isEmpty()) {
                    otherGateways.add(old.gateway());
                }
                if (draft != null && isOwn && !draft.over(old).equals(old)) {
                    changes.add(draft);
                }
            }
        }
        List<SensorDraft> news = drafts.values().stream()
                .filter(Objects::nonNull)
                .map(this::neverContacted)
                .toList();
        List<SensorDraft> writes =
                Stream.concat(news.stream(), changes.stream()).toList();
        if (!writes.isEmpty()) {
            BulkReport report = put(writes);
            news.forEach(draft -> usable.add(draft.id()));
            for (BulkReport.RefusedLine line : report.refused()) {
                String id = writes.get(line.line() - 1).id();
                refusals.accept(id, line.detail());
                if (line.line() <= news.size()) {
                    usable.remove(id);
                }
            }
            LOG.info("Registered {} new stations, and changed {}", report.created(), report.updated());
        }
        return usable;
    }

    /** Another feed may have taken an id since it was looked up. A server of release 0.3.0 cannot rule that out. */
    private BulkReport put(List<SensorDraft> drafts) {
        try {
            return operator.putSensorsOfSameGateway(drafts).join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof Refusal why && SameGateway.PARAMETER.equals(why.parameter())) {
                return operator.putSensors(drafts, false).join();
            }
            throw failure;
        }
    }

    private SensorDraft draftOf(String id, Station station) {
        double lat = JsonValues.number(station.path("lat"));
        double lon = JsonValues.number(station.path("lon"));
        Refusal.require(lat != 0 || lon != 0, "it", "is at 0,0, which stands for an unknown place");
        // GBFS defines a valet station's capacity as unlimited.
        double capacity =
                station.path("is_valet_station").asBoolean(false) ? 0 : JsonValues.number(station.path("capacity"));
        return draft(id, lat, lon, null, capacity >= 0 ? Integer.valueOf((int) capacity) : null)
                .checked();
    }

    /** A name that no sensor may have is left out. */
    private SensorDraft named(SensorDraft draft, Station station, Consumer<String> problems) {
        try {
            return draft(
                            draft.id(),
                            draft.lat(),
                            draft.lon(),
                            JsonValues.id(station.path("name")).strip(),
                            draft.capacity())
                    .checked();
        } catch (Refusal why) {
            problems.accept("cannot be given its name: " + why.getMessage());
            return draft;
        }
    }

    private boolean isId(String sensor, String station) {
        try {
            Names.requireId("id", sensor);
            counts.requireApart(station);
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    private SensorDraft neverContacted(SensorDraft draft) {
        return new SensorDraft(
                draft.id(),
                draft.kind(),
                gateway,
                draft.lat(),
                draft.lon(),
                draft.name(),
                draft.capacity(),
                0,
                null,
                null,
                null,
                null,
                draft.attributeChanges(),
                true);
    }

    private SensorDraft draft(String id, double lat, double lon, @Nullable String name, @Nullable Integer capacity) {
        return new SensorDraft(id, kind, gateway, lat, lon, name, capacity, null, null, null, null, null, null, true);
    }
}
