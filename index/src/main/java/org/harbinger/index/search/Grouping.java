package org.harbinger.index.search;

import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Extras;
import org.harbinger.api.Field;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.core.search.GroupedRows;
import org.harbinger.core.search.Membership;
import org.harbinger.core.search.Scope;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.Remarks;
import org.harbinger.index.shard.Contents;

/**
 * Answers {@code mode=groups}. It lists the whole scope as one page would, with each sensor once however sensors move and shards split,
 * and sums the rows up by their attribute.
 */
final class Grouping {
    static final int MOST_SENSORS = Query.MAX_LIMIT;

    private Grouping() {}

    static void start(Coordinator coordinator, Query query, Topology topology, QueryExecution execution) {
        Query listed = query.withProjection(Projection.USUAL.withFields(
                query.projection().withFields(Field.ATTRIBUTES).fields().toArray(Field[]::new)));
        execution.refuseScopeOver(MOST_SENSORS, Grouping::tooMany);
        ScopeSnapshot.take(
                execution,
                listed,
                topology,
                QueryShards.rangesOf(query, topology),
                MOST_SENSORS,
                scope -> execution.inNextTurn(
                        taken -> execution.finish(answer(coordinator, query, taken, execution)), scope));
    }

    private static Refusal tooMany() {
        return Refusal.invalid(
                "mode",
                "groups takes at most " + MOST_SENSORS
                        + " sensors in scope; search a smaller area, or filter with where");
    }

    private static Answer answer(Coordinator coordinator, Query query, ScopeSnapshot scope, QueryExecution execution) {
        Rows all =
                Listing.withoutRepeats(scope.parts().takeRows(), scope.repeats(), new TreeSet<>(scope.staleCopies()));
        // The matches that are only counted run out together, so one that is about to must not take the others with it.
        long aheadNanos = execution.nowNanos() + PartMaker.COUNTED_AHEAD_NANOS;
        long leastLeftNanos = Long.MAX_VALUE;
        for (int row = all.nextVerified(0); row < all.size(); row = all.nextVerified(row + 1)) {
            if (!all.demoteIfExpired(row, query, execution.kindMaxAgeSeconds(), aheadNanos)) {
                leastLeftNanos = Math.min(leastLeftNanos, all.verifiedUntilNanos(row) - aheadNanos);
            }
        }
        GroupedRows grouped = GroupedRows.of(query, all, scope.complete(), scope.parts()::disturbance);
        Answer answer = coordinator
                .answer(
                        all.counts(),
                        PartMaker.expectedMatches(all),
                        grouped.best(),
                        scope.complete(),
                        scope.missing(query.area()),
                        null)
                .withExtras(Extras.NONE.withGroups(grouped.groups()))
                .countedUntil(aheadNanos + leastLeftNanos);
        SpareRows.giveBack(all);
        return answer;
    }

    /** On a shard: notes the groups that a storm has reached. */
    static void describe(Query query, Scope scope, Contents contents, Remarks.Builder remarks) {
        IntToDoubleFunction disturbance = i -> contents.forecaster().disturbance(scope.slots()[i]);
        if (IntStream.range(0, scope.size()).mapToDouble(disturbance).anyMatch(own -> own > 0)) {
            Membership.of(query, scope, contents.table())
                    .forEach((key, members) -> remarks.putDisturbance(key, (float) members.intStream()
                            .mapToDouble(disturbance)
                            .average()
                            .orElse(0)));
        }
    }
}
