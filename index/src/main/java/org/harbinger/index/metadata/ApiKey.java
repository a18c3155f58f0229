package org.harbinger.index.metadata;

import org.harbinger.api.Names;
import org.harbinger.api.Refusal;

/**
 * A key and its quota. The cluster holds only a hash of the secret.
 *
 * @param pushGateway the gateway for whose sensors it may push readings; empty for an app's key
 */
public record ApiKey(String name, String secretHash, double queriesPerSecond, String pushGateway) {
    /** Stands for the name of an app that sends no key. */
    public static final String ANONYMOUS = "(anonymous)";

    /** Stands for the name of an app that sends the operator's token. */
    public static final String OPERATOR = "(operator)";

    public ApiKey {
        Names.requireId("name", name);
        if (!pushGateway.isEmpty()) {
            Names.requireId("push", pushGateway);
        }
        boolean onlyPushes = queriesPerSecond == 0 && !pushGateway.isEmpty();
        Refusal.require(
                onlyPushes || (queriesPerSecond > 0 && Double.isFinite(queriesPerSecond)),
                "queries_per_s",
                "must be above 0");
    }

    /** An app's key. */
    public ApiKey(String name, String secretHash, double queriesPerSecond) {
        this(name, secretHash, queriesPerSecond, "");
    }

    public boolean mayPush() {
        return !pushGateway.isEmpty();
    }
}
