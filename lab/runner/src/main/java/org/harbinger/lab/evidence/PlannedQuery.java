package org.harbinger.lab.evidence;

import org.harbinger.api.Query;
import org.jspecify.annotations.Nullable;

/**
 * One query that the traffic plans to send.
 *
 * @param atNanos when it is due, from the start of measuring; negative in the warm-up
 * @param leastAsked whether its place is in the least-asked half
 * @param sampled whether its client is in the seeded sample that is checked and scored in full
 * @param app the app whose key it carries; null for none
 */
public record PlannedQuery(
        long atNanos,
        int client,
        Query query,
        Origin origin,
        boolean leastAsked,
        boolean sampled,
        @Nullable String app) {
    /** A request without a key. */
    public PlannedQuery(long atNanos, int client, Query query, Origin origin, boolean leastAsked, boolean sampled) {
        this(atNanos, client, query, origin, leastAsked, sampled, null);
    }

    /** Where a request comes from. The order is stored, so add at the end. */
    public enum Origin {
        MIX,
        /** A city-wide listing of the mix, picked because it shows the probabilities behind a count. */
        CENSUS,
        HERD,
        /** Added by the lab, to see that an app can have its matches verified. */
        VERIFICATION,
        /** A query of the mix, picked because it shows whether a jump has been noticed. */
        JUMP
    }

    /** Whether the checker and the scorer need its answer. For any other request they need only the outcome. */
    public boolean isJudged() {
        return sampled || origin == Origin.VERIFICATION || origin == Origin.CENSUS || origin == Origin.JUMP;
    }
}
