package org.harbinger.index.metadata;

import java.util.Set;
import org.harbinger.api.Names;
import org.harbinger.api.Refusal;

/**
 * A key and its quota. The cluster holds only a hash of the secret.
 *
 * @param pushGateway the gateway for whose sensors it may push readings; empty for an app's key
 * @param feed whether it may read the feed of readings
 */
public record ApiKey(String name, String secretHash, double queriesPerSecond, String pushGateway, boolean feed) {
    /** Stands for the name of an app that sends no key. */
    public static final String ANONYMOUS = "(anonymous)";

    /** Stands for the name of an app that sends the operator's token. */
    public static final String OPERATOR = "(operator)";

    /** The caller of what needs no key and has no quota, and of whatever is refused at the door. */
    public static final String STRANGER = "(stranger)";

    /** The caller of the metrics, unless it shows a key or the token. */
    public static final String SCRAPER = "(scraper)";

    /** The caller of a connection that has yet to bring a request. */
    public static final String NEWCOMER = "(newcomer)";

    private static final Set<String> KEYLESS_CALLERS = Set.of(ANONYMOUS, OPERATOR, STRANGER, SCRAPER, NEWCOMER);

    public ApiKey {
        Names.requireId("name", name);
        if (!pushGateway.isEmpty()) {
            Names.requireId("push", pushGateway);
        }
        boolean needsNoQuota = queriesPerSecond == 0 && (feed || !pushGateway.isEmpty());
        Refusal.require(
                needsNoQuota || (queriesPerSecond > 0 && Double.isFinite(queriesPerSecond)),
                "queries_per_s",
                "must be above 0");
    }

    /** A key that may not read the feed. */
    public ApiKey(String name, String secretHash, double queriesPerSecond, String pushGateway) {
        this(name, secretHash, queriesPerSecond, pushGateway, false);
    }

    /** An app's key. */
    public ApiKey(String name, String secretHash, double queriesPerSecond) {
        this(name, secretHash, queriesPerSecond, "");
    }

    /** The name under which its requests get their shares and are counted. It is never that of a caller without a key. */
    public String caller() {
        return KEYLESS_CALLERS.contains(name) ? "key " + name : name;
    }

    public boolean mayPush() {
        return !pushGateway.isEmpty();
    }
}
