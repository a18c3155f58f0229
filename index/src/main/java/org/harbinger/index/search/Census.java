package org.harbinger.index.search;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.map.ShardRange;
import org.harbinger.index.map.Topology;
import org.harbinger.index.shard.Movers;

/**
 * A query's first look at all its shards, put right for sensors that were changing shards: none is missed, and one that
 * two parts hold is counted once.
 *
 * @param repeats the ids that are in more than one part
 * @param inDoubt whether a sensor that was moving, anywhere in the area, may have been missed or counted twice
 */
record Census(Parts parts, Counts counts, double expectedMatches, Set<String> repeats, boolean inDoubt) {
    private static final int MOST_ROUNDS = 5;

    /** Takes a census whose parts have up to {@code rowLimit} rows each. */
    static CompletableFuture<Census> take(
            Gathering gathering, Query query, Topology map, List<ShardRange> ranges, int rowLimit) {
        return new Taker(gathering, query, map, ranges, rowLimit, new HashSet<>()).round(1);
    }

    private record Taker(
            Gathering gathering,
            Query query,
            Topology map,
            List<ShardRange> ranges,
            int rowLimit,
            Set<String> movesSeen) {
        CompletableFuture<Census> round(int round) {
            boolean shared = round == 1 && Coordinator.isSharedCount(query);
            long startedNanos = gathering.nowNanos() - (shared ? LocalParts.TOTALS_LIFE_NANOS : 0);
            return gathering
                    .settle(() -> gathering.fetchAll(query, ranges, rowLimit, round == 1 ? 1 : 0))
                    .thenCompose(all -> {
                        Parts parts = new Parts(all);
                        // With slack for clocks that run at different rates.
                        long roundNanos = (gathering.nowNanos() - startedNanos) * 101 / 100;
                        boolean tooSlow = all.size() > 1 && roundNanos > Movers.LIFE_NANOS;
                        boolean inDoubt = movesSeen.addAll(parts.movesInDoubt(query.area(), roundNanos)) || tooSlow;
                        if (inDoubt && round < MOST_ROUNDS) {
                            return round(round + 1);
                        }
                        return withoutRepeats(parts, inDoubt, parts.movers(roundNanos));
                    });
        }

        private CompletableFuture<Census> withoutRepeats(Parts parts, boolean inDoubt, Set<String> suspects) {
            Census raw = new Census(parts, parts.counts(), parts.expectedMatches(), Set.of(), inDoubt);
            if (parts.all().size() == 1 || (suspects.isEmpty() && parts.complete())) {
                return CompletableFuture.completedFuture(raw);
            }
            if (rowLimit > 0 && parts.rowsLeft() == 0) {
                return CompletableFuture.completedFuture(raw.lessRepeatsAmong(parts));
            }
            if (parts.complete()) {
                return rowsOf(List.copyOf(suspects), parts.all())
                        .thenApply(Parts::new)
                        // Without every shard's word, any suspect may turn up twice on later pages.
                        .thenApply(found -> found.complete()
                                ? raw.lessRepeatsAmong(found)
                                : new Census(parts, raw.counts, raw.expectedMatches, suspects, true));
            }
            return query.mode() == Mode.COUNT
                    ? CompletableFuture.completedFuture(raw)
                    : forPagesInDoubt(parts, inDoubt, suspects);
        }

        /**
         * A replica that is not current may hold a sensor that left long ago, without knowing, and only a look at every
         * row shows which. If there are too many for that, its range is named as missing.
         */
        private CompletableFuture<Census> forPagesInDoubt(Parts parts, boolean inDoubt, Set<String> suspects) {
            if (rowLimit < Query.MAX_LIMIT && parts.counts().inScope() <= Query.MAX_LIMIT) {
                return new Taker(gathering, query, map, ranges, Query.MAX_LIMIT, movesSeen).round(2);
            }
            Parts current = parts.currentOnly();
            return CompletableFuture.completedFuture(
                    new Census(current, current.counts(), current.expectedMatches(), suspects, inDoubt));
        }

        /** Asks each shard which of some sensors it had at the change that its part showed. */
        private CompletableFuture<List<Part>> rowsOf(List<String> ids, List<Part> parts) {
            return Futures.gather(
                    parts,
                    part -> Futures.gather(
                            Coordinator.rangesOf(query.kind(), part.fromCell(), part.toCell(), map),
                            range -> gathering.fetchOnly(query, range, part.change(), ids)));
        }
    }

    boolean complete() {
        return !inDoubt && parts.complete();
    }

    List<Area.Box> missing(Area area) {
        return inDoubt ? Coordinator.allOf(area) : parts.missing(area);
    }

    private Census lessRepeatsAmong(Parts found) {
        Rows rows = found.rows();
        Set<String> seen = new HashSet<>();
        Set<String> twice = new TreeSet<>();
        Counts corrected = counts;
        double expected = expectedMatches;
        for (int row = 0; row < rows.size(); row++) {
            if (!seen.add(rows.id(row))) {
                twice.add(rows.id(row));
                corrected = lessOne(corrected, rows.label(row));
                expected -= rows.probability(row) > 0 ? rows.probability(row) : 0;
            }
        }
        return new Census(parts, corrected, Math.max(0, expected), twice, inDoubt);
    }

    /** The sensor's label may have changed since it was counted, in which case any that was counted will do. */
    private static Counts lessOne(Counts counts, Label label) {
        Label counted = Stream.concat(Stream.of(label), Stream.of(Label.values()))
                .filter(candidate -> counts.of(candidate) > 0)
                .findFirst()
                .orElseThrow();
        return counts.plus(counted, -1);
    }
}
