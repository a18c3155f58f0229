package org.harbinger.core.search;

import java.util.Arrays;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/**
 * Picks a scope's first rows in the {@link TopOrder}.
 *
 * <p>The scope is in rank order, but labelling forecasts a sensor again if it was written meanwhile, and in an area without distances that
 * changes its rank. Such a row is kept, and proves nothing about those after it. So the walk ends only once enough matches have held their rank.
 */
final class TopRows {

    private final Query query;
    private final int wanted;

    /** Every row that may have a place. */
    private final Rows shortlist;

    // Of those that have held their rank. A long shot is no likely match, but its evidence cannot rule it out.
    private int matches;
    private int longShots;
    /** For {@code any}: where its reach ends, once that is known, and whether the walk has passed it. */
    private double reachMeters = Double.POSITIVE_INFINITY;

    private boolean isPastReach;

    TopRows(Query query, int wanted, Scope scope, Labeller labeller) {
        this.query = query;
        this.wanted = wanted;
        shortlist = new Rows(Math.min(wanted, scope.size));
        float[] rankedBy = query.area().hasDistances() ? null : Arrays.copyOf(scope.probabilities, scope.size);
        Verdicts verdicts = labeller.verdicts;
        for (int i = 0; i < scope.size && !hasEnoughMatches(); i++) {
            if (scope.distancesMeters[i] > reachMeters) {
                isPastReach = true;
                return;
            }
            verdicts.judge(i);
            boolean match = verdicts.isMatch();
            boolean held = rankedBy == null || Float.compare(rankedBy[i], verdicts.probability()) == 0;
            if (match || (!verdicts.isTrusted() && (longShots < wanted || !held))) {
                labeller.addJudged(i, shortlist);
                matches += held && match ? 1 : 0;
                longShots += held && !match ? 1 : 0;
            }
            if (match && matches == query.limit() && query.mode() == Mode.ANY) {
                reachMeters = scope.distancesMeters[i] + query.slackMeters();
            }
        }
    }

    boolean hasEnoughMatches() {
        return matches >= wanted || isPastReach;
    }

    Rows rows() {
        return matches == shortlist.size()
                ? shortlist
                : shortlist.select(
                        new TopOrder(query, shortlist).ranked().limit(wanted).toArray());
    }
}
