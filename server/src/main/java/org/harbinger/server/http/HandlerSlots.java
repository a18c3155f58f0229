package org.harbinger.server.http;

import java.util.HashMap;
import java.util.Map;
import org.harbinger.index.metadata.ApiKey;

/**
 * Bounds the requests that have a thread of their own. The operator's room is apart from everybody else's. Each other caller may
 * have a share of what the rest leave, so the one that has most is refused first. Enough callers use up any pool in that way, so
 * each has a few requests that need no room in it. Thread-safe.
 */
final class HandlerSlots {

    private static final int ALL_SLOTS = 1024;
    private static final int SHARED_SLOTS = ALL_SLOTS / 2;

    /** For routes that only the operator may use, so that pushes under the token cannot crowd out those. */
    private static final int CONTROL_SLOTS = ALL_SLOTS / 4;

    /** What a caller may have however many others are busy. */
    private static final int ASSURED_SLOTS = 7;

    /** Once the callers have this many between them, each is assured of only one. */
    private static final int CROWDED_SLOTS = 4 * ALL_SLOTS;

    /** Without the operator. Only the operator makes callers, so it stays small. */
    private final Map<String, Integer> takenByCaller = new HashMap<>();

    private int shared;
    private int operators;

    /** After true, call {@link #release}. */
    synchronized boolean tryTake(String caller, Route.Access access) {
        int most = access.isOperatorOnly() ? ALL_SLOTS : ALL_SLOTS - CONTROL_SLOTS;
        boolean hasRoom = Math.min(shared, SHARED_SLOTS) + operators < most;
        if (!(caller.equals(ApiKey.OPERATOR) ? hasRoom : isAssured(caller) || (hasRoom && isWithinShare(caller)))) {
            return false;
        }
        count(caller, 1);
        return true;
    }

    synchronized void release(String caller) {
        count(caller, -1);
    }

    private boolean isAssured(String caller) {
        return takenByCaller.getOrDefault(caller, 0) < (shared < CROWDED_SLOTS ? ASSURED_SLOTS : 1);
    }

    private boolean isWithinShare(String caller) {
        int own = takenByCaller.getOrDefault(caller, 0);
        int eighths = switch (caller) {
            case ApiKey.SCRAPER -> 1;
            case ApiKey.ANONYMOUS, ApiKey.STRANGER -> 4;
            default -> 7;
        };
        return 8 * own < eighths * (SHARED_SLOTS - (shared - own));
    }

    private void count(String caller, int more) {
        if (caller.equals(ApiKey.OPERATOR)) {
            operators += more;
        } else {
            shared += more;
            takenByCaller.merge(caller, more, Integer::sum);
        }
    }
}
