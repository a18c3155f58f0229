package org.harbinger.index.search;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.search.LateMatches;
import org.harbinger.core.search.SurestMatches;
import org.harbinger.core.search.TopOrder;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;

/**
 * Answers a {@code top} or {@code any} query. The shard that holds the centre goes first, and the others are asked only within the
 * distance of its last match. That usually spares them, and keeps them from reading sensors that decide nothing.
 *
 * <p>Each part, and each merge of parts, is the first {@link LateMatches#contenders} of its range in the {@link TopOrder}.
 */
final class Ranking {

    private final Coordinator coordinator;
    private final Query query;
    private final Topology topology;
    private final QueryExecution execution;
    private final MoveWatch moves;
    private final int contenders;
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
        this.contenders = LateMatches.contenders(query);
        this.deciding = query.area();
    }

    void start() {
        execution.settle(this::look, this::finish);
    }

    private void finish(List<ShardPart> all) {
        Parts parts = new Parts(all);
        boolean inDoubt = moves.doubts(parts, deciding, moves.nanosSince(startedNanos));
        if (inDoubt && moves.mayLookAgain(++doubted)) {
            start();
            return;
        }
        if (parts.complete()) {
            answer(parts, Set.of(), inDoubt);
        } else {
            findStaleCopies(parts, staleCopies -> answer(parts, staleCopies, inDoubt));
        }
    }

    /**
     * A replica that is not current may hold a sensor that has moved to another shard. That shard lists only its best, and may not
     * even have been asked. So each is asked for those sensors by their ids.
     */
    private void findStaleCopies(Parts parts, Consumer<Set<String>> then) {
        List<ShardPart> behind = parts.all().stream()
                .filter(part -> part.standing() != ShardPart.Standing.CURRENT)
                .toList();
        Rows doubtful = new Parts(behind).rows();
        if (doubtful.size() == 0) {
            then.accept(Set.of());
            return;
        }
        List<String> ids =
                IntStream.range(0, doubtful.size()).mapToObj(doubtful::id).toList();
        Round round = new Round(
                execution,
                found -> then.accept(new Parts(Stream.of(
                                        parts.all(),
                                        new Parts(found).currentOnly().all())
                                .flatMap(List::stream)
                                .toList())
                        .staleCopies()));
        Query byId = Query.of(query.kind(), query.area(), query.range(), Mode.RELIABLE)
                .withOwnBounds(query.ownBounds());
        for (ShardRange range : QueryShards.rangesOf(query, topology)) {
            if (behind.stream()
                    .noneMatch(part -> part.fromCell() <= range.fromCell() && range.toCell() <= part.toCell())) {
                execution.fetchOnly(round, byId, range, PartRequest.NOW, ids);
            }
        }
        round.done();
    }

    private void answer(Parts parts, Set<String> staleCopies, boolean inDoubt) {
        boolean isRanked = parts.all().size() == 1 && staleCopies.isEmpty();
        Rows first = isRanked ? parts.rows() : best(parts.rows(), staleCopies);
        Rows rows = query.mode() == Mode.ANY ? SurestMatches.answer(query, first) : LateMatches.answer(query, first);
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
            execution.fetchAll(round(then), query, QueryShards.rangesOf(query, topology), contenders, weight);
            return;
        }
        ShardRange home = topology.shardAt(query.kind(), Cells.ofAnchor(anchor));
        Round atHome = new Round(execution, first -> {
            Query nearer = narrowed(best(first));
            deciding = nearer.area();
            Round around = round(then);
            first.forEach(around::add);
            for (ShardRange range : QueryShards.rangesOf(nearer, topology)) {
                if (range.group() != home.group()) {
                    execution.fetch(around, nearer, range, contenders, PartRequest.NOW, null, weight);
                }
            }
            around.done();
        });
        execution.fetch(atHome, query, home, contenders, PartRequest.NOW, null, weight);
        atHome.done();
    }

    private Round round(Consumer<List<ShardPart>> then) {
        return new Round(execution, contenders, current -> best(current, Set.of()), then);
    }

    /** No row of the answer lies beyond the last contender, beyond {@code limit} verified matches, or beyond the reach of {@code any}. */
    private Query narrowed(Rows found) {
        TopOrder order = new TopOrder(query, found);
        int verified = 0;
        for (int row = 0; row < found.size() && order.isMatch(row); row++) {
            verified += found.label(row) == Label.VERIFIED_MATCH ? 1 : 0;
            if (query.mode() == Mode.ANY && row == query.limit() - 1) {
                return query.withArea(query.area().within(found.distanceMeters(row) + query.slackMeters()));
            }
            if (row == contenders - 1 || verified == query.limit()) {
                return query.withArea(query.area().within(found.distanceMeters(row)));
            }
        }
        return query;
    }

    private Rows best(List<ShardPart> parts) {
        Parts found = new Parts(parts);
        return parts.size() == 1 ? found.rows() : best(found.rows(), found.staleCopies());
    }

    /** The first rows by rank, each id once. */
    private Rows best(Rows all, Set<String> staleCopies) {
        Set<String> seen = new HashSet<>();
        return all.select(new TopOrder(query, all)
                .ranked()
                .filter(row -> staleCopies.isEmpty() || !staleCopies.contains(Parts.copyName(all, row)))
                .filter(row -> seen.add(all.id(row)))
                .limit(contenders)
                .toArray());
    }
}
