package org.harbinger.index.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.search.LateMatches;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@code top} query. The shard that holds the centre goes first, and the others are asked only within the
 * distance of its last match. That usually spares them, and keeps them from reading sensors that decide nothing.
 *
 * <p>A shard may fill its part with {@link LateMatches}. If those give way to another shard's rows from further on, the first may have
 * better ones that it did not send. The shards are then asked once more, for more rows and no reads.
 */
final class Ranking {
    /** How many rows beyond the limit each shard sends in a deep look. */
    private static final int DEEP_ROWS = 200;

    /** A row's place in the order of the answer, whatever its tier. */
    private record Rank(double key, byte[] id) {
        boolean isBefore(Rank other) {
            int order = Double.compare(key, other.key);
            return (order != 0 ? order : Arrays.compareUnsigned(id, other.id)) < 0;
        }
    }

    private final Coordinator coordinator;
    private final Query query;
    private final Topology topology;
    private final QueryExecution execution;
    private final MoveWatch moves;
    /** How many looks may have missed a sensor that was changing shards. */
    private int doubted;

    private boolean deep;

    // Of the last look.
    private long startedNanos;
    private Area deciding;
    /** After this rank, a shard may have left out a match in favour of a late one. */
    private @Nullable Rank seenThrough;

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
        if (!deep && mayHaveSkipped(rows)) {
            deep = true;
            execution.endWait();
            start();
            return;
        }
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
        seenThrough = null;
        float weight = doubted == 0 && !deep ? 1 : 0;
        Query asked = deep ? query.withLimit(rowsAsked()) : query;
        Area.Point anchor = query.area().anchor();
        if (anchor == null || !query.area().hasDistances()) {
            execution.fetchAll(round(then), asked, Coordinator.rangesOf(query, topology), asked.limit(), weight);
            return;
        }
        ShardRange home = topology.shardAt(query.kind(), Cells.of(anchor.lat(), anchor.lon()));
        Round atHome = new Round(execution, first -> {
            Query nearer = narrowed(asked, best(first));
            deciding = nearer.area();
            Round around = round(then);
            first.forEach(around::add);
            for (ShardRange range : Coordinator.rangesOf(nearer, topology)) {
                if (range.group() != home.group()) {
                    execution.fetch(around, nearer, range, asked.limit(), PartRequest.NOW, null, weight);
                }
            }
            around.done();
        });
        execution.fetch(atHome.observedBy(this::noteEnd), asked, home, asked.limit(), PartRequest.NOW, null, weight);
        atHome.done();
    }

    private Round round(Consumer<List<ShardPart>> then) {
        return ShardSearch.takesOnlyReadings(query)
                ? new Round(execution, 2 * query.limit(), this::contenders, then).observedBy(this::noteEnd)
                : new Round(execution, query.limit(), current -> best(current, Set.of()), then);
    }

    private void noteEnd(ShardPart part) {
        Rows rows = part.rows();
        if (!ShardSearch.takesOnlyReadings(query) || part.standing() != ShardPart.Standing.CURRENT) {
            return;
        }
        // With room to spare, or with a long shot, a part has all of its shard's matches.
        if (rows.size() < rowsAsked() || tier(rows, rows.size() - 1) == 2) {
            return;
        }
        Rank last = IntStream.range(0, rows.size())
                .mapToObj(row -> rank(rows, row))
                .reduce((a, b) -> a.isBefore(b) ? b : a)
                .orElseThrow();
        if (seenThrough == null || last.isBefore(seenThrough)) {
            seenThrough = last;
        }
    }

    private int rowsAsked() {
        return deep ? Math.min(query.limit() + DEEP_ROWS, Query.MAX_LIMIT) : query.limit();
    }

    private boolean mayHaveSkipped(Rows best) {
        return seenThrough != null
                && IntStream.range(0, best.size()).anyMatch(row -> tier(best, row) == 0 && !isSeen(best, row));
    }

    private boolean isSeen(Rows rows, int row) {
        return seenThrough == null || !seenThrough.isBefore(rank(rows, row));
    }

    private Rank rank(Rows rows, int row) {
        return new Rank(key(rows, row), rows.idUtf8(row));
    }

    private double key(Rows rows, int row) {
        return query.area().hasDistances() ? rows.distanceMeters(row) : -rows.probability(row);
    }

    private Query narrowed(Query asked, Rows found) {
        int last = query.limit() - 1;
        if (found.size() <= last || tier(found, last) > 0) {
            return asked;
        }
        // A late match may yet give way. A deep part then has rows from further on, which the other shards must be able
        // to beat.
        if (deep && IntStream.range(0, last).anyMatch(row -> tier(found, row) > 0)) {
            return asked;
        }
        return asked.withArea(query.area().within(found.distanceMeters(last)));
    }

    private Rows best(List<ShardPart> parts) {
        Parts found = new Parts(parts);
        return parts.size() == 1 && !deep ? found.rows() : best(found.rows(), found.staleCopies());
    }

    /** The first {@code limit} rows by rank, each id once. */
    private Rows best(Rows all, Set<String> staleCopies) {
        List<Integer> ranked = ranked(all, staleCopies);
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

    /**
     * The first {@code limit} matches that are not late, and as many other rows. Whether a late match keeps its place is known only once
     * all parts are in, so until then neither sort may push out the other.
     */
    private Rows contenders(Rows all) {
        Set<String> seen = new HashSet<>();
        List<Integer> byTier = ranked(all, Set.of()).stream()
                .sorted(Comparator.comparingInt(row -> tier(all, row)))
                .filter(row -> seen.add(all.id(row)))
                .toList();
        Stream<Integer> matches = byTier.stream().filter(row -> tier(all, row) == 0);
        Stream<Integer> others = byTier.stream().filter(row -> tier(all, row) > 0);
        Rows rows = new Rows(Math.min(all.size(), 2 * query.limit()));
        Stream.concat(matches.limit(query.limit()), others.limit(query.limit()))
                .forEachOrdered(row -> rows.add(all, row));
        return rows;
    }

    private List<Integer> ranked(Rows all, Set<String> staleCopies) {
        Comparator<Integer> rank = Comparator.<Integer>comparingDouble(row -> key(all, row))
                .thenComparing(all::idUtf8, Arrays::compareUnsigned);
        return IntStream.range(0, all.size())
                .filter(row -> staleCopies.isEmpty() || !staleCopies.contains(Parts.copyName(all, row)))
                .filter(row -> !deep || isSeen(all, row))
                .boxed()
                .sorted(rank)
                .toList();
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
