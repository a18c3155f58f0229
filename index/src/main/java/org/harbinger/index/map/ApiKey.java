package org.harbinger.index.map;

import org.harbinger.api.Names;
import org.harbinger.api.Refusal;

/** An app's key and quota. The cluster holds only a hash of the secret. */
public record ApiKey(String name, String secretHash, double queriesPerSecond) {
    /** Stands for the name of an app that sends no key. */
    public static final String ANONYMOUS = "(anonymous)";

    /** Stands for the name of an app that sends the operator's token. */
    public static final String OPERATOR = "(operator)";

    public ApiKey {
        Names.requireId("name", name);
        Refusal.require(queriesPerSecond > 0 && Double.isFinite(queriesPerSecond), "queries_per_s", "must be above 0");
    }
}
