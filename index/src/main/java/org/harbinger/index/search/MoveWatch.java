package org.harbinger.index.search;

import java.util.HashSet;
import java.util.Set;
import org.harbinger.api.Area;
import org.harbinger.index.shard.Movers;

/** Tells one query whether a sensor that changed shards may have fallen between the parts of a look. Confined to its loop. */
final class MoveWatch {
    /** Each look settles the moves that the last one doubted, but may meet new ones. */
    private static final int MOST_LOOKS = 200;

    private static final int MOST_LOOKS_IF_OUT_OF_TIME = 5;

    /** Of the search's time, this much is kept for its last look and for dropping repeats. */
    private static final long LAST_LOOK_NANOS = 1_500_000_000;

    private final QueryExecution execution;
    private final Set<String> seen = new HashSet<>();

    MoveWatch(QueryExecution execution) {
        this.execution = execution;
    }

    /** The time since {@link QueryExecution#nowWithSuspendsNanos}, with slack for clocks that run at different rates. */
    long nanosSince(long startedNanos) {
        return (execution.nowWithSuspendsNanos() - startedNanos) * 101 / 100;
    }

    /** After so many looks in doubt. If it may not, the query says that it is incomplete. */
    boolean mayLookAgain(int looks) {
        return looks < (execution.timeoutLeftNanos() > LAST_LOOK_NANOS ? MOST_LOOKS : MOST_LOOKS_IF_OUT_OF_TIME);
    }

    /** Call it once for each look. Moves that end outside the area do not matter. */
    boolean doubts(Parts parts, Area area, long lookNanos) {
        return parts.all().size() > 1
                && (seen.addAll(parts.movesInDoubt(area, lookNanos)) || lookNanos > Movers.LIFE_NANOS);
    }
}
