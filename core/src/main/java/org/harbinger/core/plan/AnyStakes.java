package org.harbinger.core.plan;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.core.search.QueryRules;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.SurestMatches;
import org.jspecify.annotations.Nullable;

/**
 * The stakes of a {@code mode=any} query. Only the matches that it returns have one. It makes no claim about the sensors that it
 * passes over, so no read of those can make it less wrong. See journal/any-good-matches.md.
 */
final class AnyStakes {
    private AnyStakes() {}

    /**
     * For each entry of the scope, as a share of a whole stake. Null if there are too few likely matches: every sensor may then
     * matter, as in {@code top}.
     */
    static float @Nullable [] of(Query query, Scope scope, IntPredicate booked) {
        float[] chances = scope.probabilities();
        int[] chosen = SurestMatches.choose(
                query,
                IntStream.range(0, scope.size())
                        .filter(i -> QueryRules.isLikely(query, chances[i]))
                        .toArray(),
                i -> scope.distancesMeters()[i],
                i -> chances[i] - (booked.test(scope.slots()[i]) ? 0 : 1));
        if (chosen.length < query.limit()) {
            return null;
        }
        float[] shares = new float[scope.size()];
        for (int i : chosen) {
            shares[i] = 1;
        }
        return shares;
    }
}
