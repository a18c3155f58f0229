package org.harbinger.index.search;

import com.google.common.cache.Cache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Extras;
import org.harbinger.api.LaterTime;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.directory.Whereabouts;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** One search by id, from its ids to its answer. See {@link IdSearches}. Confined to the query's loop. */
final class IdSearch {
    /** Longer than an election in the directory. */
    private static final long LOOK_UP_NANOS = 3_000_000_000L;

    /** A look-up may be waiting for a silent leader that has been replaced since. So after this long another is begun beside it. */
    private static final long LOOK_UP_AGAIN_NANOS = 700_000_000;

    /** Each look after the first asks only for the sensors that have not been found, which may have moved during the last. */
    private static final int MOST_LOOKS = 8;

    /** A row that has been found is kept for so long. After that its label may be out of date, and the next look asks for it again. */
    private static final long ROW_LIFE_NANOS = 1_000_000_000;

    /** A sensor's row among those of one look. */
    private record Found(Rows rows, int row, boolean isCurrent, long atNanos) {
        /** A moving sensor may have two rows: a current shard's wins, and then the one that is not frozen, which has its reading. */
        Found orBetter(Found other) {
            return other.merit() > merit() ? other : this;
        }

        private long merit() {
            return isCurrent ? rows.seq(row) : -1;
        }
    }

    /** The sensors that one shard is asked about in one part. */
    private record Batch(
            ShardRange shard,
            Range range,
            OwnBounds ownBounds,
            @Nullable LaterTime later) {}

    private record Placed(AskedSensor sensor, long cell) {}

    private final Coordinator coordinator;
    private final IdSearches.Directory directory;
    private final Cache<String, Home> remembered;
    private final Query query;
    private final Topology topology;
    private final QueryExecution execution;
    private final Map<String, Whereabouts> places = new HashMap<>();
    /** The ids whose places come from memory, and not from the directory during this search. */
    private final Set<String> unconfirmed = new HashSet<>();

    private final Map<String, Found> found = new HashMap<>();
    /** The ids that the last look did not find, though every shard that it asked was current. */
    private final Set<String> missed = new HashSet<>();

    private int looks;
    private long lookedNanos;

    IdSearch(
            Coordinator coordinator,
            IdSearches.Directory directory,
            Cache<String, Home> remembered,
            Query query,
            Topology topology,
            QueryExecution execution) {
        this.coordinator = coordinator;
        this.directory = directory;
        this.remembered = remembered;
        this.query = query;
        this.topology = topology;
        this.execution = execution;
    }

    void start() {
        long bytes = query.sensors().stream()
                .mapToLong(sensor -> 2L * (IdSearches.SENSOR_BYTES + sensor.id().length()))
                .sum();
        if (!execution.job().hold(bytes)) {
            throw Refusal.overloaded();
        }
        List<String> others = new ArrayList<>();
        for (AskedSensor sensor : query.sensors()) {
            Home home = remembered.getIfPresent(sensor.id());
            if (home != null && isOfKindAsked(home)) {
                places.put(sensor.id(), new Whereabouts(List.of(home), false, false));
                unconfirmed.add(sensor.id());
            } else {
                others.add(sensor.id());
            }
        }
        lookUp(others);
    }

    private boolean isOfKindAsked(Home home) {
        return query.kind().equals(Query.ANY_KIND) || query.kind().equals(home.getKind());
    }

    private void lookUp(List<String> ids) {
        if (ids.isEmpty()) {
            execution.settle(this::look, this::judge);
            return;
        }
        long mostNanos = Math.min(LOOK_UP_NANOS, execution.timeoutLeftNanos());
        CompletableFuture<List<Whereabouts>> first = new CompletableFuture<>();
        askDirectory(ids, mostNanos, first);
        execution.await(
                first,
                told -> execution.inNextTurn(
                        _ -> {
                            for (int i = 0; i < ids.size(); i++) {
                                note(ids.get(i), told.get(i));
                            }
                            lookUp(List.of());
                        },
                        told));
    }

    /** The first look-up to end completes {@code first}, on the query's loop. All end by the same deadline. */
    private void askDirectory(List<String> ids, long mostNanos, CompletableFuture<List<Whereabouts>> first) {
        var _ = directory
                .whereabouts(ids, mostNanos)
                .whenCompleteAsync(
                        (told, failure) -> {
                            if (failure == null) {
                                first.complete(told);
                            } else {
                                first.completeExceptionally(failure);
                            }
                        },
                        execution.loop());
        if (mostNanos > LOOK_UP_AGAIN_NANOS) {
            Cancellable again = execution.loop().schedule(LOOK_UP_AGAIN_NANOS, () -> {
                if (!execution.job().isClosed()) {
                    askDirectory(ids, mostNanos - LOOK_UP_AGAIN_NANOS, first);
                }
            });
            var _ = first.whenComplete((_, _) -> again.cancel());
        }
    }

    /**
     * A sensor that is being registered or removed is absent only if the directory says the same of it before and after a look that
     * missed it. Otherwise its registration may have been acknowledged, and it may have moved since.
     */
    private void note(String id, Whereabouts told) {
        List<Home> homes = told.homes().stream().filter(this::isOfKindAsked).toList();
        Whereabouts place = new Whereabouts(
                homes, told.mayBeAbsent() || homes.size() < told.homes().size(), told.inDoubt());
        boolean isAbsent = place.mayBeAbsent()
                && missed.contains(id)
                && place.equals(places.get(id))
                && homes.stream().allMatch(this::canAsk);
        places.put(id, isAbsent ? new Whereabouts(List.of(), true, place.inDoubt()) : place);
        unconfirmed.remove(id);
        if (told.homes().size() == 1 && !told.inDoubt()) {
            remembered.put(id, told.homes().getFirst());
        } else {
            remembered.invalidate(id);
        }
    }

    /** This server may not have heard of a new kind yet. Its sensors are then not found, and the answer says so. */
    private boolean canAsk(Home home) {
        return !topology.shardsOf(home.getKind()).isEmpty();
    }

    private Whereabouts placeOf(String id) {
        return Objects.requireNonNull(places.get(id));
    }

    private void look(Consumer<List<ShardPart>> then) {
        long nowNanos = execution.nowWithSuspendsNanos();
        found.values().removeIf(row -> !row.isCurrent() || nowNanos - row.atNanos() > ROW_LIFE_NANOS);
        execution.holdRows(found.values().stream()
                .map(Found::rows)
                .distinct()
                .mapToLong(Rows::heapBytes)
                .sum());
        lookedNanos = nowNanos;
        Map<Batch, List<Placed>> batches = new LinkedHashMap<>();
        for (AskedSensor sensor : query.sensors()) {
            for (Home home : placeOf(sensor.id()).homes()) {
                if (canAsk(home) && !found.containsKey(sensor.id())) {
                    Batch batch = new Batch(
                            topology.shardAt(home.getKind(), home.getCell()),
                            sensor.range(),
                            sensor.ownBounds(),
                            sensor.later());
                    batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(new Placed(sensor, home.getCell()));
                }
            }
        }
        query.sensors().stream()
                .flatMap(sensor -> placeOf(sensor.id()).homes().stream())
                .filter(this::canAsk)
                .map(Home::getKind)
                .distinct()
                .min(Comparator.comparingInt(topology::maxAgeSeconds))
                .ifPresent(execution::goByKind);
        Round round = new Round(execution, then);
        batches.forEach((batch, sensors) -> fetch(round, batch.shard(), sensors));
        round.done();
    }

    private void fetch(Round round, ShardRange shard, List<Placed> sensors) {
        long[] cells =
                sensors.stream().mapToLong(Placed::cell).sorted().distinct().toArray();
        execution.fetchNamed(
                round,
                query.about(sensors.getFirst().sensor(), shard.kind(), Cells.around(cells)),
                new ShardRange(shard.group(), shard.kind(), cells[0], cells[cells.length - 1] + 1, shard.members()),
                sensors.stream().map(placed -> placed.sensor().id()).distinct().toList(),
                Arrays.stream(cells).boxed().toList(),
                looks == 0 ? (float) sensors.size() / query.sensors().size() : 0);
    }

    private void judge(List<ShardPart> all) {
        Parts parts = new Parts(all);
        for (ShardPart part : all) {
            boolean isCurrent = part.standing() == ShardPart.Standing.CURRENT;
            for (int row = 0; row < part.rows().size(); row++) {
                found.merge(part.rows().id(row), new Found(part.rows(), row, isCurrent, lookedNanos), Found::orBetter);
            }
        }
        List<String> lost = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        boolean complete = parts.complete() && !new ClosedParts(topology).mayLackSensors();
        for (AskedSensor sensor : query.sensors()) {
            Whereabouts place = placeOf(sensor.id());
            complete &= !place.inDoubt();
            if (found.containsKey(sensor.id()) || place.inDoubt()) {
                continue;
            }
            (place.homes().isEmpty() ? unknown : lost).add(sensor.id());
        }
        missed.clear();
        missed.addAll(parts.complete() ? lost : List.of());
        // While a shard is missing, only a remembered place is worth asking about again.
        List<String> again = parts.complete()
                ? lost
                : lost.stream().filter(unconfirmed::contains).toList();
        if (!again.isEmpty() && ++looks < MOST_LOOKS && !execution.isOverdue()) {
            lookUp(again);
            return;
        }
        complete &= lost.isEmpty();
        if (!complete && !topology.generation().equals(coordinator.topology().generation())) {
            // The search went by the map of a history that this server has left since. Another try can be complete.
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has just learned of a later state of its cluster");
        }
        Rows listed = new Rows(found.size());
        query.sensors().stream()
                .map(sensor -> found.get(sensor.id()))
                .filter(Objects::nonNull)
                .forEach(one -> listed.add(one.rows(), one.row()));
        execution.finish(coordinator
                .answer(
                        listed.counts(),
                        PartMaker.expectedMatches(listed),
                        listed,
                        complete,
                        complete ? List.of() : Coordinator.allOf(Area.EVERYWHERE),
                        null)
                .withExtras(Extras.NONE.withUnknown(unknown)));
    }
}
