package org.harbinger.core.plan;

import org.harbinger.api.Query;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;

/**
 * How far a read now improves an answer about a later time. Part of that answer's doubt is doubt about the present, which a read
 * removes. The rest is about what has yet to happen, and no read helps with it. Any thread. See journal/later-times.md.
 */
record Lookahead(ShardSearch search) {
    /** A large scope is judged by about this many of its sensors. */
    private static final int MOST_SENSORS = 200;

    /** What a read is worth to a query, as a share of what it would be worth if the query were about now. */
    float worthOfReads(Query query, Scope scope, long nowMillis) {
        float riskNow = 0;
        float riskLater = 0;
        for (int i = 0; i < scope.size(); i += 1 + scope.size() / MOST_SENSORS) {
            riskNow += Stakes.risk(
                    search.probability(scope.slots()[i], search.rangeAsked(query, scope.slots()[i]), nowMillis));
            riskLater += Stakes.risk(scope.probabilities()[i]);
        }
        return ratio(riskNow, riskLater);
    }

    /**
     * The share of the loss on a stated chance that reading the sensor would prevent. The present risk is one {@link #ratio} of the
     * stated one, and the news fades by as much again before the time comes.
     */
    float curableShare(Query query, int slot, float stated, long nowMillis) {
        float ratio = ratio(
                Stakes.risk(search.probability(slot, search.rangeAsked(query, slot), nowMillis)), Stakes.risk(stated));
        return ratio * ratio;
    }

    /** For a random walk, this is how much the later risk falls for each bit of the present risk that is removed. */
    private static float ratio(float riskNow, float riskLater) {
        return riskNow >= riskLater ? 1 : riskNow / riskLater;
    }
}
