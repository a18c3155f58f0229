package org.harbinger.index.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.search.LateMatches;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;

/**
 * Answers a {@code top} query. The shard that holds the centre goes first, and the others are asked only within the
 * distance of its last match. That usually spares them, and keeps them from reading sensors that decide nothing.
 */
final class Ranking {
    private final Coordinator coordinator;
    private final Query query;
    private final Topology topology;
    private final QueryExecution execution;
    private final MoveWatch moves;
    /** How many looks may have missed a sensor that was changing shards. */
    private int doubted;

    // Of the last look.
    private long startedNanos;
    private Area deciding;

    Ranking(Coordinator coordinator, Query query, Topology topology, QueryExecution execution) {
        this.coordinator = coordinator;
        this.query = query;
        this.topology = topology;
        this.execution = execution;
        this.moves = new MoveWatch(execution);
        this.deciding = query.area();
    }

    void start() {
        execution.settle(this::look, this::finish);
    }

    private void finish(List<ShardPart> all) {
        Parts parts = new Parts(all);
        boolean inDoubt = moves.doubts(parts, deciding, moves.nanosSince(startedNanos));
        if (inDoubt && ++doubted < MoveWatch.MOST_LOOKS) {
            start();
            return;
        }
        Rows rows = best(all);
        execution.finish(coordinator.answer(
                rows.counts(),
                PartMaker.expectedMatches(rows),
                rows,
                parts.complete() && !inDoubt,
                inDoubt ? Coordinator.allOf(query.area()) : parts.missing(query.area()),
                null));
    }

    private void look(Consumer<List<ShardPart>> then) {
        startedNanos = execution.nowWithSuspendsNanos();
        float weight = doubted == 0 ? 1 : 0;
        Area.Point anchor = query.area().anchor();
        if (anchor == null || !query.area().hasDistances()) {
            execution.fetchAll(round(then), query, Coordinator.rangesOf(query, topology), query.limit(), weight);
            return;
        }
        ShardRange home = topology.shardAt(query.kind(), Cells.of(anchor.lat(), anchor.lon()));
        Round atHome = new Round(execution, first -> {
            Query nearer = narrowed(best(first));
            deciding = nearer.area();
            Round around = round(then);
            first.forEach(around::add);
            for (ShardRange range : Coordinator.rangesOf(nearer, topology)) {
                if (range.group() != home.group()) {
                    execution.fetch(around, nearer, range, query.limit(), PartRequest.NOW, null, weight);
                }
            }
            around.done();
        });
        execution.fetch(atHome, query, home, query.limit(), PartRequest.NOW, null, weight);
        atHome.done();
    }

    private Round round(Consumer<List<ShardPart>> then) {
        return new Round(execution, query.limit(), current -> best(current, Set.of()), then);
    }

    private Query narrowed(Rows found) {
        int last = query.limit() - 1;
        if (found.size() <= last || tier(found, last) > 0) {
            return query;
        }
        return query.withArea(query.area().within(found.distanceMeters(last)));
    }

    private Rows best(List<ShardPart> parts) {
        Parts found = new Parts(parts);
        return parts.size() == 1 ? found.rows() : best(found.rows(), found.staleCopies());
    }

    /** The first {@code limit} rows by rank, each id once. */
    private Rows best(Rows all, Set<String> staleCopies) {
        boolean byDistance = query.area().hasDistances();
        Comparator<Integer> rank = Comparator.<Integer>comparingDouble(
                        row -> byDistance ? all.distanceMeters(row) : -all.probability(row))
                .thenComparing(all::idUtf8, Arrays::compareUnsigned);
        List<Integer> ranked = IntStream.range(0, all.size())
                .filter(row -> staleCopies.isEmpty() || !staleCopies.contains(Parts.copyName(all, row)))
                .boxed()
                .sorted(rank)
                .toList();
        int kept = keepingItsPlace(all, ranked);
        Set<String> seen = new HashSet<>();
        Rows rows = new Rows(Math.min(all.size(), query.limit()));
        ranked.stream()
                .sorted(Comparator.comparingInt(row -> row == kept ? 0 : tier(all, row)))
                .filter(row -> seen.add(all.id(row)))
                .limit(query.limit())
                .forEachOrdered(row -> rows.add(all, row));
        return rows;
    }

    private int keepingItsPlace(Rows rows, List<Integer> ranked) {
        if (!ShardSearch.takesOnlyReadings(query)) {
            return LateMatches.NONE;
        }
        IntStream matches = ranked.stream().mapToInt(row -> row).filter(row -> tier(rows, row) < 2);
        return LateMatches.keepingItsPlace(query, matches, row -> tier(rows, row) == 1, rows::probability);
    }

    /** 0 for a match, 1 for a likely one whose reply is late, and 2 for a long shot. */
    private int tier(Rows rows, int row) {
        if (rows.label(row) != Label.VERIFIED_MATCH && !ShardSearch.isLikely(query, rows.probability(row))) {
            return 2;
        }
        return rows.label(row) == Label.UNCHECKED && LateMatches.isLate(query, rows.reason(row)) ? 1 : 0;
    }
}
