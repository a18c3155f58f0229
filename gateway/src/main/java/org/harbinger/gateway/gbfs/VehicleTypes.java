package org.harbinger.gateway.gbfs;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Unusable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Which of a feed's types of vehicle are e-bikes, by its last usable {@code vehicle_types}. For one thread. */
final class VehicleTypes {
    static final String FILE = "vehicle_types";
    static final int MOST_TYPES = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(VehicleTypes.class);

    /** The file is fetched no more often while it fails, or lacks a type that stations have. */
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(30);

    interface Source {
        FeedFile fetch() throws FeedException, InterruptedException;
    }

    private Map<String, Boolean> isEbike = Map.of();
    private boolean hasFetched;
    private long allowedNanos;
    private long dueNanos;

    static String idOf(JsonNode entry) {
        return JsonValues.id(entry.path("vehicle_type_id"));
    }

    boolean isEbike(String type) throws Unusable {
        Boolean known = isEbike.get(type);
        if (known == null) {
            throw new Unusable("has vehicles of a type that " + FILE + " does not describe");
        }
        return known;
    }

    /** Fetches the file if these stations need it, and it is old or lacks one of their types. A failure holds up no other count. */
    void refresh(Collection<Station> stations, Source source, long nowNanos) throws InterruptedException {
        List<String> used = stations.stream()
                .flatMap(station -> station.path(Counter.BY_TYPE).valueStream())
                .filter(entry -> JsonValues.number(entry.path("count")) > 0)
                .map(VehicleTypes::idOf)
                .distinct()
                .toList();
        boolean isDue = !isEbike.keySet().containsAll(used) || nowNanos - dueNanos >= 0;
        if (used.isEmpty() || !isDue || (hasFetched && nowNanos - allowedNanos < 0)) {
            return;
        }
        hasFetched = true;
        allowedNanos = nowNanos + LEAST_PAUSE.toNanos();
        try {
            FeedFile file = source.fetch();
            isEbike = classify(file.vehicleTypes());
            dueNanos = nowNanos + file.ttl().toNanos();
        } catch (FeedException failure) {
            allowedNanos = nowNanos
                    + Collections.max(List.of(LEAST_PAUSE, failure.retryAfter()))
                            .toNanos();
            LOG.warn("Cannot bring the types of vehicle up to date: {}", failure.getMessage());
        }
    }

    /** Leaves out a type that lacks either member, or has two entries that disagree. */
    private static Map<String, Boolean> classify(JsonNode entries) {
        Map<String, Boolean> types = new HashMap<>();
        Set<String> ambiguous = new HashSet<>();
        for (JsonNode entry : entries) {
            String form = JsonValues.id(entry.path("form_factor"));
            String propulsion = JsonValues.id(entry.path("propulsion_type"));
            boolean electric = (form.equals("bicycle") || form.equals("cargo_bicycle"))
                    && (propulsion.equals("electric_assist") || propulsion.equals("electric"));
            if (form.isEmpty()
                    || propulsion.isEmpty()
                    || types.computeIfAbsent(idOf(entry), _ -> electric) != electric) {
                ambiguous.add(idOf(entry));
            }
        }
        types.keySet().removeAll(ambiguous);
        return types;
    }
}
