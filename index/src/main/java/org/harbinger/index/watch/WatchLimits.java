package org.harbinger.index.watch;

import java.util.Objects;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.core.plan.Planner;
import org.jspecify.annotations.Nullable;

/** Which queries can be watched, and how fresh a watch can ask its sensors to be kept. */
final class WatchLimits {
    /** A watch with a strict {@code max_age_s} has its sensors read this much sooner, which leaves time for three tries. */
    static final int RENEWAL_LEAD_SECONDS = 30;

    /** A sensor's budget allows one read every 130 s. This adds the lead, and room to repeat reads that were lost. */
    private static final int LEAST_MAX_AGE_SECONDS = 180;

    private WatchLimits() {}

    static void requireWatchable(Query query) {
        Refusal.require(query.mode() == Mode.RELIABLE, "mode", "must be reliable for a watch");
        Refusal.require(
                query.sensors().isEmpty(), "sensors", "cannot be watched; watch an area, and filter with where");
        Refusal.require(query.cursor() == null, "cursor", "cannot be used with a watch, which has no pages");
        Refusal.require(query.confidence() < 1, "confidence", "must be under 1 for a watch, which never says verified");
    }

    /** Why a watch of so many sensors cannot be served, or null if it can. */
    static @Nullable Refusal refusalOf(Query query, int sensors, int kindMaxAgeSeconds) {
        if (sensors > query.limit()) {
            return tooMany(query);
        }
        int leastSeconds = Math.min(
                kindMaxAgeSeconds,
                Math.max(LEAST_MAX_AGE_SECONDS, Planner.leastVerifyingPeriodSeconds(sensors) + RENEWAL_LEAD_SECONDS));
        return !query.makesDemand() || maxAgeSeconds(query, kindMaxAgeSeconds) >= leastSeconds
                ? null
                : Refusal.invalid(
                        "max_age_s",
                        "must be at least " + leastSeconds + " for a watch of " + sensors
                                + " sensors: the budgets cannot keep them any fresher");
    }

    static Refusal tooMany(Query query) {
        return Refusal.invalid(
                "limit", "allows a watch " + query.limit() + " sensors, and more are in scope; watch a smaller area");
    }

    static int maxAgeSeconds(Query query, int kindMaxAgeSeconds) {
        return Objects.requireNonNullElse(query.maxAgeSeconds(), kindMaxAgeSeconds);
    }
}
