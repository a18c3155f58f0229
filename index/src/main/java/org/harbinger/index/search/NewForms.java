package org.harbinger.index.search;

import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.WireNames;
import org.harbinger.cluster.Versions;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the forms of query that 0.5.0 added out of a cluster that may still have a server of 0.4.0. Such a server would pass over the
 * fields that it does not know, and answer another question.
 */
public final class NewForms {
    private NewForms() {}

    /** Why this cluster cannot take a query yet, or null if it can. */
    public static @Nullable Refusal refusalOf(Query query, Versions versions) {
        String form = newForm(query);
        if (form == null) {
            return null;
        }
        try {
            versions.require(ClusterVersion.RELEASE_0_5);
            return null;
        } catch (Refusal early) {
            return new Refusal(
                    early.code(), form.split("=", 2)[0], form + " cannot be used yet: " + early.getMessage());
        }
    }

    private static @Nullable String newForm(Query query) {
        if (query.projection().hasGrid()) {
            return "tiles";
        }
        if (query.mode() == Mode.ANY || query.mode() == Mode.GROUPS) {
            return "mode=" + WireNames.of(query.mode());
        }
        if (!query.sensors().isEmpty()) {
            return "sensors";
        }
        if (query.ownBounds().lower() instanceof OwnBounds.End(String key, boolean included)) {
            return (included ? "gte=@" : "gt=@") + key;
        }
        if (query.ownBounds().upper() instanceof OwnBounds.End(String key, boolean included)) {
            return (included ? "lte=@" : "lt=@") + key;
        }
        if (query.atLeast() > 0) {
            return "at_least";
        }
        if (!query.whereIn().isEmpty()) {
            return "where." + query.whereIn().byKey().firstKey() + ".in";
        }
        return query.makesDemand() ? null : "demand";
    }
}
