package org.harbinger.gateway.gbfs;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Unusable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Which of a feed's types of vehicle are bikes and e-bikes, by its last usable {@code vehicle_types}. For one thread. */
final class VehicleTypes {
    static final String FILE = "vehicle_types";
    static final int MOST_TYPES = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(VehicleTypes.class);

    /** The file is fetched no more often while it fails, or lacks a type that stations have. */
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(30);

    interface Source {
        FeedFile fetch() throws FeedException, InterruptedException;
    }

    private enum Sort {
        /** Its propulsion is not understood. */
        SOME_BIKE,
        PLAIN_BIKE,
        EBIKE,
        NO_BIKE,
        UNKNOWN
    }

    private final Duration patience;
    private Map<String, Sort> sorts = Map.of();

    /** Whether the feed has never described its types, and its stations have vehicles of only one. */
    private boolean hasOneNamelessType;

    private @Nullable Future<FeedFile> fetching;
    private boolean isListed;
    private boolean hasFetched;
    private long allowedNanos;
    private long dueNanos;

    /** The counts wait this long for a fetch, which then goes on beside them. */
    VehicleTypes(Duration patience) {
        this.patience = patience;
    }

    static String idOf(JsonNode entry) {
        return JsonValues.id(entry.path("vehicle_type_id"));
    }

    /** If so, a station's total is its number of bikes. A feed with one type that it does not describe is like one from before there were types. */
    boolean hasOnlyBikes() {
        return hasOneNamelessType
                || (!sorts.isEmpty() && !sorts.containsValue(Sort.NO_BIKE) && !sorts.containsValue(Sort.UNKNOWN));
    }

    boolean isDescribed() {
        return !sorts.isEmpty();
    }

    boolean isBike(String type) throws Unusable {
        return hasOneNamelessType || sortOf(type) != Sort.NO_BIKE;
    }

    boolean isEbike(String type) throws Unusable {
        Sort sort = sortOf(type);
        if (sort == Sort.SOME_BIKE) {
            throw undescribed();
        }
        return sort == Sort.EBIKE;
    }

    private Sort sortOf(String type) throws Unusable {
        Sort sort = sorts.getOrDefault(type, Sort.UNKNOWN);
        if (sort == Sort.UNKNOWN) {
            throw undescribed();
        }
        return sort;
    }

    private static Unusable undescribed() {
        return new Unusable("has vehicles of a type that " + FILE + " does not describe in the standard's words");
    }

    /** The feed lists the file, so it has types even if no station names one. */
    void expect() {
        isListed = true;
    }

    /** Fetches the file if these stations need it, and it is old or lacks one of their types. A failure holds up no other count. */
    void refresh(Collection<Station> stations, Source source, long nowNanos) throws InterruptedException {
        List<String> used = stations.stream()
                .flatMap(station -> station.path(Counter.BY_TYPE).valueStream())
                .filter(entry -> JsonValues.number(entry.path("count")) > 0)
                .map(VehicleTypes::idOf)
                .distinct()
                .toList();
        boolean isDue = !hasFetched || !used.stream().allMatch(this::isWhollyDescribed) || nowNanos - dueNanos >= 0;
        if (fetching != null) {
            takeFetched(fetching, Duration.ZERO, nowNanos);
        } else if ((isListed || !used.isEmpty()) && isDue && (!hasFetched || nowNanos - allowedNanos >= 0)) {
            hasFetched = true;
            FutureTask<FeedFile> fetch = new FutureTask<>(source::fetch);
            Thread.startVirtualThread(fetch);
            takeFetched(fetch, patience, nowNanos);
        }
        hasOneNamelessType = sorts.isEmpty() && used.size() == 1;
    }

    private boolean isWhollyDescribed(String type) {
        Sort sort = sorts.getOrDefault(type, Sort.UNKNOWN);
        return sort != Sort.UNKNOWN && sort != Sort.SOME_BIKE;
    }

    private void takeFetched(Future<FeedFile> fetch, Duration wait, long nowNanos) throws InterruptedException {
        fetching = null;
        allowedNanos = nowNanos + LEAST_PAUSE.toNanos();
        try {
            FeedFile file = fetch.get(wait.toNanos(), TimeUnit.NANOSECONDS);
            sorts = classify(file.vehicleTypes());
            dueNanos = nowNanos + file.ttl().toNanos();
        } catch (TimeoutException _) {
            fetching = fetch;
        } catch (FeedException failure) {
            noteFailure(failure, nowNanos);
        } catch (ExecutionException failure) {
            if (!(failure.getCause() instanceof FeedException why)) {
                throw new IllegalStateException(failure);
            }
            noteFailure(why, nowNanos);
        }
    }

    private void noteFailure(FeedException failure, long nowNanos) {
        allowedNanos = nowNanos
                + Collections.max(List.of(LEAST_PAUSE, failure.retryAfter())).toNanos();
        LOG.warn("Cannot bring the types of vehicle up to date: {}", failure.getMessage());
    }

    private static Map<String, Sort> classify(JsonNode entries) {
        Map<String, Sort> types = new HashMap<>();
        entries.forEach(entry -> types.merge(idOf(entry), sortIn(entry), VehicleTypes::agreed));
        return types;
    }

    /** The words are those of the standard, up to version 3.0. */
    private static Sort sortIn(JsonNode entry) {
        return switch (JsonValues.id(entry.path("form_factor"))) {
            case "bicycle", "cargo_bicycle" ->
                switch (JsonValues.id(entry.path("propulsion_type"))) {
                    case "electric_assist", "electric" -> Sort.EBIKE;
                    case "human", "combustion", "combustion_diesel" -> Sort.PLAIN_BIKE;
                    default -> Sort.SOME_BIKE;
                };
            case "car", "moped", "scooter", "scooter_standing", "scooter_seated", "other" -> Sort.NO_BIKE;
            default -> Sort.UNKNOWN;
        };
    }

    /** What two entries for one type agree on. */
    private static Sort agreed(Sort one, Sort other) {
        boolean areBikes = one.compareTo(Sort.EBIKE) <= 0 && other.compareTo(Sort.EBIKE) <= 0;
        return one == other ? one : areBikes ? Sort.SOME_BIKE : Sort.UNKNOWN;
    }
}
