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
import org.jspecify.annotations.Nullable;

/** One search by id, from its ids to its answer. See {@link IdSearches}. Confined to the query's loop. */
final class IdSearch {
    /** Longer than an election in the directory. */
    private static final long LOOK_UP_NANOS = 3_000_000_000L;

    /** Each look after the first follows the sensors that moved during the last. */
    private static final int MOST_LOOKS = 8;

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

    private int looks;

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
        execution.await(
                directory.whereabouts(ids, mostNanos).whenCompleteAsync((_, _) -> {}, execution.loop()),
                found -> execution.inNextTurn(
                        _ -> {
                            for (int i = 0; i < ids.size(); i++) {
                                note(ids.get(i), found.get(i));
                            }
                            lookUp(List.of());
                        },
                        found));
    }

    private void note(String id, Whereabouts found) {
        List<Home> homes = found.homes().stream().filter(this::isOfKindAsked).toList();
        places.put(
                id,
                new Whereabouts(
                        homes,
                        found.mayBeAbsent() || homes.size() < found.homes().size(),
                        found.inDoubt()));
        unconfirmed.remove(id);
        if (found.homes().size() == 1 && !found.inDoubt()) {
            remembered.put(id, found.homes().getFirst());
        } else {
            remembered.invalidate(id);
        }
    }

    private Whereabouts placeOf(String id) {
        return Objects.requireNonNull(places.get(id));
    }

    private void look(Consumer<List<ShardPart>> then) {
        Map<Batch, List<Placed>> batches = new LinkedHashMap<>();
        for (AskedSensor sensor : query.sensors()) {
            for (Home home : placeOf(sensor.id()).homes()) {
                // This server may not have heard of a new kind yet. Its sensors are then not found, and the answer says
                // so.
                if (!topology.shardsOf(home.getKind()).isEmpty()) {
                    Batch batch = new Batch(
                            topology.shardAt(home.getKind(), home.getCell()),
                            sensor.range(),
                            sensor.ownBounds(),
                            sensor.later());
                    batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(new Placed(sensor, home.getCell()));
                }
            }
        }
        batches.keySet().stream()
                .map(batch -> batch.shard().kind())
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
        Rows rows = parts.rows();
        Map<String, Integer> found = bestCopies(all, rows);
        List<String> lost = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        boolean complete = parts.complete() && !new ClosedParts(topology).mayLackSensors();
        for (AskedSensor sensor : query.sensors()) {
            Whereabouts place = placeOf(sensor.id());
            complete &= !place.inDoubt();
            if (found.containsKey(sensor.id()) || place.inDoubt()) {
                continue;
            }
            if (place.homes().isEmpty() || (place.mayBeAbsent() && parts.complete())) {
                unknown.add(sensor.id());
            } else {
                lost.add(sensor.id());
            }
        }
        // While a shard is missing, only a remembered place is worth asking about again.
        List<String> again = parts.complete()
                ? lost
                : lost.stream().filter(unconfirmed::contains).toList();
        if (!again.isEmpty() && ++looks < MOST_LOOKS && !execution.isOverdue()) {
            lookUp(again);
            return;
        }
        complete &= lost.isEmpty();
        Rows listed = rows.select(query.sensors().stream()
                .map(sensor -> found.get(sensor.id()))
                .filter(Objects::nonNull)
                .mapToInt(Integer::intValue)
                .toArray());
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

    /** The row of each id. A moving sensor may have two: a current shard's wins, and then the one that is not frozen, which has its reading. */
    private static Map<String, Integer> bestCopies(List<ShardPart> parts, Rows rows) {
        long[] merit = new long[rows.size()];
        Map<String, Integer> best = new HashMap<>();
        int row = 0;
        for (ShardPart part : parts) {
            for (int end = row + part.rows().size(); row < end; row++) {
                merit[row] = part.standing() == ShardPart.Standing.CURRENT ? rows.seq(row) : -1;
                best.merge(rows.id(row), row, (one, other) -> merit[other] > merit[one] ? other : one);
            }
        }
        return best;
    }
}
