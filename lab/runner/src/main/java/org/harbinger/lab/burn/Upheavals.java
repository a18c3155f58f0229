package org.harbinger.lab.burn;

import java.util.EnumMap;
import java.util.Map;
import org.harbinger.api.FeedGap.Cause;

/** The events that may leave a gap in the feed, as the operator knows them. Each lasts until the cluster is healthy again. */
final class Upheavals {
    private final Map<Cause, Long> endMillis = new EnumMap<>(Cause.class);

    void begin(Cause cause) {
        endMillis.put(cause, Long.MAX_VALUE);
    }

    void endAll(long nowMillis) {
        endMillis.replaceAll((_, millis) -> Math.min(millis, nowMillis));
    }

    /** Whether a reader that has had everything from before {@code sinceMillis} may still be told of such a gap. */
    boolean explain(Cause cause, long sinceMillis) {
        return endMillis.containsKey(cause) && endMillis.get(cause) >= sinceMillis;
    }
}
